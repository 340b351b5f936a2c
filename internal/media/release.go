package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
)

// Packets are most of a relay's memory. The age limit bounds how long one is kept, but nearly all are
// confirmed by every viewer in a third of that time, and can go then: journal/early-release.md.

// releaseEvery is about the time between two reports, and what a pair takes to fill a page of history.
const releaseEvery = 50 * ms

// release frees the packets that nobody can be sent any more.
func (r *Room) release(now time.Duration) {
	r.releaseAt = now + releaseEvery
	needed := history.NeededFrom(now)
	for _, p := range r.peers {
		for _, s := range p.up.streams {
			s.addStarts(now, &needed)
		}
		for _, sub := range p.down.subscriptions {
			sub.addOwed(&needed)
		}
	}
	r.history.KeepOnly(needed)
}

// addStarts adds the packets from any at which a subscription could start, now or later.
func (s *stream) addStarts(now time.Duration, needed *history.Needed) {
	fresh := now - freshKeyframe
	for _, seq := range [...]int64{s.keyframes.Newest(), s.packets.End() - 1} {
		if s.packets.Has(seq) && s.packets.At(seq).Born() >= fresh {
			needed.AddFrom(s.packets.At(seq).Born())
		}
	}
	if s.video && s.gaps.Missing() > 0 { // One of them may turn out to begin a keyframe.
		oldest := max(s.gaps.Oldest(), s.packets.First())
		needed.AddFrom(max(s.packets.At(oldest).Born(), fresh))
	}
}

// addOwed adds the packets that the subscriber may still be sent, for the first time or again.
func (sub *subscription) addOwed(needed *history.Needed) {
	sub.repair.AddOwed(needed)
	packets := &sub.stream.packets
	if next := max(sub.repair.Next(), packets.First()); sub.flowing && packets.Has(next) {
		needed.AddFrom(packets.At(next).Born())
	}
}
