package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/signal"
)

const (
	// A relay whose shards have been this busy for this long takes no new rooms,
	// whatever its capacity says: the machine is slower than its operator thought.
	busyShare = 0.85
	busyFor   = 3 * time.Second

	// isolatedAfter is a missed probe of the store. By then a standby may have taken over.
	isolatedAfter = 2 * probeStoreEvery
	warnEvery     = protocol.RedialAfter
)

// health sums up a relay's shards.
type health struct {
	stall         time.Duration
	starved, busy bool
	streams       int
}

func healthOf(shards []shard.Status) (h health) {
	var busy float64
	for _, s := range shards {
		h.stall, h.starved = max(h.stall, s.Overdue), h.starved || s.Behind >= starvedAt
		h.streams += s.Streams
		busy += s.Busy
	}
	h.busy = busy > busyShare*float64(len(shards))
	return h
}

// checkShards notes when this relay was last starved, and last had time to spare. It needs mu held.
func (c *Cluster) checkShards() health {
	h := healthOf(c.config.Shards())
	if h.starved {
		c.starvation.note(c.now())
	}
	if !h.busy {
		c.lastSpare = c.now()
	}
	return h
}

// report describes this node. It needs mu held.
func (c *Cluster) report() report {
	h := c.checkShards()
	r := report{
		Stall: h.stall, Starved: c.starvation.ongoing(c.now()), Storeless: c.now() - c.storeSeen,
		Draining: c.draining(), Deaf: c.deaf, Shunned: c.shunned(c.name),
		Reserved: c.rooms.reserved + c.reservations.streams, Limit: c.limit,
		Rooms: c.rooms.owned + c.reservations.rooms, StandbyRooms: c.rooms.standbys, Streams: h.streams,
	}
	if c.now()-c.lastSpare > busyFor {
		r.Limit = min(r.Limit, r.Reserved)
	}
	_, r.People = c.config.Hub.Sessions()
	return r
}

// warnIfIsolated tells clients that their room may have moved without this relay
// knowing. One that has no standby session would never hear of it otherwise.
func (c *Cluster) warnIfIsolated(context.Context) {
	c.mu.Lock()
	isolated := c.now()-c.storeSeen > isolatedAfter
	c.mu.Unlock()
	if isolated {
		c.config.Hub.TellIsolated()
	}
}

// reportSilent tells standbys which clients this relay does not hear. It cannot
// tell the clients itself: where their packets are lost, so are TCP's acknowledgements.
func (c *Cluster) reportSilent(ctx context.Context) {
	silent := c.config.Hub.Silent()
	_, people := c.config.Hub.Sessions()
	byStandby := map[string]signal.Silent{}
	shareOf := func(id string) signal.Silent {
		standby := c.rooms.held[id].Standby
		if _, ok := byStandby[standby]; !ok {
			byStandby[standby] = signal.NewSilent()
		}
		return byStandby[standby]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deaf = deaf(silent.Unheard, people)
	for id, members := range silent.Unheard {
		shareOf(id).Unheard[id] = members
	}
	for id, members := range silent.Strayed {
		shareOf(id).Strayed[id] = members
	}
	for standby, share := range byStandby {
		if c.detector.verdict(c.now(), standby) != alive {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, deadAfter)
			defer cancel()
			_, _ = c.call(ctx, call{To: standby, Silent: share}) // the next round repeats it
		}()
	}
}
