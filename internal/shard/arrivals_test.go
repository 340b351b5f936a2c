//go:build linux

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/udp"
	"github.com/brightbay/brightrelay/internal/wire"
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
