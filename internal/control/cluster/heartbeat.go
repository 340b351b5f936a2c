package cluster

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

const (
	heartbeatVersion = 1
	// stalePong bounds how long a delayed or replayed pong counts as life.
	stalePong = time.Second
)

// heartbeat is a ping, or with a Clock or a Report a pong. A pong repeats its ping's Run
// and Sent, which proves it fresh without any shared clock.
type heartbeat struct {
	Version   int              `json:"v"`
	From      string           `json:"from"`
	To        string           `json:"to"`
	Run       int64            `json:"run"`
	Sent      time.Duration    `json:"sent"`
	About     []string         `json:"about,omitempty"`
	Unreached bool             `json:"unreached,omitempty"` // "your clients cannot reach you"
	Struggles bool             `json:"struggles,omitempty"` // as in a plan.Ping
	Report    *detect.Report   `json:"report,omitempty"`
	Clock     time.Time        `json:"clock,omitzero"` // in a pong
	Testimony detect.Testimony `json:"testimony,omitzero"`
	Store     string           `json:"store,omitempty"`  // its identity
	Roster    string           `json:"roster,omitempty"` // the store's members, with Rebuilt
	// Any of these makes it neither a ping nor a pong.
	Rebuilt bool     `json:"rebuilt,omitempty"` // "my store answers, and it is not yours"
	Ask     *version `json:"ask,omitempty"`
	Applied *version `json:"applied,omitempty"`
	// Unheard is as in a tell. It repeats the Run and Sent of the last ping from its addressee.
	Unheard map[string][]string `json:"unheard,omitempty"`
}

// sealer authenticates heartbeats with the cluster's secret.
type sealer struct{ key []byte }

func (s sealer) tag(body []byte) []byte {
	mac := hmac.New(sha256.New, s.key)
	mac.Write(body)
	return mac.Sum(nil)
}

func (s sealer) seal(h heartbeat) []byte {
	h.Version = heartbeatVersion
	body, _ := json.Marshal(h) // a heartbeat has only plain fields
	return append(s.tag(body), body...)
}

func (s sealer) open(packet []byte) (h heartbeat, ok bool) {
	if len(packet) < sha256.Size || !hmac.Equal(packet[:sha256.Size], s.tag(packet[sha256.Size:])) {
		return h, false
	}
	return h, json.Unmarshal(packet[sha256.Size:], &h) == nil && h.Version == heartbeatVersion
}

func (c *Cluster) send(h heartbeat, to netip.AddrPort) {
	h.From, h.Store = c.name, c.config.Store.Identity()
	if !c.outlet.send(c.sealer.seal(h), h.To, to) {
		c.count("heartbeats_unsent", 1)
	}
}

func (c *Cluster) ping(pings []plan.Ping) {
	for _, ping := range pings {
		c.mu.Lock()
		addr, known := c.addrs[ping.To]
		c.mu.Unlock()
		if known {
			c.send(heartbeat{To: ping.To, Run: c.origin.UnixNano(), Sent: c.now(), About: ping.About, Unreached: ping.Unreached, Struggles: ping.Struggles}, addr)
		}
	}
}

func (c *Cluster) tick(context.Context) {
	health := c.health()
	c.ping(ask(c, func(p *plan.Planner, now time.Duration) []plan.Ping { return p.Tick(now, health) }))
	c.config.Engine.SetCutOff(ask(c, (*plan.Planner).AwaitedAsBlip))
	c.wakeTakeovers()
}

// probe makes sure that the peers are being judged, starting now.
func (c *Cluster) probe(names ...string) {
	var pings []plan.Ping
	c.with(func(p *plan.Planner, now time.Duration) {
		for _, name := range names {
			if name != "" && name != c.name && p.Peers.Judge(now, name) {
				pings = append(pings, plan.Ping{Ping: detect.Ping{To: name}})
			}
		}
	})
	c.ping(pings)
}

func (c *Cluster) receiveHeartbeats(ctx context.Context) {
	context.AfterFunc(ctx, func() { _ = c.config.Heartbeats.Close() })
	packet := make([]byte, 64<<10)
	newest := map[string]stamp{} // of each peer's pings
	for {
		n, from, err := c.config.Heartbeats.ReadFromUDPAddrPort(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		h, ok := c.sealer.open(packet[:max(n, 0)])
		if !ok || h.To != c.name {
			c.count("heartbeats_rejected", 1)
			continue
		}
		c.noteCompany(h)
		switch c.outlet.heard(h.From); {
		case c.config.Store.Identity() != "" && c.isOtherStore(h.Store):
			c.onStranger(h, from)
		case h.Ask != nil:
			c.onAsk(h, from)
		case h.Applied != nil:
			c.onApplied(h)
		case h.Unheard != nil:
			c.onUnheard(h)
		case h.Report != nil || !h.Clock.IsZero():
			c.onPong(h)
		case !c.hasJoined():
			// Without a report, this node stays as good as dead. But nodes that start together need each other's clocks.
			c.send(heartbeat{To: h.From, Run: h.Run, Sent: h.Sent, Clock: c.config.Clock.System()}, from)
		case h.Sent != 0:
			c.lastPings.Store(h.From, stamp{h.Run, h.Sent})
			if last := newest[h.From]; h.Run > last.run || h.Run == last.run && h.Sent > last.sent {
				newest[h.From] = stamp{h.Run, h.Sent}
			} else {
				h.Struggles = false // a recorded ping is no sign of life
			}
			c.onPing(h, from)
		}
	}
}

func (c *Cluster) onPing(h heartbeat, from netip.AddrPort) {
	pong, stall := heartbeat{To: h.From, Run: h.Run, Sent: h.Sent, Report: &detect.Report{}}, c.config.Engine.Overdue()
	c.with(func(p *plan.Planner, now time.Duration) {
		p.Pinged(now, h.From, h.Struggles)
		*pong.Report, pong.Testimony = p.Answer(now, stall, plan.Ping{Ping: detect.Ping{About: h.About}, Unreached: h.Unreached})
	})
	pong.Clock = c.config.Clock.System()
	c.send(pong, from)
}

func (c *Cluster) onPong(h heartbeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if h.Run == c.origin.UnixNano() {
		c.planner.Peers.Timed(now, h.From, now-h.Sent)
	}
	if h.Run != c.origin.UnixNano() || now-h.Sent > stalePong {
		c.counters["heartbeats_stale"]++
		return
	}
	if !h.Clock.IsZero() {
		c.config.Clock.Observe(h.From, h.Clock, now-h.Sent)
	}
	if h.Report == nil {
		return
	}
	c.planner.NoteRoundTrip(h.From, now-h.Sent)
	c.planner.Peers.Pong(now, h.From, *h.Report, h.Testimony)
	if len(h.Testimony.Silent) > 0 {
		c.wakeTakeovers()
	}
}
