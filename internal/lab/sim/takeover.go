package sim

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// takeoverGap is how long a standby takes to find that the owner is dead.
const takeoverGap = 350 * time.Millisecond

// mirrored is what a standby knows of a person.
type mirrored struct {
	warm      bool // every offer has been answered
	uplinkBps int
	downlink  media.Downlink
}

// move ends every connection, and starts the next ones together, from what these had found.
func (l *lesson) move() {
	l.moved = true
	for _, p := range l.people {
		if c := p.connection; c != nil {
			p.mirrored = mirrored{warm: true, uplinkBps: media.ThinUplink(c.peer.Stats().UplinkEstimateBps)}
			p.mirrored.downlink, _ = c.peer.Downlink()
			p.connectAt = l.now + takeoverGap
			p.standin.Fault(l.now)
		}
	}
	for _, p := range l.people {
		p.disconnect()
	}
}
