package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// An owner that answers heartbeats looks alive, so its word on unheard clients must arrive whenever they do.
// Some of it therefore goes the same way, in a datagram, and only the rest in a call. If the
// owner has lost most of its people, one of those rooms is enough for a standby to take them all.

const (
	// unheardPerDatagram leaves space for a heartbeat's other fields within any path's MTU. It holds the largest room.
	unheardPerDatagram = 800
	// unheardCopies get most reports through a loss of 60%, at which the owner still looks alive.
	// A standby starts its proof afresh when four reports in a row are missing.
	unheardCopies = 3
)

// stamp is the Run and Sent of a ping. Repeating them shows its sender that a message is fresh.
type stamp struct {
	run  int64
	sent time.Duration
}

// reportUnheard tells the standbys with which clients this relay has lost touch.
func (c *Cluster) reportUnheard(context.Context) {
	rationed := ask(c, (*plan.Planner).RationsPackets)
	if was := c.config.Engine.SetRationed(rationed); rationed && !was {
		c.config.Log.Warn("this relay's network is full, so it rations packets: add relays, or lower --capacity")
	}
	c.config.Engine.SetQueue(ask(c, (*plan.Planner).OwnQueue), ask(c, (*plan.Planner).Brimful))
	heartbeats := reach.Heartbeats{Queued: ask(c, (*plan.Planner).HeartbeatsQueue), Dropped: ask(c, (*plan.Planner).HeartbeatsDrop)}
	unheard, counts := c.config.Hub.Unheard(ask(c, (*plan.Planner).KeepsUp), ask(c, (*plan.Planner).RationsProbes), heartbeats)
	c.reportFaint(counts)
	shares := ask(c, func(p *plan.Planner, now time.Duration) room.ByRelay[[]string] {
		return p.Unheard(now, unheard)
	})
	for standby, share := range shares {
		c.sendUnheard(standby, share)
		isAlive := ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Peers.Verdict(now, standby) == detect.Alive })
		if len(share) > 0 && isAlive {
			go c.tellOnce(tell{addressee: addressee{standby}, Unheard: share, From: c.name})
		}
	}
}

// faint holds counts of probes, by room and member.
type faint = map[string]map[string]reach.Count

func (c *Cluster) reportFaint(counts faint) {
	shares := room.ByRelay[map[string]reach.Count]{}
	c.with(func(p *plan.Planner, now time.Duration) {
		for id, members := range counts {
			if standby := p.Faint(now, id); standby != "" {
				shares.Add(id, members, standby)
			}
		}
	})
	for standby, share := range shares {
		go c.tellOnce(tell{addressee: addressee{standby}, Faint: share, From: c.name})
	}
}

// sendUnheard takes out of share what it has sent.
func (c *Cluster) sendUnheard(standby string, share map[string][]string) {
	c.mu.Lock()
	addr, known := c.addrs[standby]
	c.mu.Unlock()
	ping, pinged := c.lastPings.Load(standby)
	if !known || !pinged {
		return
	}
	word, size := heartbeat{To: standby, Run: ping.(stamp).run, Sent: ping.(stamp).sent, Unheard: map[string][]string{}}, 0
	for _, id := range slices.Sorted(maps.Keys(share)) {
		for _, name := range append([]string{id}, share[id]...) {
			size += len(name) + len(`"":[]`)
		}
		if size > unheardPerDatagram {
			break
		}
		word.Unheard[id] = share[id]
		delete(share, id)
	}
	for range unheardCopies {
		c.send(word, addr)
	}
}

func (c *Cluster) onUnheard(h heartbeat) {
	if h.Run != c.origin.UnixNano() || c.now()-h.Sent > stalePong {
		c.count("heartbeats_stale", 1)
		return
	}
	go c.config.Hub.TellUnheard(h.From, h.Unheard) // a lesson's lock must hold up no heartbeat
}
