package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Packets are most of a relay's memory. The age limit bounds how long one is kept, but nearly all are
// confirmed by every viewer in a third of that time, and can go then: journal/early-release.md.

// releaseEvery is about the time between two reports, and what a pair takes to fill a page of history.
const releaseEvery = 50 * ms

// release frees the packets that are older than any that may still be sent.
func (r *Room) release(now time.Duration) {
	r.releaseAt = now + releaseEvery
	needed := now
	for _, p := range r.peers {
		for _, s := range p.up.streams {
			needed = min(needed, s.startsFrom(now))
		}
		for _, sub := range p.down.subscriptions {
			needed = min(needed, sub.owedFrom())
		}
	}
	r.history.ForgetBefore(needed)
}

// startsFrom is the birth of the oldest packet at which a subscription could start, now or later.
func (s *stream) startsFrom(now time.Duration) time.Duration {
	fresh := now - freshKeyframe
	if s.video && s.gaps.Missing() > 0 { // One of them may turn out to begin a keyframe.
		return fresh
	}
	for _, seq := range [...]int64{s.keyframes.Newest(), s.packets.End() - 1} {
		if s.packets.Has(seq) && s.packets.At(seq).Born() >= fresh {
			return s.packets.At(seq).Born()
		}
	}
	return unit.Never
}

// owedFrom is the birth of the oldest packet that the subscriber may still be sent, for the first time or again.
func (sub *subscription) owedFrom() time.Duration {
	packets := &sub.stream.packets
	seq := max(sub.repair.Owed(), packets.First())
	if !packets.Has(seq) || seq >= sub.repair.Next() && !sub.flowing {
		return unit.Never
	}
	return packets.At(seq).Born()
}
