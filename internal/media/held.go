package media

import "time"

// Held is how long the relay's kernel may have kept packets back by the time that one arrives, as TCP does behind
// a lost segment. That time counts towards the age limit of resends, and towards nothing else.
type Held struct {
	Itself time.Duration
	// Others are those that it shows to be missing, and its own first copy. They may wait on another connection.
	Others time.Duration
}

// ReceiveHeldRTP is ReceiveRTP for a packet that came by TCP.
func (p *Peer) ReceiveHeldRTP(arrival time.Duration, held Held, packet []byte) {
	p.up.held = held
	p.ReceiveRTP(arrival, packet)
	p.up.held = Held{}
}

// SetBackdating says how long before they were read the next packets are said to have arrived. That errs on the early
// side, for the age limit. The estimator would take it for the link's least delay, and all later packets for queued.
func (p *Peer) SetBackdating(by time.Duration) { p.up.backdating = by }

// SetOrdered says whether the peer is reached over TCP, which repairs its own losses and stalls meanwhile.
func (p *Peer) SetOrdered(ordered bool) {
	p.down.path.Ordered = ordered
	p.down.estimator.SetOrdered(ordered)
	p.up.estimator.SetOrdered(ordered)
	p.SetTCPState(false, 0)
	p.SetBackdating(0)
}

// SetTCPState says whether several connections take turns, and what share of the relay's segments TCP has lately repeated.
func (p *Peer) SetTCPState(spread bool, repeated float64) {
	p.down.path.Spread = spread
	p.down.estimator.SetRepeated(repeated)
	p.down.estimator.SetSpread(spread)
	p.up.estimator.SetSpread(spread)
}

// TakeStall reports whether, since the last call, a packet in either direction has waited far longer than the one before.
func (p *Peer) TakeStall() bool {
	down, up := p.down.estimator.TakeStall(), p.up.estimator.TakeStall()
	return down || up
}
