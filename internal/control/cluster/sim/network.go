package sim

import "time"

// retransmitAfter is TCP's least timeout.
const retransmitAfter = 200 * ms

// passes reports whether packets get from one node to another.
func passes(from, to *node) bool {
	return from == to || !from.mute && !to.deaf && from.side == to.side && from.cutFrom != to
}

func (p *process) loses(peer *process) bool {
	if p.shared {
		if p.packets++; p.w.chance(p.dropShare) {
			return true
		}
	}
	return p.w.chance(p.w.loss) || p.zone != peer.zone && p.w.chance(max(p.loss, peer.loss))
}

func (w *world) hop() time.Duration { return w.between(ms, 3*ms) }

// send is a datagram. It waits in the socket of a paused process.
func (p *process) send(peer *process, deliver func()) {
	if peer != nil && passes(p.node, peer.node) && !p.loses(peer) {
		peer.after(p.w.hop()+p.peerQueue()+(p.at-peer.at).Abs(), deliver)
	}
}

// stream is a message over TCP, which is sent again until the deadline.
func (p *process) stream(peer *process, deadline time.Duration, deliver func()) {
	if passes(p.node, peer.node) && !p.loses(peer) {
		peer.after(p.w.hop()+p.peerQueue()+(p.at-peer.at).Abs(), deliver)
	} else if p.w.now+retransmitAfter < deadline {
		p.after(retransmitAfter, func() { p.stream(peer, deadline, deliver) })
	}
}

// call runs answer on a peer, and then done with its reply, or with the zero value if none comes in time.
func call[Reply any](p *process, to string, within time.Duration, answer func(peer *process) Reply, done func(Reply)) {
	var none Reply
	peer, finish := p.w.byName[to].process, once(done)
	if peer == nil {
		p.after(ms, func() { finish(none) })
		return
	}
	deadline := p.w.now + within
	p.after(within, func() { finish(none) })
	p.stream(peer, deadline, func() {
		reply := answer(peer)
		peer.stream(p, deadline, func() { finish(reply) })
	})
}

func once[T any](do func(T)) func(T) {
	return func(result T) {
		if first := do; first != nil {
			do = nil
			first(result)
		}
	}
}
