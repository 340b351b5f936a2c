package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// viewing is what a subscriber has asked of a stream. A subscription outlives every change of it,
// because it holds the stream's SRTP indexes on that connection.
type viewing uint8

const (
	// withdrawn is sent nothing, since the subscriber does not expect its SSRC.
	withdrawn viewing = iota
	// hidden is sent only the rare packet that keeps the subscriber's SRTP in step.
	hidden
	shown
)

// View says how large p shows one of another peer's tracks. It gets nothing of a track until
// it has viewed it, and then the encoding that suits the size. Repeating a view does nothing.
func (p *Peer) View(now time.Duration, from *Peer, id track.Source, size track.Size) {
	if t, ok := track.Find(from.config.Tracks, id); ok {
		p.ViewEncodings(now, from, t.Views(size))
	}
}

// ViewEncodings is View for a subscriber whose encodings have been chosen. It ignores those of other peers.
func (p *Peer) ViewEncodings(now time.Duration, from *Peer, views []track.View) {
	if p.room == nil || from.room != p.room || from == p {
		return
	}
	// The old encoding of a track ends first, so that news of a pause is of the new one.
	for _, v := range views {
		if sub := p.down.anySubscriptionTo(v.SSRC); sub != nil && v.Size == track.Off && sub.stream.up.peer == from {
			sub.hide(now, hidden)
		}
	}
	for _, v := range views {
		if s := from.up.streamOf(v.SSRC); s != nil && v.Size != track.Off {
			p.down.show(now, s, v.Size)
		}
	}
}

// Withdraw stops an encoding whose SSRC the peer no longer expects. It may be viewed again.
// If SRTP cannot then bridge the gap, the peer is Desynced.
func (p *Peer) Withdraw(now time.Duration, ssrc uint32) {
	if sub := p.down.anySubscriptionTo(ssrc); sub != nil {
		sub.hide(now, withdrawn)
	}
}

func (d *downlink) anySubscriptionTo(ssrc uint32) *subscription {
	if i := slices.IndexFunc(d.unshown, func(sub *subscription) bool { return sub.stream.ssrc == ssrc }); i >= 0 {
		return d.unshown[i]
	}
	return d.subscriptionTo(ssrc)
}

func (d *downlink) show(now time.Duration, s *stream, size track.Size) {
	sub := d.anySubscriptionTo(s.ssrc)
	if sub == nil {
		sub = d.newSubscription(s)
	}
	if sub.viewing != shown {
		d.unshown = without(d.unshown, sub)
		sub.begin(now)
	}
	sub.claim.SetSmall(size == track.Small)
}

// hide takes a subscription out of the send loop.
func (sub *subscription) hide(now time.Duration, as viewing) {
	if d := sub.down; sub.viewing == shown {
		if sub.claim.Paused() {
			sub.tellPaused(false)
		}
		sub.stop(now)
		sub.repair.Spoil(0, sub.repair.Next())
		sub.detach()
		d.unshown = append(d.unshown, sub)
		d.measureDemand(now)
	}
	sub.viewing = as
}

// forgetStreamsOf drops what is left of the subscriptions to a peer who leaves.
func (d *downlink) forgetStreamsOf(gone *Peer) {
	d.unshown = slices.DeleteFunc(d.unshown, func(sub *subscription) bool {
		if sub.stream.up.peer == gone {
			sub.repair.Close()
		}
		return sub.stream.up.peer == gone
	})
}
