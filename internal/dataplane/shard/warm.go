package shard

import (
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/transport"
)

// warmAhead is how many turns before its own a room's state is first asked for.
const warmAhead = 3

// warmRTCP asks for the state that only RTCP reads.
func (s *Session) warmRTCP() {
	if s.peer != nil {
		prefetch.Slice(s.ssrcs)
		s.receiver.WarmRTCP()
		s.peer.WarmFeedback()
	}
}

// WarmContact prepares the cache for Contact. Any goroutine may call it.
func (s *Session) WarmContact() { prefetch.Pair(s, s) }

// busy returns a turn if it will read enough of its room's state to repay warming it.
func (s *shard) busy(i int) *turn {
	if i < 0 || i >= len(s.active) || len(s.active[i].arrivals) == 0 || s.rests(&s.active[i]) {
		return nil
	}
	return &s.active[i]
}

// warmAfter prepares the turns that follow one, which may lie before the first. Each step reads only what the one before asked for.
func (s *shard) warmAfter(i int) {
	if t := s.busy(i + warmAhead); t != nil {
		prefetch.Slice(t.state)
		prefetch.Slice(t.arrivals)
	}
	if t := s.busy(i + 2); t != nil {
		t.state.Warm()
		for _, a := range t.arrivals {
			prefetch.Value(a)
		}
	}
	if t := s.busy(i + 1); t != nil {
		t.warmArrival(t.arrivals[0], 0)
		t.media.WarmRings(s.receivedAt)
		for _, a := range t.arrivals {
			if a.kind == transport.RTCP {
				a.session.warmRTCP()
			}
		}
	}
}

// warmArrival asks for a packet, and for where it will be kept if so many bytes come first.
func (t *turn) warmArrival(a *arrival, after int) {
	prefetch.Slice(a.packet.Data)
	if kept := t.media.Buffer(after + len(a.packet.Data)); kept != nil {
		prefetch.Slice(kept[after:])
	}
}

// listState finds the memory that each turn reads. It also puts the turns' lists side by side.
func (s *shard) listState() {
	const arrivalsEach = 8 // of a peer in a turn, with few exceptions
	s.state, s.lines = s.state[:0], s.lines[:0]
	s.deliverAll()
	var state prefetch.List
	for i := range s.active {
		t := &s.active[i]
		state = state[:0]
		t.media.ListState(&state)
		for _, session := range t.open {
			if session.peer != nil {
				prefetch.AddBefore(&state, session, &session.srtp)
				session.sender.ListState(&state)
				session.receiver.ListState(&state)
			}
		}
		s.state = append(s.state, state...)
		t.state = s.state[len(s.state)-len(state):]
		start := len(s.lines)
		s.lines = append(s.lines, make([]*arrival, arrivalsEach*t.peers)...)
		t.arrivals = s.lines[start:start:len(s.lines)]
	}
}
