package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/pacer"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// tutorLead is how much sooner than others' a tutor's video leaves a queue.
	tutorLead = 100 * ms
	// recorderMayStall is how long video goes on to a silent recorder as if it answered. After that another takes its place.
	recorderMayStall = time.Second
	// heldUntil is how long before its deadline a packet that an outage holds is sent after all.
	heldUntil = 75 * ms
)

// downlink is the send loop of one subscriber, and joins the parts that it goes by.
type downlink struct {
	dueAt            time.Duration // nothing can be sent sooner
	restsUntil       time.Duration // new packets wait until then; repairs do not
	rested           bool          // some have
	tagSaving        uint8         // by how much its tags are shorter than GCM's
	sentAt           time.Duration // the last packet of any kind
	peer             *Peer
	core             *Core
	subscriptions    []*subscription  // those in the send loop
	fewSubscriptions [6]*subscription // their memory, in a small room

	orders     orders
	pacer      pacer.Pacer
	gather     gathering
	rush       bwe.Rush
	bucket     budget.Bucket
	repair     repair.Link
	backlog    time.Duration // longestWait, as of the last upkeep
	mediaBytes uint64        // of all first sends
	sent       counter.Sent
	path       feedback.Path

	// The rest is policy, which only reports and upkeep read.
	estimator bwe.Estimator
	allocator allocate.Allocator

	peakDemand unit.Rate     // of the streams that are not paused, with room to send their keyframes in time
	overdue    time.Duration // the backlog, less what a screen may wait
	opening    bool          // a picture has yet to appear
	claims     []*claim
	totals     PeerStats // but for MediaBytes and Sent
}

func (d *downlink) init(p *Peer) {
	d.peer, d.core, d.subscriptions = p, p.room.core, d.fewSubscriptions[:0]
	d.bucket.Configure(p.room.budget)
	d.path, d.estimator = feedback.NewPath(), bwe.NewEstimator(d.core.random, &d.core.DownEstimates)
	d.path.FirstNumber = p.config.Numbering.transport
	if p.config.Records {
		d.path.ExcuseSilence(recorderMayStall)
	}
	d.repair = repair.NewLink(&p.room.budget, &d.bucket, &d.path, &d.core.Counters)
}

// tick sends what the pacer allows, in the order of need. New audio never waits. It goes last, where a short
// packet can end a run of equal ones for the kernel, except on a lossy link, where its copies have no time to queue behind video.
func (d *downlink) tick(now time.Duration) {
	if now < d.dueAt {
		return
	}
	d.dueAt = unit.Never
	d.watchSilence(now)
	pace := d.ordersAt(now).pace
	d.pacer.Refill(now, pace, d.burst(now))
	d.rush.SetPace(now, pace)
	d.beginGathering()

	if d.path.Down.Share() >= gatherLoss {
		d.sendAudio(now)
	}
	d.sendVideo(now)
	d.sendProbe(now)
	d.sendAudio(now)
	d.watchRepairs()
	d.rest(now)
}

func (d *downlink) sendAudio(now time.Duration) {
	for _, sub := range d.subscriptions {
		for !sub.caughtUp() && !sub.stream.video && sub.next(now) != nil {
			d.sendFirst(now, sub, sub.repair.Next())
		}
	}
}

func (d *downlink) watchRepairs() {
	for _, sub := range d.subscriptions {
		sub.watchRepairs()
	}
}

// watchSilence stops video while the link is dark, and starts it again from keyframes.
func (d *downlink) watchSilence(now time.Duration) {
	wasDark, wasGentle, reported := d.path.Dark(), d.path.Gentle(), d.path.Reports()
	if d.path.WatchSilence(d.core.listenedUntil(now), !d.repair.Congested && d.backlog < TickInterval) {
		d.core.count(counter.Outages)
	}
	if d.path.Gentle() != wasGentle || d.path.Reports() != reported {
		d.reconsider()
	}
	if d.path.Dark() == wasDark {
		return
	}
	for _, sub := range d.subscriptions {
		switch {
		case !sub.stream.video:
		case wasDark:
			sub.watchPicture(now)
		default:
			sub.stop(now)
		}
	}
}

// sendVideo sends repairs and new video, by rank.
func (d *downlink) sendVideo(now time.Duration) {
	repairs := d.dueRepairs(now)
	for sub, born := d.oldestVideo(now); sub != nil; sub, born = d.videoAfter(now, sub) {
		if len(repairs) > 0 {
			repairs = d.sendRepairs(now, repairs, sub.turn(now, born))
		}
		held := d.path.Outage() && now < d.repair.PlayDeadline(born)-heldUntil
		if held || !d.pacer.Open() {
			d.dueAt = now
			break
		}
		d.endRun(now, sub)
		d.repair.Waited = now - born
		d.sendFirst(now, sub, sub.repair.Next())
	}
	d.sendRepairs(now, repairs, unit.Never)
}

// videoAfter stays with a stream unless there is a backlog, which keeps its run whole.
func (d *downlink) videoAfter(now time.Duration, last *subscription) (*subscription, time.Duration) {
	if d.repair.Waited <= maxGather+TickInterval && !last.stream.small && !last.caughtUp() {
		if p := last.nextGathered(now); p != nil {
			return last, p.Born()
		}
	}
	return d.oldestVideo(now)
}

func (d *downlink) oldestVideo(now time.Duration) (oldest *subscription, born time.Duration) {
	if d.path.Dark() {
		return nil, 0
	}
	best := unit.Never
	for _, sub := range d.subscriptions {
		if sub.caughtUp() || !sub.stream.video {
			continue
		}
		p := sub.nextGathered(now)
		if p == nil {
			continue
		}
		rank := sub.turn(now, p.Born())
		if d.repair.Short && sub.stream.source.Tutor() {
			rank -= tutorLead
		}
		if rank < best {
			best, oldest, born = rank, sub, p.Born()
		}
	}
	return oldest, born
}

// dueRepairs returns the repairs that are due, by rank, in scratch space.
func (d *downlink) dueRepairs(now time.Duration) []repair.Due {
	repairs := d.core.repairs[:0]
	for i, sub := range d.subscriptions {
		if now >= sub.repair.DueAt() {
			repairs = sub.repair.AppendDue(now, i, repairs)
		}
	}
	if len(repairs) > 1 {
		repair.Sort(repairs)
	}
	return repairs
}

// sendRepairs sends from the head of repairs up to the given rank, and returns the rest.
func (d *downlink) sendRepairs(now time.Duration, repairs []repair.Due, upTo time.Duration) []repair.Due {
	for ; len(repairs) > 0 && repairs[0].Rank <= upTo && d.pacer.Open(); repairs = repairs[1:] {
		sub, seq := d.subscriptions[repairs[0].Track], repairs[0].Seq
		if sub.awaitsWindow() {
			continue
		}
		switch need, reserve := sub.repair.Need(seq); need {
		case repair.Unsent:
			d.sendFirst(now, sub, seq)
		case repair.Lost:
			d.resend(now, sub, seq, reserve, counter.ResentLost)
		case repair.Insurance:
			if !sub.forgoesInsurance() {
				d.resend(now, sub, seq, reserve, counter.ResentBlind)
			}
		case repair.None:
		}
	}
	return repairs
}

// sendProbe fills what the pacer has left with padding.
func (d *downlink) sendProbe(now time.Duration) {
	if !d.orders.probing {
		return
	}
	d.dueAt = now
	for _, sub := range d.subscriptions {
		for sub.stream.video && d.pacer.HasSpare() {
			d.sendPadding(now, sub)
		}
	}
}
