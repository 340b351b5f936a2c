package shard

import (
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/trial"
)

// warmSteps are taken for a room during the turns of those before it. Each reads only what the one before asked for.
var warmSteps = [...]func(*Room){
	prefetch.Value[Room],
	func(r *Room) {
		if r.busy() {
			if trial.On(1) {
				prefetch.Slice(r.lean)
			} else {
				prefetch.Slice(r.state)
			}
			prefetch.Slice(r.arrivals)
		}
	},
	func(r *Room) {
		if r.busy() {
			if trial.On(1) {
				r.lean.Warm()
			} else {
				r.state.Warm()
			}
			for _, a := range r.arrivals {
				prefetch.Value(a.packet)
			}
		}
	},
	func(r *Room) {
		if r.busy() {
			r.media.WarmRings(r.shard.receivedAt)
			for _, a := range r.arrivals {
				if trial.On(2) {
					prefetch.Slice(a.packet.Data[:min(len(a.packet.Data), 128)])
				}
				if a.kind == transport.RTCP {
					a.session.warmRTCP()
				}
			}
		}
	},
}

// warmRTCP asks for the state that only RTCP reads.
func (s *Session) warmRTCP() {
	if s.peer != nil {
		prefetch.Slice(s.ssrcs)
		s.receiver.WarmRTCP()
		s.peer.WarmFeedback()
	}
}

// busy guesses whether the room's turn will read enough of its state to repay warming it.
func (r *Room) busy() bool { return len(r.arrivals) > 0 }

// warmAfter takes one step for each of the rooms that follow a turn, which may lie before the first.
func (s *shard) warmAfter(turn int) {
	for i, step := range warmSteps {
		if at := turn + len(warmSteps) - i; at >= 0 && at < len(s.active) {
			step(s.active[at])
		}
	}
}

// listState finds the memory that the room's turn reads.
func (r *Room) listState() {
	trial.Lean = true
	r.listState2()
	r.lean = append(r.lean[:0], r.state...)
	trial.Lean = false
	r.listState2()
}
func (r *Room) listState2() {
	r.state = r.state[:0]
	r.media.ListState(&r.state)
	for _, s := range r.open {
		if s.peer != nil {
			prefetch.Add(&r.state, s)
			s.sender.ListState(&r.state)
			s.receiver.ListState(&r.state)
		}
	}
}

// warmSenders asks for what sorting a batch reads. Each pass reads only what the one before asked for.
func (s *shard) warmSenders(batch []udp.Packet) {
	senders := make([]*Session, 0, 64) // a batch stays on the stack
	for i := range batch {
		if session := s.byAddr[batch[i].From]; session != nil {
			prefetch.Start(session)
			senders = append(senders, session)
		}
	}
	for _, session := range senders {
		prefetch.Value(session.room)
	}
	for _, session := range senders {
		waiting := session.room.arrivals
		prefetch.Slice(waiting[len(waiting):min(len(waiting)+1, cap(waiting))])
	}
}
