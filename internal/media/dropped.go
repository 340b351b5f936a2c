package media

import "time"

// Overflowed is Core.Overflowed for a loss that only this peer's packets can have had.
func (p *Peer) Overflowed(until time.Duration) {
	for _, s := range p.up.streams {
		s.droppedUntil = max(s.droppedUntil, until)
	}
}

// Renumbered says that one of the peer's streams has restarted its numbering, which its viewers' SRTP cannot follow.
func (p *Peer) Renumbered() { p.desync() }
