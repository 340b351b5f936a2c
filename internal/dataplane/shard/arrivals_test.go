//go:build linux

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestMediaKeepsItsOrderWhenATickRunsOutOfInboxes(t *testing.T) {
	const batches = 2*maxInboxes + 1
	r := newRig(t, 1)
	heard, spoken := map[*client][]uint16{}, map[*client][]uint16{}
	listeners := map[*client]*client{}
	for range 2 {
		a, b := r.pair(r.room(false))
		r.hears(b, a)
		listeners[a] = b
	}
	s := r.engine.shards[0]
	s.call(func() {
		for range batches {
			for a, b := range listeners {
				a.speak()
				spoken[b] = append(spoken[b], uint16(a.audioIndex))
			}
			s.receive()
		}
		s.tick()
	})
	for _, b := range listeners {
		b.onRTP = func(h wire.RTP, _ []byte) {
			if h.PayloadType == codec.Opus.PayloadType && h.Seq >= spoken[b][0] && !slices.Contains(heard[b], h.Seq) {
				heard[b] = append(heard[b], h.Seq)
			}
		}
	}
	for _, b := range listeners {
		r.until("every packet", func() bool { return len(heard[b]) >= batches })
		if !slices.Equal(heard[b], spoken[b]) {
			t.Errorf("heard %v, want %v", heard[b], spoken[b])
		}
	}
}

func TestARestingRoomsMediaWaitsForOneTickAndStaysWhole(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := r.engine.shards[0]
	s.call(func() {
		s.tick()
		s.tick()
		for range 3 {
			before := s.core.Counters[counter.PacketsReceived]
			s.active[0].restsIn, s.tickedAt = s.ticks+1, udp.Now()+time.Hour // on time, however slow the machine
			a.speak()
			s.tick()
			resting := s.core.Counters[counter.PacketsReceived] - before
			a.speak()
			s.tick()
			after := s.core.Counters[counter.PacketsReceived] - before
			s.active[0].restsIn, s.tickedAt = s.ticks+1, udp.Now()-2*media.TickInterval
			a.speak()
			s.tick()
			if late := s.core.Counters[counter.PacketsReceived] - before; resting != 0 || after != 2 || late != 3 {
				t.Errorf("the room had %d packets while it rested, %d afterwards, and %d after a late tick", resting, after, late)
			}
		}
	})
}

func TestAnInboxIsReusedAsSoonAsNoMediaWaitsInIt(t *testing.T) {
	s := newRig(t, 1).engine.shards[0]
	s.call(func() {
		var waiting []*inbox
		for i, tick := range []struct {
			batches int
			rested  bool
		}{{maxInboxes, false}, {maxInboxes, false}, {2, true}, {7, true}, {3, true}, {3, true}, {9, false}, {maxInboxes, false}} {
			var used []*inbox
			for range tick.batches {
				in := s.freeInbox()
				if slices.Contains(waiting, in) || slices.Contains(used, in) {
					t.Errorf("tick %d would overwrite media", i)
				}
				used = append(used, in)
			}
			s.releaseInboxes(tick.rested)
			if waiting = nil; tick.rested {
				waiting = used
			}
		}
		if len(s.inboxes) != maxInboxes {
			t.Errorf("the shard has %d inboxes, want %d", len(s.inboxes), maxInboxes)
		}
	})
}

func TestACheckDoesNotOvertakeMedia(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := r.engine.shards[0]
	s.call(func() {
		s.tick()
		a.speak()
		time.Sleep(time.Millisecond)
		between := udp.Now()
		time.Sleep(time.Millisecond)
		a.send(a.check())
		s.tick()
		if heard := a.session.path.Heard(); heard < between {
			t.Errorf("last heard %v before the check was sent", between-heard)
		}
	})
}

// stalling is a peer whose room's turn takes long.
type stalling struct {
	media.Output
	meanwhile func()
}

func (stalling) SmallOffsetChanged(uint32) {}
func (stalling) NeedsChanged(track.Needs)  {}

func (s stalling) SendRTCP([]byte) {
	s.meanwhile()
	time.Sleep(maxUnread + time.Millisecond)
}

func TestALongTickReadsTheSocketAgainAndLeavesNothingInItsInboxes(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := r.engine.shards[0]
	s.call(func() {
		slow, last := turn{media: s.core.NewRoom(media.DefaultBudget)}, turn{media: s.core.NewRoom(media.DefaultBudget)}
		slow.media.Join(udp.Now(), media.PeerConfig{Output: stalling{meanwhile: a.speak}})
		s.tick()
		before := s.core.Counters[counter.PacketsReceived]
		s.active = append(s.active, slow, last)
		s.tick()
		if s.active = s.active[:1]; s.core.Counters[counter.PacketsReceived] == before || len(s.active[0].arrivals) > 0 {
			t.Error("packets wait for the next tick, or all are unread")
		}
	})
}

func TestMediaFindsItsRoomAfterAnEarlierOneHasEnded(t *testing.T) {
	r := newRig(t, 1)
	first := r.room(false)
	r.pair(first)
	a, b := r.pair(r.room(false))
	r.pair(r.room(false))
	r.hears(b, a)
	first.Close()
	s := r.engine.shards[0]
	s.call(func() {
		s.tick()
		a.speak()
		s.receive()
		if !slices.ContainsFunc(s.active[0].arrivals, func(got *arrival) bool { return got.session == a.session }) {
			t.Error("the packet does not wait for its own room's turn")
		}
		if a.session.room.deliver(); len(s.active[0].arrivals) > 0 {
			t.Error("the room has lost track of its turn")
		}
	})
}
