// Command audit checks Brightrelay's promises from outside. It shares no code with the
// product, and knows it only by its docs, its API and its binary. See tools/audit/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/tools/audit/capture"
	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

const (
	exitViolation    = 1
	exitInconclusive = 2
	// fewestLessons include a harsh one, without which the limits would not be pressed.
	fewestLessons = 3
	// overtime bounds the start, the last fault and its recovery.
	overtime = 150 * time.Second
)

type options struct {
	Binary  string `default:"bin/brightrelay" type:"path" help:"The program to audit."`
	Seed    uint64 `default:"1" help:"That of the first round. It decides the script, the links and the clients' habits."`
	Rounds  uint64 `default:"1" help:"How many to play, each with the next seed."`
	Jobs    int    `default:"1" help:"How many to play at once. Each needs three cores."`
	Script  string `help:"Play this in place of the seed's script."`
	Lessons int    `default:"8" help:"How many each round has."`
	Keep    string `type:"path" placeholder:"DIR" help:"Keep each round's logs, disks and record in this directory, also if it passes."`
	Judge   string `type:"existingfile" placeholder:"FILE" help:"Only judge a kept record."`

	Cluster  []string      `placeholder:"URL" help:"Audit these running nodes. Make the faults yourself, one at a time."`
	Duration time.Duration `default:"8m" help:"For how long."`
	Keys     string        `type:"path" placeholder:"DIR" help:"Their key directory."`
	Transit  time.Duration `default:"20ms" help:"The longest round trip to them."`
	Overlap  bool          `help:"Your faults overlap, so resuming has no time limit."`

	Capture  string   `type:"path" placeholder:"FILE" help:"Only write to this new file when packets enter and leave this machine, until a signal."`
	Captured []string `type:"existingfile" placeholder:"FILE" help:"With --judge, take the ages of resends from these captures."`
}

func main() {
	var o options
	kong.Parse(&o, kong.Description("Check Brightrelay's promises from outside."))
	code, err := o.run()
	if err != nil {
		fmt.Println("INCONCLUSIVE:", err)
		code = exitInconclusive
	}
	os.Exit(code)
}

// Validate is called by kong.
func (o *options) Validate() error {
	if o.Lessons < fewestLessons || o.Rounds < 1 || o.Jobs < 1 {
		return fmt.Errorf("--lessons must be %d or more, and --rounds and --jobs 1 or more", fewestLessons)
	}
	if len(o.Captured) > 0 && o.Judge == "" {
		return errors.New("--captured needs --judge")
	}
	_, err := script.Parse(o.Script)
	return err
}

// round gives the script that a seed is played with.
func (o *options) round(seed uint64) script.Script {
	if o.Script == "" {
		return script.Draw(seed)
	}
	round, _ := script.Parse(o.Script) // Validate has tried that.
	return round
}

func (o *options) run() (int, error) {
	if o.Judge != "" {
		return o.judgeAgain()
	}
	if o.Capture != "" {
		return 0, o.capture()
	}
	if len(o.Cluster) == 0 && !lab.Inside() {
		return o.playRounds()
	}
	dir, err := o.workDir()
	if err != nil {
		return 0, err
	}
	debug.SetGCPercent(400) // Memory is cheaper here than the cores, which the nodes share.
	trace, err := os.Create(filepath.Join(dir, "clients.log"))
	if err != nil {
		return 0, err
	}
	defer trace.Close()
	slog.SetDefault(slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{Level: slog.LevelDebug})))

	observe := o.observeLab
	if len(o.Cluster) > 0 {
		observe = o.observeCluster
	}
	ctx, cancel := context.WithTimeout(context.Background(), o.Duration+overtime)
	defer cancel()
	recorder, err := observe(ctx, dir)
	if err != nil {
		return 0, fmt.Errorf("%w (logs are in %s)", err, dir)
	}
	var code int
	recorder.Edit(func(r *record.Record) {
		if code = report(r); code == 0 && o.Keep == "" {
			err = os.RemoveAll(dir)
			return
		}
		if err = r.Save(filepath.Join(dir, "record")); code == exitInconclusive && o.Keep == "" {
			err = errors.Join(err, lab.RemoveDisks(dir))
		}
		fmt.Println("The logs and the record are in", dir)
	})
	return code, err
}

func (o *options) judgeAgain() (int, error) {
	kept, err := record.Load(o.Judge)
	if err != nil {
		return 0, err
	}
	for _, path := range o.Captured {
		sightings, err := record.LoadCapture(path)
		if err != nil {
			return 0, err
		}
		kept.Captures = append(kept.Captures, sightings)
	}
	return report(kept), nil
}

func (o *options) capture() error {
	file, err := os.OpenFile(o.Capture, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return errors.Join(capture.Run(ctx, file), file.Close())
}

func (o *options) workDir() (string, error) {
	if o.Keep == "" {
		return os.MkdirTemp("", "brightrelay-audit-")
	}
	return o.Keep, errors.Join(os.MkdirAll(filepath.Dir(o.Keep), 0o700), os.Mkdir(o.Keep, 0o700))
}

func report(r *record.Record) int {
	verdict := judge.Judge(r)
	fmt.Print(verdict)
	switch {
	case verdict.Violated():
		return exitViolation
	case len(verdict.Doubts) > 0:
		return exitInconclusive
	}
	return 0
}
