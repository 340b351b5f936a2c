package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	probeStoreEvery = 400 * time.Millisecond
	// tellWithin drops a report of lost touch that is too old to be compared with the standby's probes.
	tellWithin = 3 * reach.UnheardEvery
)

func (c *Cluster) health() plan.Health {
	load := c.config.Engine.Load()
	h := plan.Health{Starved: load.Starved, Saturated: load.Saturated, Capacity: load.Capacity, Reserve: load.Capacity - load.Limit, Cores: load.Cores}
	h.Lagging, h.Margin = load.Lagging, load.Capacity-load.Survivable
	for _, s := range c.config.Engine.Status() {
		h.Stall, h.Streams, h.Busy = max(h.Stall, s.Overdue), h.Streams+s.Streams, append(h.Busy, s.Busy)
		h.Shed = append(h.Shed, s.Shed)
	}
	_, h.People = c.config.Hub.Sessions()
	h.MaxConnections, h.StandbyFull = c.config.Hub.MaxConnections(), c.config.Hub.StandbyFull()
	h.Congested, h.Confined, h.Brief = c.config.Hub.Congested(), c.config.Hub.Confined(), c.config.Hub.Brief()
	h.QueuedPlaces, h.Queue = c.config.Hub.QueuedPlaces(), c.config.Hub.Queue()
	h.Jammed, h.WriteTakes = c.noteJam(), c.line.WriteTakes()
	h.StoreBehind, h.StoreAnswered = c.config.Store.Behind()
	h.Delivers = c.config.ReachesReceiver != nil && c.config.ReachesReceiver()
	return h
}

// ReadWithin is the longest that a read of a healthy store takes from here.
func (c *Cluster) ReadWithin() (prompt time.Duration) {
	c.with(func(p *plan.Planner, _ time.Duration) { prompt, _ = p.ProbeWithin() })
	return prompt
}

// keepProbing makes one probe at a time, since a slow store needs no more calls. Only one that is far gets the next before it has answered.
func keepProbing(ctx context.Context, isFar func() bool, probe func(context.Context)) {
	var overlapping sync.WaitGroup
	defer overlapping.Wait()
	every(ctx, detect.PingEvery, func(ctx context.Context) {
		if !isFar() {
			probe(ctx)
			return
		}
		overlapping.Go(func() { probe(ctx) })
		wait.Sleep(ctx, probeStoreEvery)
	})
}

func (c *Cluster) storeIsFar() bool {
	return ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.StoreIsFar() })
}

// probeStore notes when a quorum of the store last answered.
func (c *Cluster) probeStore(ctx context.Context) {
	var prompt, limit time.Duration
	c.with(func(p *plan.Planner, _ time.Duration) { prompt, limit = p.ProbeWithin() })
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := c.now()
	ago, err := c.config.Store.Probe(ctx, probeStoreEvery-detect.PingEvery/2)
	c.with(func(p *plan.Planner, now time.Duration) {
		if err != nil && ago == 0 {
			p.StoreProbed(0, false)
		} else { // a store that is too slow for a probe may still answer joins
			p.StoreProbed(now-ago, err == nil && now-began < prompt)
		}
	})
}

// warnIfIsolated tells clients that their room may have moved without this relay
// knowing. One that has no standby connection would never hear of it otherwise.
func (c *Cluster) warnIfIsolated(context.Context) {
	c.config.Hub.TellStoreAnswered(time.Now().Add(-ask(c, (*plan.Planner).Storeless)))
	if ask(c, (*plan.Planner).Isolated) {
		c.config.Hub.TellIsolated()
	} else {
		c.emptyInOutage.Clear()
	}
}
