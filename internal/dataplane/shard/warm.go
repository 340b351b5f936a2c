package shard

import (
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/transport"
)

// warmAhead is how many turns before its own a room's state is first asked for.
const warmAhead = 2

// warmRTCP asks for the state that only RTCP reads.
func (s *Session) warmRTCP() {
	if s.peer != nil {
		prefetch.Slice(s.ssrcs)
		s.receiver.WarmRTCP()
		s.peer.WarmFeedback()
	}
}

// busy returns a turn if it will read enough of its room's state to repay warming it.
func (s *shard) busy(i int) *turn {
	if i < 0 || i >= len(s.active) || s.active[i].first == nil || s.rests(&s.active[i]) {
		return nil
	}
	return &s.active[i]
}

// warmAfter prepares the turns that follow one, which may lie before the first. The second step reads only what the first asked for.
func (s *shard) warmAfter(i int) {
	if t := s.busy(i + warmAhead); t != nil {
		t.state.Warm()
	}
	if t := s.busy(i + 1); t != nil {
		prefetch.Slice(t.first.packet.Data)
		t.media.WarmRings(s.receivedAt)
		for a := t.first; a != nil; a = a.next {
			if a.kind == transport.RTCP {
				a.session.warmRTCP()
			}
		}
	}
}

// listState finds the memory that each turn reads.
func (s *shard) listState() {
	s.state = s.state[:0]
	for i := range s.active {
		t, start := &s.active[i], len(s.state)
		t.media.ListState(&s.state)
		for _, session := range t.open {
			if session.peer != nil {
				prefetch.AddBefore(&s.state, session, &session.srtp)
				session.sender.ListState(&s.state)
				session.receiver.ListState(&s.state)
			}
		}
		t.state = s.state[start:]
	}
}
