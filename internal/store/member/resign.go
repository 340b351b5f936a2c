package member

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/wait"
)

const (
	// A process crawls if crawlSteps sleeps in a row each overran by crawlLate. One pause does not count.
	crawlLate  = 50 * time.Millisecond
	crawlSteps = 3
	// resignEvery keeps members that are all overloaded from passing the lead round and round.
	resignEvery = time.Minute
)

// resignWhenCrawling hands over the lead while this process is starved of CPU. It would
// still send enough heartbeats to keep it, and slow the writes that move its own rooms away.
func (m *Member) resignWhenCrawling(ctx context.Context, etcd *running) {
	if len(m.config.Members) == 1 {
		return
	}
	var pace crawl
	limit := rate.NewLimiter(rate.Every(resignEvery), 1)
	for began := time.Now(); wait.Sleep(ctx, heartbeat); began = time.Now() {
		leads := etcd.Leader() == etcd.MemberID()
		if pace.note(time.Since(began)-heartbeat) && leads && limit.Tokens() >= 1 {
			if handOver(etcd.EtcdServer); etcd.Leader() != etcd.MemberID() {
				limit.Allow()
				m.config.Log.Warn("store member gave up the lead, because this process is short of CPU")
			}
		}
	}
}

// crawl counts late wakes in a row.
type crawl int

func (c *crawl) note(late time.Duration) (crawling bool) {
	if *c++; late < crawlLate {
		*c = 0
	}
	return *c >= crawlSteps
}
