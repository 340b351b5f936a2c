package shard

import (
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/transport"
)

// warmAhead is how many turns before its own a room is first prepared.
const warmAhead = 2

// warmRTCP asks for the state that only RTCP reads.
func (s *Session) warmRTCP() {
	if s.peer != nil {
		prefetch.Slice(s.ssrcs)
		s.receiver.WarmRTCP()
		s.peer.WarmFeedback()
	}
}

// WarmContact prepares the cache for Contact. Any goroutine may call it.
func (s *Session) WarmContact() { prefetch.Head(s) }

// busy returns a turn if it will read enough of its room's state to repay warming it.
func (s *shard) busy(i int) *turn {
	if i < 0 || i >= len(s.active) || len(s.active[i].arrivals) == 0 || s.rests(&s.active[i]) {
		return nil
	}
	return &s.active[i]
}

// idle returns a turn that has no arrivals, and mostly nothing to do.
func (s *shard) idle(i int) *turn {
	if i < 0 || i >= len(s.active) || len(s.active[i].arrivals) > 0 || s.rests(&s.active[i]) {
		return nil
	}
	return &s.active[i]
}

// warmFrom prepares a turn, which may lie before the first, and those that follow. Each step reads only what the one before asked for.
func (s *shard) warmFrom(i int) {
	if t := s.idle(i + warmAhead); t != nil {
		t.timers.Warm()
	}
	if t := s.idle(i); t != nil {
		t.media.WarmDue(s.receivedAt)
	}
	if t := s.busy(i + warmAhead); t != nil {
		prefetch.Slice(t.state)
		prefetch.Slice(t.arrivals)
	}
	if t := s.busy(i + 1); t != nil {
		t.state.Warm()
		for _, a := range t.arrivals {
			prefetch.Value(a)
		}
	}
	if t := s.busy(i); t != nil {
		t.state.Warm() // Asking twice saves 1 to 2% of a shard: journal/dense-core.md.
		prefetch.Slice(t.arrivals[0].packet.Data)
		t.media.WarmRings(s.receivedAt)
		for _, a := range t.arrivals {
			if a.kind == transport.RTCP {
				a.session.warmRTCP()
			}
		}
	}
}

// listState finds the memory that each turn reads. It also puts the turns' lists side by side.
func (s *shard) listState() {
	const arrivalsEach = 8 // of a peer in a turn, with few exceptions
	s.state, s.timers, s.lines = s.state[:0], s.timers[:0], s.lines[:0]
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
		state = state[:0]
		t.media.ListTimers(&state)
		s.timers = append(s.timers, state...)
		t.timers = s.timers[len(s.timers)-len(state):]
		start := len(s.lines)
		s.lines = append(s.lines, make([]*arrival, arrivalsEach*t.peers)...)
		t.arrivals = s.lines[start:start:len(s.lines)]
	}
}
