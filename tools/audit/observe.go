package main

import (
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
)

// joinTime lets the first keyframes arrive before gaps count.
const joinTime = 2 * time.Second

// observeLab starts a cluster and breaks it.
func (o *options) observeLab(ctx context.Context, dir string) (*record.Recorder, error) {
	recorder := record.NewRecorder(0)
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
	if !await(ctx, recoveryLimit, func() bool { return len(load.unsettled()) == 0 }) {
		return errors.New("not everyone could join")
	}
	sleep(ctx, joinTime)
	from := api.recorder.Now()
	err := errors.Join(trouble(), ctx.Err())
	api.recorder.Edit(func(r *record.Record) {
		r.Measured = record.Span{From: from, To: api.recorder.Now()}
		for _, client := range load.regulars {
			r.Regulars = append(r.Regulars, client.Person)
			if client.Habits.Direct {
				r.Direct = append(r.Direct, client.Person)
			}
			for kind, muted := range map[record.Kind]bool{record.Audio: client.Habits.Muted.Audio, record.Video: client.Habits.Muted.Video} {
				if muted {
					r.Muted = append(r.Muted, record.Track{Person: client.Person, Kind: kind})
				}
			}
		}
	})
	closeSchool()
	load.work.Wait()
	for _, room := range load.rooms {
		api.readEverywhere(ctx, room)
	}
	return err
}
