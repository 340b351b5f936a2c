// Command audit checks Brightrelay's promises from outside. It shares no code with the
// product, and knows it only by its docs, its API and its binary. See docs/audit.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	exitViolation    = 1
	exitInconclusive = 2
	// overtime bounds the start, the last fault and its recovery.
	overtime = 75 * time.Second
	// joinTime lets the first keyframes arrive before gaps count.
	joinTime = 2 * time.Second
)

type options struct {
	Binary   string        `default:"bin/brightrelay" type:"path" help:"The program to audit."`
	Seed     uint64        `default:"1" help:"Decides the links, the clients' habits and the faults."`
	Duration time.Duration `default:"160s" help:"How long to keep starting faults."`
	Nodes    int           `default:"3" enum:"3,4,5" help:"With 4, one is not a member of the store."`
	Rooms    int           `default:"6" help:"Lessons with people in them."`
	Fault    []string      `sep:"none" placeholder:"NAME" help:"Make only this fault. May be repeated."`
	Keep     string        `type:"path" placeholder:"DIR" help:"Keep the logs, disks and record in this new directory."`
	Judge    string        `type:"existingfile" placeholder:"FILE" help:"Only judge a kept record."`

	Cluster []string      `placeholder:"URL" help:"Audit these running nodes. Make the faults yourself, one at a time."`
	Keys    string        `type:"path" placeholder:"DIR" help:"Their key directory."`
	Transit time.Duration `default:"20ms" help:"The longest round trip to them."`
	Overlap bool          `help:"Your faults overlap, so resuming has no time limit."`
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
	names := []string{atNewStandby.name}
	for _, f := range faults {
		names = append(names, f.name)
	}
	for _, name := range o.Fault {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--fault must be one of %q", names)
		}
	}
	return nil
}

func (o *options) run() (int, error) {
	if o.Judge != "" {
		kept, err := record.Load(o.Judge)
		if err != nil {
			return 0, err
		}
		return report(kept), nil
	}
	if len(o.Cluster) == 0 && !lab.Inside() {
		return lab.Isolate()
	}
	dir, err := o.workDir()
	if err != nil {
		return 0, err
	}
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
		fmt.Printf("Seed %d. The logs and the record are in %s\n", o.Seed, dir)
		err = r.Save(filepath.Join(dir, "record"))
	})
	return code, err
}

func (o *options) workDir() (string, error) {
	if o.Keep == "" {
		return os.MkdirTemp("", "brightrelay-audit-")
	}
	return o.Keep, os.Mkdir(o.Keep, 0o700)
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

// observeLab starts a cluster and breaks it.
func (o *options) observeLab(ctx context.Context, dir string) (*record.Recorder, error) {
	recorder := record.NewRecorder(0)
	recorder.Edit(func(r *record.Record) { r.Chosen = len(o.Fault) > 0 })
	network, err := lab.NewNetwork()
	if err != nil {
		return nil, err
	}
	nodes, err := lab.StartCluster(network, o.Binary, dir, o.Nodes, recorder)
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	api, err := newAPI(urls, filepath.Join(dir, "keys"), recorder)
	if err != nil {
		return nil, err
	}
	load := &school{api: api, attach: network.Attach, prefix: "room"}
	err = o.hold(ctx, load, func() error {
		return (&saboteur{ctx: ctx, school: load, network: network, nodes: nodes, random: fork(load.random), only: o.Fault}).run(time.Now().Add(o.Duration))
	})
	for _, node := range nodes {
		node.Stop(syscall.SIGKILL)
		log, readErr := os.ReadFile(node.LogFile)
		err = errors.Join(err, readErr)
		if secret := judge.Leak(log, namePrefix, api.key); secret != "" {
			recorder.Mishap("the log of %s holds %s", node.Name, secret)
		}
	}
	return recorder, err
}

// observeCluster loads nodes that someone else runs and breaks.
func (o *options) observeCluster(ctx context.Context, _ string) (*record.Recorder, error) {
	recorder := record.NewRecorder(max(o.Transit, time.Millisecond))
	api, err := newAPI(o.Cluster, o.Keys, recorder)
	if err != nil {
		return nil, err
	}
	local, err := addressTowards(o.Cluster[0])
	if err != nil {
		return nil, err
	}
	load := &school{
		api: api, attach: func(int, *link.Link) netip.Addr { return local },
		prefix: fmt.Sprintf("audit-%x-", rand.Uint32()),
	}
	err = o.hold(ctx, load, func() error {
		fmt.Println("Everyone has joined. The run began at", time.Now().Add(-recorder.Now()).UTC().Format(time.RFC3339Nano))
		sleep(ctx, o.Duration)
		load.awaitWhole(ctx, "the run")
		recorder.Edit(func(r *record.Record) { r.Overlap = o.Overlap })
		return nil
	})
	for _, room := range load.rooms {
		api.insist(ctx, http.MethodDelete, "rooms/"+room, nil)
	}
	return recorder, err
}

func addressTowards(node string) (netip.Addr, error) {
	parsed, err := url.Parse(node)
	if err != nil {
		return netip.Addr{}, err
	}
	socket, err := net.Dial("udp4", net.JoinHostPort(parsed.Hostname(), "7450")) // This sends nothing.
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// hold keeps the school open while trouble runs, and then reads every room from every node.
func (o *options) hold(ctx context.Context, load *school, trouble func() error) error {
	api := load.api
	load.random, load.removals = rand.New(rand.NewPCG(o.Seed, 0)), make(chan string)
	if !await(ctx, recoveryLimit, func() bool { return api.unready(ctx) == "" }) {
		return errors.New("the cluster did not become ready")
	}
	open, closeSchool := context.WithCancel(ctx)
	defer closeSchool()
	if err := load.open(open, ctx, o.Rooms); err != nil {
		return err
	}
	if !await(ctx, recoveryLimit, load.settled) {
		return errors.New("not everyone could join")
	}
	sleep(ctx, joinTime)
	from := api.recorder.Now()
	err := errors.Join(trouble(), ctx.Err())
	api.recorder.Edit(func(r *record.Record) {
		r.Measured = record.Span{From: from, To: api.recorder.Now()}
		for _, client := range load.regulars {
			r.Regulars = append(r.Regulars, client.Person)
		}
	})
	closeSchool()
	load.work.Wait()
	for _, room := range load.rooms {
		api.readEverywhere(ctx, room)
	}
	return err
}
