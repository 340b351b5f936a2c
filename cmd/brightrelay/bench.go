package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/bench"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

type benchCommand struct {
	playFlags
	Threads int `placeholder:"N" help:"Play the people on N threads. Default: by the load."`
	// Cold saves the standbys' connections, but misses the 3 s on lossy links. It is for measuring that: journal/warm-and-cold.md.
	Cold bool `help:"Keep no standby sessions, to measure the cold path."`
	// TURN checks the promises on that way too, but costs a socket and two goroutines a leg: journal/tcp-media.md.
	TURN bool `name:"turn" help:"Take all media through TURN over TCP."`

	RelayCores coreList `group:"Own relays" placeholder:"0-3,8" help:"Hold the relays to these cores."`
	RelayArg   []string `group:"Own relays" placeholder:"--FLAG=VALUE" sep:"none" help:"Pass a flag to every relay."`
	Profile    string   `group:"Own relays" type:"existingdir" placeholder:"DIR" help:"Save each relay's CPU and heap profile there."`
	Keep       string   `group:"Own relays" type:"path" placeholder:"DIR" help:"Keep the relays' logs and disks in this new directory."`

	Cluster    []string      `group:"A running cluster" placeholder:"URL" and:"cluster" help:"Load these nodes, and start none."`
	APIKeyFile string        `group:"A running cluster" type:"existingfile" placeholder:"FILE" and:"cluster" help:"The cluster's API key."`
	CA         string        `group:"A running cluster" type:"existingfile" placeholder:"FILE" help:"Trust this authority for https."`
	Part       int           `group:"A running cluster" help:"Which part of the rooms this machine plays, from 0."`
	Parts      int           `group:"A running cluster" default:"1" help:"How many machines share the rooms."`
	StartAt    time.Time     `group:"A running cluster" placeholder:"RFC3339" help:"When the measured time starts, on every machine."`
	Transit    time.Duration `group:"A running cluster" default:"10ms" help:"The longest round trip to a relay, which the age and removal checks allow for."`
	// WitnessPort keeps the network from accusing or excusing a relay, but needs root on each relay's machine.
	// Set it for runs across machines: journal/switches.md.
	WitnessPort uint16     `group:"A running cluster" placeholder:"7443" help:"Allow nothing for transit, and ask the witness on each relay's machine about what may be the network's fault."`
	SavePart    outputFile `group:"A running cluster" placeholder:"FILE" help:"Save the raw result, for --merge."`
	Merge       []string   `group:"A running cluster" placeholder:"FILE" xor:"plot" help:"Play nothing, and judge these saved parts together."`
}

func (c *benchCommand) Validate() error {
	switch {
	case c.Threads < 0:
		return errors.New("--threads must not be negative")
	case c.Parts < 1 || c.Part < 0 || c.Part >= c.Parts:
		return errors.New("--part must be from 0 to one less than --parts")
	case c.Parts > 1 && (len(c.Cluster) == 0 || c.StartAt.IsZero()):
		return errors.New("--parts needs --cluster and --start-at")
	}
	return checkNodeURLs("--cluster", c.Cluster...)
}

func (c *benchCommand) Run() error {
	result, err := c.play(c.load())
	if err != nil {
		exitWith(report.ExitInconclusive, err)
	}
	if c.SavePart != "" {
		err = result.Part.Save(string(c.SavePart))
	}
	return c.conclude(result.Report, result.Timeline, err)
}

func (c *benchCommand) play(s *scenario.Scenario) (*bench.Result, error) {
	if len(c.Merge) > 0 {
		return bench.Merge(s, c.Merge)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	attach, err := c.attach()
	if err != nil {
		return nil, err
	}
	// A collection holds up the threads that play the people, so trade memory for fewer.
	debug.SetGCPercent(300)
	return bench.Run(untilSignal(), s, bench.Options{
		Cluster: harness.Config{Binary: self, Dir: c.Keep, Cores: c.RelayCores, Args: c.RelayArg}, Attach: attach,
		Threads: c.Threads, Progress: os.Stderr, Plot: c.HTML != "", ProfileDir: c.Profile, Cold: c.Cold, TURN: c.TURN,
	})
}

// attach returns nil unless a running cluster is named.
func (c *benchCommand) attach() (*bench.Attach, error) {
	if len(c.Cluster) == 0 {
		return nil, nil
	}
	keys, err := pki.ReadSecrets(c.APIKeyFile)
	if err != nil {
		return nil, err
	}
	attach := &bench.Attach{
		URLs: c.Cluster, APIKey: keys[0], Part: c.Part, Parts: c.Parts, StartAt: c.StartAt,
		Transit: c.Transit, WitnessPort: c.WitnessPort,
	}
	if c.CA != "" {
		attach.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		attach.TLS.RootCAs, err = pki.ReadAuthority(c.CA)
	}
	return attach, err
}

// coreList is a list of cores as taskset writes it.
type coreList []int

func (l *coreList) UnmarshalText(text []byte) error {
	const coreBits = 10 // Linux's default set has 1,024
	for span := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, fromErr := strconv.ParseUint(from, 10, coreBits)
		last, toErr := strconv.ParseUint(to, 10, coreBits)
		if fromErr != nil || toErr != nil || last < first {
			return fmt.Errorf("%q is not a core or a range of cores", span)
		}
		for core := first; core <= last; core++ {
			*l = append(*l, int(core))
		}
	}
	return nil
}
