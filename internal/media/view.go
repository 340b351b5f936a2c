package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/track"
)

// View says how large p shows one of another peer's tracks. It gets nothing of a track until
// it has viewed it, and then the encoding that suits the size. Repeating a view does nothing.
func (p *Peer) View(now time.Duration, from *Peer, id track.Source, size track.Size) {
	if t, ok := track.Find(from.config.Tracks, id); ok {
		p.ViewEncodings(now, from, t.Views(size))
	}
}

// ViewEncodings is View for a subscriber who has listed the encodings that it accepts. It ignores
// those of other peers. A view is only a ceiling, so repeating it undoes no choice of the relay's.
func (p *Peer) ViewEncodings(now time.Duration, from *Peer, views []track.View) {
	if p.room == nil || from.room != p.room || from == p || !p.mayView(from) {
		return
	}
	for _, t := range from.config.Tracks {
		p.down.viewTrack(now, from, t, views)
	}
}

func (d *downlink) viewTrack(now time.Duration, from *Peer, t track.Track, views []track.View) {
	var c *claim
	var view allocate.View
	adaptive := false
	for _, e := range t.Encodings {
		i := slices.IndexFunc(views, func(v track.View) bool { return v.SSRC == e.SSRC })
		if i < 0 {
			continue
		}
		v, s := views[i], from.up.streamOf(e.SSRC)
		if c == nil {
			c = d.claimOn(s)
		}
		if c.accept(s); c.early != v.Early {
			c.early, d.dueAt = v.Early, 0
		}
		c.subscriptionOn(&s.source).setPlayout(v.PlayoutDelay)
		switch adaptive = v.Adaptive; {
		case view.Top == nil && v.Size != track.Off:
			view.Top, view.SmallTile = &s.source, v.Size == track.Small
		case view.Top != nil && (v.Adaptive || v.Size == track.Covered):
			view.Low, view.Covered = &s.source, v.Size == track.Covered
		}
	}
	if c != nil {
		c.asksCover = view.Covered
		view.Covered = c.covers(view, adaptive)
		c.setView(now, view, adaptive)
	}
}

// setPlayout goes back to one step and not to none, since a viewer keeps the last delay that it was told.
func (sub *subscription) setPlayout(delay time.Duration) {
	sub.playout = max(uint8(min(delay, time.Second)/wire.PlayoutStep), min(sub.playout, 1))
}

// Withdraw stops an encoding whose SSRC the peer no longer expects. It may be viewed again.
// If SRTP cannot then bridge the gap, the peer is Desynced.
func (p *Peer) Withdraw(now time.Duration, ssrc uint32) {
	for _, c := range p.down.claims {
		for _, sub := range c.subscriptions {
			if sub.stream.ssrc == ssrc {
				c.withdraw(now, sub)
			}
		}
	}
}

// claimOn returns the claim on a stream's track, which lasts as long as both peers.
func (d *downlink) claimOn(s *stream) *claim {
	for _, c := range d.claims {
		if c.from == s.up.peer && c.id == s.id {
			return c
		}
	}
	c := &claim{down: d, from: s.up.peer, id: s.id}
	c.subscriptions = c.fewSubscriptions[:0]
	d.claims = append(d.claims, c)
	return c
}

// forgetTracksOf ends the claims on a peer who leaves.
func (d *downlink) forgetTracksOf(gone *Peer) {
	d.claims = slices.DeleteFunc(d.claims, func(c *claim) bool {
		if c.from == gone {
			c.end()
		}
		return c.from == gone
	})
}
