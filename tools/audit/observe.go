package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

const (
	// joinTime lets the first keyframes arrive before gaps count.
	joinTime = 1500 * time.Millisecond
	// operationPause is the time between two operations on a cluster whose faults are made by someone else.
	operationPause = 6 * time.Second
)

// observeLab starts a cluster and breaks it.
func (o *options) observeLab(ctx context.Context, dir string) (*record.Recorder, error) {
	recorder, round := record.NewRecorder(0), o.round(o.Seed)
	fmt.Printf("Seed %d: %v\n", o.Seed, round)
	network, err := lab.NewNetwork()
	if err != nil {
		return nil, err
	}
	stop, err := receiveEvents(recorder)
	if err != nil {
		return nil, err
	}
	defer stop()
	nodes, err := lab.StartCluster(network, o.Binary, dir, round.Nodes, round.Members, recorder)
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
	load := &school{api: api, attach: network.Attach, prefix: "room", binary: o.Binary, backup: filepath.Join(dir, "backup.json")}
	keepOldDisks := func() (err error) {
		for _, node := range nodes {
			err = errors.Join(err, node.KeepOldDiskLive())
		}
		return err
	}
	err = o.hold(ctx, load, keepOldDisks, func(random *rand.Rand) error {
		return (&player{school: load, network: network, nodes: nodes, random: random}).play(round)
	})
	if err == nil {
		load.endLessons(ctx)
	}
	for _, node := range nodes {
		node.Stop(syscall.SIGKILL)
		log, readErr := os.ReadFile(node.LogFile)
		err = errors.Join(err, readErr)
		if secret := judge.Leak(log, record.NamePrefix, api.key); secret != "" {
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
	err = o.hold(ctx, load, func() error { return nil }, func(random *rand.Rand) error {
		fmt.Println("Everyone has joined. The run began at", time.Now().Add(-recorder.Now()).UTC().Format(time.RFC3339Nano))
		for until := time.Now().Add(o.Duration); time.Now().Before(until) && ctx.Err() == nil; sleep(ctx, operationPause) {
			load.operate(script.Step{pick(random, "join", "join", "remove", "remove", "budget", "remake"), "0-3"}, random)
		}
		load.awaitWhole()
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
// prepared is called once the lessons' rooms are stored, and before anyone joins.
func (o *options) hold(ctx context.Context, load *school, prepared func() error, trouble func(*rand.Rand) error) error {
	api, random := load.api, rand.New(rand.NewPCG(o.Seed, 1))
	if !await(ctx, recoveryLimit, func() bool { return api.unready(ctx) == "" }) {
		api.recorder.Mishap("the cluster was not ready %v after its start: %s", recoveryLimit, api.unready(ctx))
		return nil
	}
	open, closeSchool := context.WithCancel(ctx)
	defer closeSchool()
	load.ctx, load.wires, load.moderation = open, ctx, rand.New(rand.NewPCG(o.Seed, 2))
	if err := load.prepare(o.Lessons, random); err != nil {
		return err
	}
	if err := errors.Join(prepared(), load.open(random)); err != nil {
		return err
	}
	if !await(ctx, recoveryLimit, func() bool { return len(load.unsettled()) == 0 }) {
		api.recorder.Timeout(recoveryLimit, "not everyone could join in %v: %v", recoveryLimit, load.unsettled())
		trouble = func(*rand.Rand) error { return errBroken }
	}
	sleep(ctx, joinTime)
	api.recorder.Edit(func(r *record.Record) { r.Measured.From = api.recorder.Now() })
	err := errors.Join(trouble(random), ctx.Err())
	end := api.recorder.Now()
	closeSchool()
	load.work.Wait()
	api.recorder.Edit(func(r *record.Record) {
		r.Measured.To = end
		for i := range r.Stays {
			r.Stays[i].From, r.Stays[i].To = r.Measured.From, min(cmp.Or(r.Stays[i].To, end), end)
		}
	})
	if errors.Is(err, errBroken) {
		return nil
	}
	for _, room := range load.rooms {
		api.readEverywhere(ctx, room)
	}
	return err
}
