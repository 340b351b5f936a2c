package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/repair"
)

// backloggedAfter is a wait in the pacer that a frame or a keyframe does not explain.
const backloggedAfter = 100 * ms

// onFeedback takes a transport-wide report.
func (d *downlink) onFeedback(now time.Duration, report wire.RTCP) {
	d.reconsider()
	d.path.Overflows = d.pageOverflows()
	switch d.path.Read(now, report, d.core.arrivals[:], &d.estimator) {
	case feedback.Invalid:
		d.core.count(counter.DroppedFeedback)
	case feedback.News:
		d.path.SuspectTail(now, d.estimator.Queue())
		d.afterNews(now)
	case feedback.NoNews:
	}
	d.watchRepairs()
}

func (d *downlink) afterNews(now time.Duration) {
	lastRTT, leastRTT := d.path.RoundTrips()
	d.estimator.Update(now, bwe.Sender{
		LastRTT: lastRTT, LeastRTT: leastRTT,
		RTT: d.path.RTT(), Demand: d.peakDemand, Loss: d.path.Down.Share(),
		Tested: d.pacer.TakeLimited(), Windowed: d.path.Windowed, Overtakes: d.path.OftenOvertakes(),
		Slowed: d.allocator.Short(), Paused: d.allocator.Count(allocate.Paused) > 0, Backlogged: d.backlog > backloggedAfter,
	})
	if d.estimator.Congested() && !d.repair.Congested {
		d.core.count(counter.Congestions)
		d.allocator.OnCongestion(now)
	}
	if d.estimator.Fallen(now) && !d.repair.Fallen {
		d.onFall(now)
	}
	d.repair.Congested, d.repair.Fallen = d.estimator.Congested(), d.estimator.Fallen(now)
	if !d.peer.up.sendsVideo() { // A publisher's own resends make a queue all the time, and its uplink is measured and steered.
		d.path.WatchCrowding(now, d.estimator.LastWait())
	}
	if d.estimator.ConcludeProbe(now, &d.path) {
		d.raiseOrProbe(now, true)
	}
	for _, sub := range d.subscriptions {
		if sub.flowing && d.numbers(sub) && sub.index.lostAfterReport() {
			d.peer.desync()
		}
	}
	if d.path.Outage() {
		d.dueAt = 0
	}
}

func (sub *subscription) OnArrived(s *feedback.Send) {
	seq := sub.repair.Extend(s.Seq)
	if s.Kind != feedback.Resend {
		sub.index.onConfirmed(seq)
	}
	sub.repair.OnArrived(seq)
}

func (sub *subscription) OnLost(now time.Duration, s *feedback.Send) {
	sub.repair.OnLost(now, sub.repair.Extend(s.Seq), repair.Copies(s.Copy))
}

func (sub *subscription) OnReportLost(now time.Duration, s *feedback.Send) {
	if sub.index.lastConfirmed <= max(0, sub.stream.resumesAt-1) && s.Kind != feedback.Resend {
		sub.OnLost(now, s) // No NACK can name a packet before the first to arrive.
		return
	}
	sub.repair.OnReportLost(now, sub.repair.Extend(s.Seq), repair.Copies(s.Copy))
}

func (sub *subscription) OnSuspected(now time.Duration, s *feedback.Send) bool {
	return sub.repair.OnSuspected(now, sub.repair.Extend(s.Seq), repair.Copies(s.Copy))
}

func (d *downlink) onNACK(now time.Duration, nack wire.RTCP) {
	sub := d.subscriptionTo(nack.MediaSSRC())
	if sub == nil {
		for range nack.NACKed {
			d.core.count(counter.RefusedUnsent)
		}
		d.core.count(counter.DroppedUnknownStream)
		return
	}
	sub.index.onNamed()
	newest := sub.stream.packets.End() - 1
	for seq := range nack.NACKed {
		if reason, refused := sub.repair.OnNACK(now, wire.Extend(newest, seq)); refused {
			d.core.count(reason)
		}
	}
	d.watchRepairs()
}

// onReceptions takes a sender or receiver report, which shows the streams that the subscriber can decrypt.
func (d *downlink) onReceptions(now time.Duration, report wire.RTCP) {
	for block := range report.Receptions {
		// pion writes a block of zeros for a stream of which it has had nothing.
		if sub := d.subscriptionTo(block.SSRC); sub != nil && block.HighestSeq != 0 {
			sub.index.onNamed()
		}
	}
	for _, sub := range d.subscriptions {
		if sub.role == chosen && sub.index.lostAfterReceiverReport(now, d.numbers(sub)) {
			d.peer.desync()
		}
	}
}

func (d *downlink) onKeyframeRequest(now time.Duration, ssrc uint32) {
	sub := d.subscriptionTo(ssrc)
	if sub == nil || !sub.listed || !sub.stream.video {
		d.core.count(counter.DroppedUnknownStream)
		return
	}
	sub.onKeyframeRequest(now)
}

func (d *downlink) subscriptionTo(ssrc uint32) *subscription {
	for _, sub := range d.subscriptions { // These are in the cache.
		if sub.stream.ssrc == ssrc {
			return sub
		}
	}
	for _, c := range d.claims {
		for _, sub := range c.subscriptions {
			if sub.stream.ssrc == ssrc {
				return sub
			}
		}
	}
	return nil
}
