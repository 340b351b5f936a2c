package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

const (
	relayCPU = iota
	storeCPU
	clientCPU
	relaySwitches
	datagrams
	segments
	storeWrites
	storeKilobytes
)

var figures = [...]string{
	relayCPU: "relays' ms", storeCPU: "store's ms", clientCPU: "clients' ms", relaySwitches: "relays' context switches",
	datagrams:   "UDP datagrams",
	segments:    "TCP segments", // those between nodes count twice, since they pass the harness's proxies
	storeWrites: "writes to the store", storeKilobytes: "kB written",
}

type counts [len(figures)]float64

// usage is what was counted in so many seconds.
type usage struct {
	counts  counts
	seconds float64
}

func (u usage) rate(i int) float64 { return u.counts[i] / u.seconds }

func measure(ctx context.Context, cluster *harness.Cluster, phase func() error) (u usage, err error) {
	began := time.Now()
	before, err := count(ctx, cluster)
	if err != nil {
		return u, err
	}
	if err := phase(); err != nil {
		return u, err
	}
	u.seconds = time.Since(began).Seconds()
	u.counts, err = count(ctx, cluster)
	for i := range before {
		u.counts[i] -= before[i]
	}
	return u, err
}

func count(ctx context.Context, cluster *harness.Cluster) (c counts, err error) {
	if c[clientCPU], _, err = spent(os.Getpid()); err != nil {
		return c, err
	}
	for _, node := range cluster.Nodes {
		if err := c.addNode(ctx, node); err != nil {
			return c, err
		}
	}
	self, err := procfs.Self()
	if err != nil {
		return c, err
	}
	network, err := self.Snmp()
	if err != nil {
		return c, err
	}
	c[datagrams], c[segments] = *network.Udp.OutDatagrams, *network.OutSegs
	return c, nil
}

func (c *counts) addNode(ctx context.Context, node *harness.Node) error {
	ms, switches, err := spent(node.PID())
	if err != nil {
		return err
	}
	c[relayCPU] += ms
	c[relaySwitches] += switches
	if pid := node.StorePID(); pid != 0 {
		if ms, _, err = spent(pid); err != nil {
			return err
		}
		c[storeCPU] += ms
	}
	metrics, err := get(ctx, node, "/metrics")
	c[storeWrites] += sample(metrics, "store_room_writes_total")
	c[storeKilobytes] += sample(metrics, "store_room_written_bytes_total") / 1000
	return err
}

// sample is zero for a release that lacks the metric.
func sample(metrics []byte, name string) (value float64) {
	_, rest, _ := strings.Cut(string(metrics), "\nbrightrelay_"+name+" ")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

// spent returns a process's CPU time, and how often its threads have gone to sleep.
func spent(pid int) (ms, switches float64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, 0, err
	}
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // or it has ended
			switches += float64(status.VoluntaryCtxtSwitches)
		}
	}
	return 1000 * stat.CPUTime(), switches, err
}
