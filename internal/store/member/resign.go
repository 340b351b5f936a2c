package member

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/wait"
)

const (
	// A process crawls if crawlSteps sleeps in a row each overran by crawlLate. One pause does not count.
	crawlLate  = 50 * time.Millisecond
	crawlSteps = 3
	// resignEvery keeps members that are all overloaded from passing the lead round and round.
	// One that has kept pace for recoveredAfter was starved by something else, and need not wait.
	resignEvery    = time.Minute
	recoveredAfter = 2 * time.Second
)

// resignWhenCrawling hands over the lead while this process is starved of CPU. It would
// still send enough heartbeats to keep it, and slow the writes that move its own rooms away.
func (m *Member) resignWhenCrawling(ctx context.Context, etcd *running) {
	if len(m.config.Members) == 1 {
		return
	}
	var pace crawl
	for began := time.Now(); wait.Sleep(ctx, heartbeat); began = time.Now() {
		leads := etcd.Leader() == etcd.MemberID()
		if pace.note(time.Since(began)-heartbeat) && leads {
			if handOver(etcd.EtcdServer); etcd.Leader() != etcd.MemberID() {
				pace.rest = resignEvery
				m.config.Log.Warn("store member gave up the lead, because this process is short of CPU")
			}
		}
	}
}

// crawl follows how late this process wakes.
type crawl struct {
	lateWakes int           // in a row
	calm      time.Duration // since the last of them
	rest      time.Duration // until it may resign again
}

func (c *crawl) note(late time.Duration) (resign bool) {
	if late < crawlLate {
		c.lateWakes, c.calm = 0, c.calm+heartbeat
	} else {
		c.lateWakes, c.calm = c.lateWakes+1, 0
	}
	if c.rest -= heartbeat + late; c.calm >= recoveredAfter {
		c.rest = 0
	}
	return c.lateWakes >= crawlSteps && c.rest <= 0
}
