package cluster

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	heartbeatVersion = 1
	// stalePong bounds how long a delayed or replayed pong counts as life.
	stalePong = time.Second
	// samplesPerTick peers beyond the neighbours are pinged, in turn, for their
	// load. So a node that gets all the API calls still fills the whole cluster.
	samplesPerTick = 2

	probeStoreEvery = 400 * time.Millisecond
	// promptStore is far above a healthy read, and below an election.
	promptStore = 400 * time.Millisecond
)

// heartbeat is a ping, or with a Clock or a Report a pong. A pong repeats its ping's Run
// and Sent, which proves it fresh without any shared clock.
type heartbeat struct {
	Version   int           `json:"v"`
	From      string        `json:"from"`
	To        string        `json:"to"`
	Run       int64         `json:"run"`
	Sent      time.Duration `json:"sent"`
	About     []string      `json:"about,omitempty"`
	Unreached bool          `json:"unreached,omitempty"` // "your clients cannot reach you"
	Report    *report       `json:"report,omitempty"`
	Clock     time.Time     `json:"clock,omitzero"` // in a pong
	Testimony testimony     `json:"testimony,omitzero"`
	// Any of these makes it neither a ping nor a pong.
	Reservation *reservation `json:"reservation,omitempty"`
	Ask         *version     `json:"ask,omitempty"`
	Applied     *version     `json:"applied,omitempty"`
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
	h.From = c.name
	if _, err := c.config.Heartbeats.WriteToUDPAddrPort(c.sealer.seal(h), to); err != nil {
		c.count("heartbeats_unsent", 1)
	}
}

func (c *Cluster) ping(names, about []string) {
	for _, name := range names {
		c.mu.Lock()
		addr, known := c.addrs[name]
		ping := heartbeat{To: name, Run: c.origin.UnixNano(), Sent: c.now(), Unreached: c.now()-c.unreached[name] < unreachedFor}
		if c.detector.isWitness(c.now(), name) {
			ping.About = about
		}
		c.mu.Unlock()
		if known {
			c.send(ping, addr)
		}
	}
}

func (c *Cluster) sendPings(context.Context) {
	c.mu.Lock()
	now := c.now()
	neighbours := c.ring.neighboursOf(c.name)
	for _, name := range slices.Concat(neighbours.otherZone, neighbours.sameZone) {
		c.detector.enlist(now, name)
	}
	for name := range c.rooms.partners {
		c.detector.judge(now, name)
		c.detector.enlist(now, name)
	}
	for range min(samplesPerTick, len(c.ring.relays)) {
		c.sampled++
		if name := c.ring.relays[(c.ring.index[c.name]+c.sampled)%len(c.ring.relays)].Name; name != c.name {
			c.detector.watch(now, name)
		}
	}
	names, about := c.detector.tick(now, c.checkShards().stall)
	c.limit = admissionLimit(c.config.Self.Capacity, len(c.ring.standbys(c.name, c.accepts)))
	c.mu.Unlock()

	c.ping(names, about)
	c.wakeTakeovers()
}

// probe makes sure that the peers are being pinged, starting now.
func (c *Cluster) probe(names ...string) {
	c.mu.Lock()
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return name == "" || name == c.name || !c.detector.judge(c.now(), name)
	})
	c.mu.Unlock()
	c.ping(names, nil)
}

func (c *Cluster) receiveHeartbeats(ctx context.Context) {
	context.AfterFunc(ctx, func() { _ = c.config.Heartbeats.Close() })
	packet := make([]byte, 64<<10)
	for {
		n, from, err := c.config.Heartbeats.ReadFromUDPAddrPort(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		switch h, ok := c.sealer.open(packet[:max(n, 0)]); {
		case !ok || h.To != c.name:
			c.count("heartbeats_rejected", 1)
		case h.Reservation != nil:
			c.keepReservation(*h.Reservation)
		case h.Ask != nil:
			c.onAsk(h, from)
		case h.Applied != nil:
			c.onApplied(h)
		case h.Report != nil || !h.Clock.IsZero():
			c.onPong(h)
		case !c.hasJoined():
			// Without a report, this node stays as good as dead. But nodes that start together need each other's clocks.
			c.send(heartbeat{To: h.From, Run: h.Run, Sent: h.Sent, Clock: c.config.Clock.System()}, from)
		default:
			c.mu.Lock()
			if h.Unreached {
				c.lastUnreached = c.now()
			}
			about := slices.DeleteFunc(h.About, func(name string) bool { return name == c.name })
			pong := heartbeat{To: h.From, Run: h.Run, Sent: h.Sent, Report: new(c.report()), Testimony: c.detector.testify(c.now(), about)}
			c.mu.Unlock()
			pong.Clock = c.config.Clock.System()
			c.send(pong, from)
		}
	}
}

func (c *Cluster) onPong(h heartbeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if h.Run != c.origin.UnixNano() || now-h.Sent > stalePong {
		c.counters["heartbeats_stale"]++
		return
	}
	if !h.Clock.IsZero() {
		c.config.Clock.Observe(h.From, h.Clock)
	}
	if h.Report == nil {
		return
	}
	c.detector.pong(now, h.From, *h.Report, h.Testimony)
	if len(h.Testimony.Silent) > 0 {
		c.wakeTakeovers()
	}
}

// probeStore notes when a quorum of the store last answered.
func (c *Cluster) probeStore(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	began := c.now()
	ago, err := c.config.Store.Probe(ctx, probeStoreEvery-pingEvery/2)

	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if err == nil {
		c.storeSeen = max(c.storeSeen, now-ago)
	}
	c.detector.storeProbed(c.storeSeen, err == nil && now-began < promptStore)
}
