package media

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// Downlink is what a relay has learnt of a link that is too small for what its peer views, and the
// room's next relay starts from. The zero Downlink is that of a link with room for everything.
type Downlink struct {
	Bps  int         `json:"bps,omitempty"`
	Held []HeldVideo `json:"held,omitempty"`
}

// HeldVideo is one that the link keeps on its small encoding, or paused.
type HeldVideo struct {
	From   string       `json:"from"` // a PeerConfig's ID
	Source track.Source `json:"source"`
	Paused bool         `json:"paused,omitempty"`
}

// Downlink describes the peer's. It is not known during an outage, which may be this relay's own fault.
func (p *Peer) Downlink() (link Downlink, known bool) {
	d := &p.down
	for _, c := range d.claims {
		if c.viewed() && c.Allowed() != allocate.Top {
			link.Held = append(link.Held, HeldVideo{From: c.from.ID(), Source: c.id, Paused: c.Allowed() == allocate.Paused})
		}
	}
	if d.allocator.Short() || len(link.Held) > 0 {
		load := d.repair.Demand.Times(1 / d.path.Down.Goodput())
		link.Bps = int(cmp.Or(d.estimator.Proven(d.sentAt, load), d.estimator.Estimate()))
	}
	return link, d.path.Reports() && !d.path.Outage()
}

// ThinUplink is an uplink's estimate as the next relay needs it: zero if it is ample.
func ThinUplink(bps int) int {
	const ampleBps = 2_000_000 // the rate at which a browser starts, with its audio and resends
	if bps >= ampleBps {
		return 0
	}
	return bps
}

// inherit starts from what the last relay had found of both directions.
func (p *Peer) inherit(now time.Duration) {
	if p.config.UplinkBps > 0 { // The peer must hear of it before it encodes its first keyframe.
		p.up.estimator.Inherit(now, unit.Rate(p.config.UplinkBps))
		p.tellLimit(now)
	}
	if bps := p.config.Downlink.Bps; bps > 0 {
		p.down.estimator.Inherit(now, unit.Rate(bps))
		p.down.allocator.Inherit(now)
		p.upkeepAt = now
	}
}

// tellLimit has the peer's limit reckoned and sent at the next tick.
func (p *Peer) tellLimit(now time.Duration) {
	p.reports.hurry()
	p.upkeepAt = now
}

// inheritRung starts a claim no higher than the last relay had it.
func (c *claim) inheritRung(now time.Duration) {
	viewer := c.down.peer
	if !viewer.newcomer(now) {
		return
	}
	for _, held := range viewer.config.Downlink.Held {
		switch {
		case held.From != c.from.ID() || held.Source != c.id:
		case held.Paused:
			c.HoldAt(now, allocate.Paused)
		default:
			c.HoldAt(now, allocate.Low)
		}
	}
}
