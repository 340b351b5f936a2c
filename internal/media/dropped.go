package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

// RefuseLate counts the NACKs in RTCP that has waited too long to be acted on.
func (c *Core) RefuseLate(compound []byte) {
	for packet, rest, ok := wire.NextRTCP(compound); ok; packet, rest, ok = wire.NextRTCP(rest) {
		if packet.Kind == wire.KindNACK {
			for range packet.NACKed {
				c.count(counter.RefusedLate)
			}
		}
	}
}

// Overflowed is Core.Overflowed for a loss that only this peer's packets can have had.
func (p *Peer) Overflowed(until time.Duration) {
	for _, s := range p.up.streams {
		s.droppedUntil = max(s.droppedUntil, until)
	}
}

// Renumbered says that one of the peer's streams has restarted its numbering, which its viewers' SRTP cannot follow.
func (p *Peer) Renumbered() { p.desync() }
