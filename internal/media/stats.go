package media

import "time"

// PeerStats is a snapshot of one peer. Counts run from its Join.
type PeerStats struct {
	EstimateBps, UplinkEstimateBps int
	Tokens                         int
	// QueueDelay is the network's queue, and PacerDelay the relay's own.
	RTT, QueueDelay, PacerDelay time.Duration
	// Loss and UplinkLoss are before repair.
	Loss, UplinkLoss        float64
	MediaBytes, ResentBytes uint64
	// Refusals counts needed packets that the age limit, the budget or the link ruled out.
	Resends, Refusals uint64
	KeyframeRequests  uint64 // made on this subscriber's behalf
	PausedStreams     int
}

// Stats returns the peer's present state.
func (p *Peer) Stats() PeerStats {
	d := &p.down
	stats := d.totals
	stats.EstimateBps, stats.UplinkEstimateBps = int(d.estimator.estimate), int(p.up.steering.estimate)
	stats.Tokens = d.bucket.bytes()
	stats.RTT, stats.QueueDelay, stats.PacerDelay = d.ledger.rtt, d.estimator.delay.queue, d.waited
	stats.Loss, stats.UplinkLoss = d.loss.share, p.up.loss.share
	for _, sub := range d.subscriptions {
		if sub.paused != 0 {
			stats.PausedStreams++
		}
	}
	return stats
}
