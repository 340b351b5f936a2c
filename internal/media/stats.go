package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/track"
)

// PeerStats is a snapshot of one peer. Counts run from its Join.
type PeerStats struct {
	EstimateBps, UplinkEstimateBps int
	CutBy, UplinkCutBy             bwe.Reason // of each estimate's last cut
	Tokens                         int
	// QueueDelay is the network's queue, and PacerDelay the relay's own.
	RTT, QueueDelay, PacerDelay time.Duration
	// Loss and UplinkLoss are before repair.
	Loss, UplinkLoss        float64
	Down, Up                meter.Counts
	MediaBytes, ResentBytes uint64
	Sent                    counter.Sent
	// Refusals counts needed packets that the age limit, the budget or the link ruled out.
	Resends, Refusals uint64
	KeyframeRequests  uint64 // made on this subscriber's behalf
	PausedStreams     int
	// Silent is the time in which nothing came from the peer, though something should have.
	Silent     time.Duration
	SendsVideo bool
	// ScreenEnd is one more than the number of the newest packet of its screen, or zero if none has come.
	ScreenEnd int64
	// Short says that the link is too small for what the peer views. Otherwise its estimate may be far below its capacity.
	Short bool
	// LimitBps is the estimate while the link itself, and not a small tile or the relay's CPU, holds the media down. Else it is zero.
	LimitBps int
	// Downlink is the peer's, or nil while that is not known.
	Downlink *Downlink
}

// Stats returns the peer's present state.
func (p *Peer) Stats() PeerStats {
	d := &p.down
	stats := d.totals
	stats.MediaBytes, stats.Sent = d.mediaBytes, d.sent
	stats.EstimateBps, stats.UplinkEstimateBps = int(d.estimator.Estimate()), int(p.up.estimator.Estimate())
	stats.CutBy, stats.UplinkCutBy = d.estimator.CutBy(), p.up.estimator.CutBy()
	stats.Tokens, stats.Refusals = d.bucket.Bytes(), d.repair.Refusals()
	stats.RTT, stats.QueueDelay, stats.PacerDelay = d.path.RTT(), d.estimator.Queue(), d.repair.Waited
	stats.Loss, stats.UplinkLoss = d.path.Down.Share(), p.up.link.Up.Share()
	stats.Down, stats.Up = d.path.Down.Total(), p.up.link.Up.Total()
	stats.PausedStreams = d.allocator.Count(allocate.Paused)
	stats.Short = d.allocator.Short() || stats.PausedStreams+d.allocator.Count(allocate.Low) > 0
	if stats.Short && d.estimator.EverLimited() {
		stats.LimitBps = stats.EstimateBps
	}
	stats.Silent, stats.SendsVideo = p.hearing.silent, p.up.sendsVideo()
	for _, s := range p.up.videos {
		if s.id == track.Screen {
			stats.ScreenEnd = s.packets.End()
		}
	}
	if link, known := p.Downlink(); known {
		stats.Downlink = &link
	}
	return stats
}
