package repair

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Insurance is the copies that are sent without word that the last was lost. On a
// bad link, a packet needs more tries than there are round trips before its
// deadline. journal/repair-policy.md has the measurements behind these values.
const (
	// blindSpacing is the time between such copies. Any much closer than a burst of
	// loss share one fate, so only the last may come as soon as lastSpacing.
	blindSpacing = 52 * ms
	lastSpacing  = 17 * ms
	// lastCall is how long before its deadline a packet's last copy is due, so that
	// the pacer can still fit it in.
	lastCall = 10 * ms
	// audioDeadline is the age past which audio misses its turn in a jitter buffer.
	audioDeadline = 165 * ms

	// The risks of losing a packet for good that are accepted while tokens are
	// plentiful. A video packet takes half a second of picture with it.
	acceptedVideoRisk = 0.0013
	acceptedAudioRisk = 0.14
	// A small encoding or a screen accepts smallRisk times that. Its copies are few, and nothing covers its stalls.
	smallRisk = 0.1
	// On a link that loses over farLoss, and has time for fewer than farTries, each of its packets is insured from the start.
	farLoss, farTries = 0.1, 3
	// A better link needs few copies and has room for them, so they are cheaper: down to
	// cheapInsurance times the price.
	cheapInsurance = 0.25
	// plentiful is the media whose repair a bucket must hold for that. As it empties,
	// the accepted risk rises up to scarcity times.
	plentiful = 1000 * ms
	scarcity  = 150
	// blindReserve is the media whose repair insurance never touches.
	blindReserve = 150 * ms

	// burstiness is how much likelier a copy is to be lost than the average packet:
	// it is sent when the link has just been bad.
	burstiness = 1.27
	// unnacked is how much less likely a packet is to be missing when its report was
	// lost, because a NACK would have come by now.
	unnacked = 0.008
	// When feedback is overdue, the packets are missing with silentGain times the
	// link's loss, up to mostSilent. Each further copy sent into the silence leaves silentRepeat of that.
	silentRepeat = 0.12
	silentGain   = 4
	mostSilent   = 0.4
	// A try takes a round trip, within these bounds: word of a lost resend waits for a
	// report, and insurance does not wait for a long round trip.
	shortestTry = 80 * ms
	longestTry  = 140 * ms
)

// odds are what a link's insurance goes by, worked out at each upkeep.
type odds struct {
	copyLoss float64 // the chance that a copy is lost
	suspect  float64 // that a suspected copy is
	silent   float64 // that one is whose report is overdue

	acceptedVideo, acceptedAudio float64
	reserve                      int // tokens
	fewTries                     bool
	// fading is the time, in nanoseconds, in which further tries cut a risk by e.
	fading float64
}

func (l *Link) weighOdds(mediaBytes uint64) {
	loss := meter.Plausible(l.path.Down.Expected())
	// A new bucket is low only because it started empty, and the first keyframe is worth the most.
	plenty := min(max(l.Demand, l.PageDemand).BytesIn(plentiful), float64(l.bucket.Depth()), l.budget.Ratio*float64(mediaBytes)/2)
	price := math.Pow(scarcity, 1-min(1, float64(max(0, l.bucket.Bytes())+1)/(plenty+1)))
	price *= min(1, max(loss*loss/(meter.WorstChance*meter.WorstChance), cheapInsurance))
	trust := l.path.Trust()
	l.odds = odds{
		copyLoss:      loss * burstiness,
		suspect:       trust * trust * min(1, l.path.Down.Share()/meter.Lossy),
		silent:        trust * min(loss*silentGain, mostSilent),
		reserve:       int(min(l.Demand.BytesIn(blindReserve), plenty/2)),
		fewTries:      l.hasFewTries(),
		acceptedVideo: acceptedVideoRisk * price,
		acceptedAudio: acceptedAudioRisk * math.Sqrt(price),
		fading:        float64(min(max(l.path.RTT(), shortestTry), longestTry)) / -math.Log(loss),
	}
}

// Far reports a round trip that leaves time for few tries.
func (l *Link) Far() bool { return farTries*l.path.RTT() > l.budget.MaxAge }

// hasFewTries reports a far link that is lossy or may overflow, or one whose stalls use up the time for repair.
func (l *Link) hasFewTries() bool {
	loss := l.path.Down.Share()
	return l.Far() && (loss > farLoss && !l.Short || l.Contested) || l.path.Windowed && Bursty(loss)
}

// risk is the chance that the subscriber lacks a packet, on the word so far.
// silent says that feedback on it is overdue.
func (t *Track) risk(record *delivery, silent bool) float64 {
	o, risk := &t.link.odds, 1.0
	for range record.unknown.count() {
		risk *= o.copyLoss
	}
	if record.unknown != 0 && t.link.trustsNACKs(record) {
		risk *= unnacked
	}
	if record.flying&record.suspected != 0 {
		risk *= o.suspect
	}
	for i := range (record.flying &^ record.suspected).count() {
		switch {
		case !silent:
			risk *= o.copyLoss
		case i == 0:
			risk *= o.silent
		default:
			risk *= silentRepeat
		}
	}
	return risk
}

// accepted is the risk of losing a packet for good that is worth no copy.
func (t *Track) accepted() float64 {
	accepted := t.link.odds.acceptedVideo
	if !t.stream.Video {
		accepted = t.link.odds.acceptedAudio
	}
	if t.stream.Small || t.stream.Screen {
		accepted *= smallRisk
	}
	return accepted
}

// quietUntil is the time before which a packet needs no insurance, whatever its age, or zero.
func (t *Track) quietUntil(sentAt time.Duration, untroubled bool) time.Duration {
	l, video := t.link, t.stream.Video
	bridges := (l.Fallen || l.Contested) && t.stream.Small // It is all that the viewer has while the large one overflows.
	if !t.reported() || l.path.Ordered || l.Thrifty || l.path.Dark() || l.Short && l.Congested && !bridges {
		return unit.Never
	}
	// Nothing speaks against a packet that was sent once, on time. Insuring it would
	// double the stream, which only audio and a small encoding are small enough for.
	if untroubled && (video || l.odds.copyLoss <= t.accepted()) && (!t.stream.Small || !l.odds.fewTries) {
		return sentAt + l.path.Patience()
	}
	return 0
}

// insure says when to send a packet again if no word of it comes, or to look at it
// again, and its risk then. Waiting for word is cheapest, so a copy is due only
// when the time left could no longer bring the risk down to what is accepted.
func (t *Track) insure(now time.Duration, seq int64, record *delivery) (due time.Duration, risk float64) {
	if until := t.quietUntil(record.sentAt, record.untroubled()); now < until {
		return until, 0
	}
	l, video, born := t.link, t.stream.Video, t.born(seq)
	deadline, accepted := l.insuredUntil(born), t.accepted()
	if !video {
		deadline = min(deadline, born+audioDeadline)
	}
	overdueAt := record.sentAt + l.path.Patience()
	dueFor := func(risk float64, earliest time.Duration) time.Duration {
		if risk <= accepted || max(earliest, now) > deadline {
			return unit.Never
		}
		return max(earliest, deadline-lastCall-time.Duration(l.odds.fading*math.Log(risk/accepted)))
	}
	spaced := max(record.sentAt+lastSpacing, min(record.sentAt+blindSpacing, deadline-lastCall))
	risk = t.risk(record, false)
	due = dueFor(risk, spaced)
	// A repeat of audio has no number of its own, so no report on it can be overdue.
	if record.flying == 0 || !video && record.last != FirstCopy {
		return due, risk
	}
	if record.flying.count() > 1 && l.path.Overdue() > 0 {
		overdueAt = spaced
	}
	silentRisk := t.risk(record, true)
	if silentDue := dueFor(silentRisk, overdueAt); silentDue <= max(due, now) {
		return silentDue, silentRisk
	}
	return due, risk
}
