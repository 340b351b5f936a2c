package shard

import (
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/transport"
)

// warmSteps are taken for a room during the turns of those before it. Each reads only what the one before asked for.
var warmSteps = [...]func(*Room){
	prefetch.Value[Room],
	func(r *Room) {
		if r.busy() {
			prefetch.Slice(r.state)
			prefetch.Slice(r.arrivals)
		}
	},
	func(r *Room) {
		if r.busy() {
			r.state.Warm()
			for _, a := range r.arrivals {
				prefetch.Value(a.packet)
			}
		}
	},
	func(r *Room) {
		if r.busy() {
			prefetch.Slice(r.arrivals[0].packet.Data)
			r.media.WarmRings(r.shard.receivedAt)
			for _, a := range r.arrivals {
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
func (r *Room) busy() bool { return len(r.arrivals) > 0 && !r.shard.rests(r) }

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
