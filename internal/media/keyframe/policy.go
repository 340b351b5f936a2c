// Package keyframe knows a video's recent keyframes, and decides when its publisher is asked for another.
package keyframe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// keyframeGap is the least time between keyframes. Chromium ignores a request
	// that comes sooner.
	keyframeGap = 300 * ms
	// requestJitter is added, since it counts that time between their arrivals. One that it ignores costs a whole try.
	requestJitter = 20 * ms
	// A publisher is asked for so many keyframes in a row, and then one a second: each costs
	// every viewer five frames' worth of bits. The burst is all the tries that a resume has time for.
	keyframeBurst      = 7
	keyframesPerSecond = 1
	// Where pictures break faster than that, an empty allowance would leave a second between tries, and two failures would pass 3 s.
	// So its last keptForStanding are for a picture that has stood for standingAfter, or has lost its keyframe.
	keptForStanding = 3
	standingAfter   = 750 * ms
	// A viewer who keeps needing keyframes at others' cost pays double, and leaves keptForOthers.
	keptForOthers = 1
	// That is one keyframe in 2 s, so one failure would freeze the picture for over 3 s. A small reserve rescues a picture
	// that has stood for rescueAfter. Its last keptForUrgent are for one that has stood twice as long, or lost its keyframe.
	rescueBurst, keptForUrgent, rescuesPerSecond = 5, 3, 0.2
	rescueAfter                                  = 600 * ms
	// On a viewer's word alone, others pay for wordBurst keyframes in a row, and then for one in 6 s.
	// A decoder seldom fails unseen by the relay, and any keyframe cures all who asked.
	wordBurst, wordsPerSecond = 3, 1.0 / 6
	// All who only watch share so many keyframes in a row, and then one in 10 s. The last keptForJoins are for one who has just come.
	rationBurst, keptForJoins, rationPerSecond = 5, 3, 0.1
	// A costly one counts for more, since a screen's text then takes seconds to turn sharp again.
	costlyRations = 3
	// A recorder has a ration of its own, and so waits at most 3 s for a keyframe, or 6 s for a costly one.
	recorderBurst, recorderPerSecond, costlyForRecorder = 6, 1.0 / 3, 2
	// One who has the small picture meanwhile waits until the class has had no keyframe for so long.
	coveredWait = time.Minute

	// earlyRisk is the chance of a broken picture that is worth a keyframe. Every viewer
	// pays for it, so the threshold rises by as much again for each earlyViewers.
	earlyRisk    = 0.15
	earlyViewers = 3

	// On a lossy link a request is repeated, about one burst of loss apart. The
	// publisher takes requests within keyframeGap as one.
	requestEchoGap = 40 * ms

	// A video that sends nothing is a camera that is off, or a still picture that a request
	// would bring. The wait between requests doubles up to longestIdleGap, and they use up no limit.
	longestIdleGap = 5 * time.Second
)

// requestEchoes is how often a request is repeated on a link with this loss.
func requestEchoes(loss float64) int {
	const lossPerEcho, mostEchoes = 0.06, 3
	return min(int(loss/lossPerEcho), mostEchoes)
}

// TooFewTries reports whether a link loses packets, and has time for too few tries to be sure of a keyframe.
func TooFewTries(loss float64, rtt, maxAge time.Duration) bool {
	const enoughTries = 3
	return loss > meter.LeastLoss && enoughTries*rtt > maxAge
}

// Viewer tells those who need keyframes apart.
type Viewer uint32

// Certain is the Risk of a picture that is broken.
const Certain = 1

// Need is evidence that a picture cannot go on without a keyframe.
type Need struct {
	Risk float64
	// Viewer is zero for a need that is nobody's fault: a newcomer's, or that of all viewers.
	Viewer      Viewer
	Unconfirmed bool // there is only the viewer's word for it
	// Stood is how long the picture has been known to be broken. Again says that a keyframe for it has failed.
	Stood time.Duration
	Again bool
	// Shared says that another viewer lacks the picture too, so the keyframe is not for this one alone.
	Shared bool
	// Rationed says that the viewer only watches, and that others would pay. Costly says that they would pay much.
	Rationed, Costly bool
	// Covered says that such a viewer has the small encoding to show meanwhile.
	Covered bool
	// Recorder says that such a viewer is one.
	Recorder bool
}

// canWait reports a viewer's picture that has only just broken, or has yet to.
func (n Need) canWait() bool {
	return n.Viewer != 0 && !n.Unconfirmed && !n.Again && n.Stood <= standingAfter
}

// Answer is what became of a Need.
type Answer uint8

// The answers.
const (
	Needless Answer = iota // the risk is small, or a keyframe is wanted already
	Granted
	Refused // the viewer has had its share of the allowance
)

// Policy alone decides when the publisher of a video is asked for a keyframe. It asks until one comes.
type Policy struct {
	wanted    bool
	prepaid   bool // the next request is, from the ration
	nextAt    time.Duration
	arrivedAt time.Duration
	askedAt   time.Duration
	echoes    int
	idleGap   time.Duration // added to the wait, since the video has sent nothing
	allowance meter.Allowance
	reserve   meter.Allowance // for rescues
	words     meter.Allowance // of needs that are Unconfirmed
	ration    meter.Allowance // of those that are Rationed
	recorded  meter.Allowance // of a Recorder's

	lastGranted, newest Viewer
}

// NewViewer returns one that has needed nothing.
func (p *Policy) NewViewer() Viewer {
	p.newest++
	return p.newest
}

// Weigh decides on a need, for a video that so many viewers get.
func (p *Policy) Weigh(now time.Duration, need Need, viewers int) Answer {
	if p.wanted || need.Risk < min(Certain, earlyRisk*(1+float64(viewers-1)/earlyViewers)) {
		return Needless
	}
	if need.Rationed {
		return p.weighRationed(now, need)
	}
	if need.canWait() && p.left(now) < keptForStanding {
		return Refused
	}
	if need.Unconfirmed && need.Viewer != 0 && viewers > 1 {
		if p.words.Refill(now, wordsPerSecond, wordBurst); p.words.Left() < 1 {
			return Refused
		}
		p.words.Charge(1)
	}
	if need.Viewer != 0 && (need.Viewer == p.lastGranted && viewers > 1 && !need.Shared || need.Unconfirmed) {
		switch {
		case p.left(now) > keptForOthers+1:
			p.allowance.Charge(1)
		case p.rescue(now, need):
			p.allowance.Charge(-1) // for the request, which the reserve has paid
		default:
			return Refused
		}
	}
	p.wanted, p.nextAt, p.lastGranted = true, max(p.nextAt, now), cmp.Or(need.Viewer, p.lastGranted)
	return Granted
}

// weighRationed grants nothing on a guess, and leaves the others' allowance as it was.
func (p *Policy) weighRationed(now time.Duration, need Need) Answer {
	if need.Risk < Certain {
		return Needless
	}
	pay := p.payRation
	if need.Recorder {
		pay = p.payForRecorder
	}
	if !pay(now, need) {
		return Refused
	}
	p.wanted, p.prepaid, p.nextAt = true, true, max(p.nextAt, now)
	return Granted
}

func (p *Policy) payRation(now time.Duration, need Need) bool {
	if need.Covered && need.Viewer != 0 && now-p.arrivedAt < coveredWait {
		return false
	}
	if p.ration.Refill(now, rationPerSecond, rationBurst); p.ration.Left() < 1 || need.Viewer != 0 && p.ration.Left() < keptForJoins+1 {
		return false
	}
	if need.Costly && need.Viewer != 0 {
		p.ration.Charge(costlyRations)
	} else {
		p.ration.Charge(1)
	}
	return true
}

func (p *Policy) payForRecorder(now time.Duration, need Need) bool {
	price := 1.0
	if need.Costly && need.Viewer != 0 {
		price = costlyForRecorder
	}
	return p.recorded.Take(now, price, recorderPerSecond, recorderBurst)
}

// rescue pays from the reserve, if the picture has stood long enough for what is left of it.
func (p *Policy) rescue(now time.Duration, need Need) bool {
	p.reserve.Refill(now, rescuesPerSecond, rescueBurst)
	left, urgent := p.reserve.Left(), need.Again || need.Stood > 2*rescueAfter
	if left < 1 || !urgent && (need.Stood <= rescueAfter || left < keptForUrgent+1) {
		return false
	}
	p.reserve.Charge(1)
	return true
}

// left is the allowance now. A request may overdraw it.
func (p *Policy) left(now time.Duration) float64 {
	p.allowance.Refill(now, keyframesPerSecond, keyframeBurst-1)
	return p.allowance.Left()
}

// Cancel stops asking.
func (p *Policy) Cancel() { p.wanted, p.prepaid, p.echoes = false, false, 0 }

// Arrived takes the first packet of a keyframe.
func (p *Policy) Arrived(now time.Duration) {
	p.Cancel()
	p.arrivedAt = now
	p.nextAt = max(p.askedAt+keyframeGap+requestJitter, now+keyframeGap/2)
}

// Wake takes a video's first packet after a silence.
func (p *Policy) Wake(now time.Duration) {
	p.idleGap, p.nextAt = 0, min(p.nextAt, max(now, p.askedAt+keyframeGap+requestEchoGap))
}

// Unanswered reports whether the next request would repeat one of the last so much time.
func (p *Policy) Unanswered(now, within time.Duration) bool {
	return p.wanted && p.echoes == 0 && p.askedAt > p.arrivedAt && now-p.askedAt < within
}

// DueAt is when to call Due.
func (p *Policy) DueAt() time.Duration {
	if !p.wanted {
		return unit.Never
	}
	return p.nextAt
}

// Due reports whether to send a request now, and whether it is a new one and no echo.
// loss is that of the way to the publisher, and sending says that the video is.
func (p *Policy) Due(now time.Duration, loss float64, sending bool) (due, fresh bool) {
	if now < p.DueAt() {
		return false, false
	}
	switch fresh = p.echoes == 0; {
	case !fresh:
		p.echoes--
	case !sending:
		p.idleGap = min(2*p.idleGap+requestEchoGap, longestIdleGap)
	case p.prepaid:
		p.prepaid = false
	case p.left(now) > 0:
		p.allowance.Charge(1)
	default:
		p.nextAt = now + requestEchoGap
		return false, false
	}
	if fresh {
		p.askedAt, p.echoes = now, requestEchoes(loss)
	}
	p.nextAt = p.askedAt + keyframeGap + max(requestEchoGap, p.idleGap)
	if p.echoes > 0 {
		p.nextAt = now + requestEchoGap
	}
	return true, fresh
}
