package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// SentBeside charges the pacer for a datagram that is no media, so that video makes room for it.
func (p *Peer) SentBeside(udpBytes int) { p.down.pacer.Charge(udpBytes + wire.IPOverhead) }

// RateBesideAudio is what the downlink carries beyond its audio, if it has shown a limit lately.
func (p *Peer) RateBesideAudio(now time.Duration) (rate unit.Rate, limited bool) {
	d := &p.down
	if !d.estimator.LimitedLately(now) {
		return 0, false
	}
	// Only video makes the estimate grow. Without any, the rest looks for the limit itself, and the audio's delay shows when it is met.
	rate, untested := d.estimator.Pace(), d.estimator.Untested(now)
	for _, sub := range d.subscriptions {
		if !sub.stream.video {
			rate -= sub.stream.source.Demand()
		} else if sub.role > idle && sub.stream.source.Sending() || sub.claim.viewed() && sub.claim.Allowed() == allocate.Paused {
			untested = 0
		}
	}
	return max(rate+untested, 0), true
}
