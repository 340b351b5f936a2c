package bwe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// limitedTo returns an Estimator that met this limit at start.
func limitedTo(rate unit.Rate) (e *Estimator, start time.Duration) {
	e, start = new(NewEstimator(rand.New(rand.NewPCG(1, 2)), new(Changes))), time.Minute
	e.limit(start, rate, byQueue)
	e.updatedAt = start
	return e, start
}

// queueAt has packets wait so long, and arrive at a rate.
func (e *Estimator) queueAt(queue time.Duration, rate unit.Rate) {
	e.delay.queue, e.delay.busy = queue, stretch{bytes: int(rate.BytesIn(100 * ms)), sending: 50 * ms, arriving: 100 * ms}
}

func TestAQueueThatStaysIsCutBelowTheDeliveredRateOnceALowerPaceWouldHaveShown(t *testing.T) {
	e, start := limitedTo(3 * unit.Mbps)
	after := func(d time.Duration) unit.Rate {
		e.queueAt(90*ms, 2*unit.Mbps)
		e.Update(start+d, Sender{RTT: 40 * ms, Demand: 2 * unit.Mbps})
		return e.Estimate()
	}
	if first, soon, late := after(0), after(300*ms), after(600*ms); first > 2*unit.Mbps || soon != first || late > first*0.9 {
		t.Errorf("the estimate went to %v, %v and %v", first, soon, late)
	}
}

func TestTheBurstsOfSlowedMediaDoNotRaiseItsShareOfAQueue(t *testing.T) {
	for slowed, wantRaised := range map[bool]bool{false: true, true: false} {
		e, start := limitedTo(unit.Mbps)
		e.queueAt(50*ms, 2*unit.Mbps)
		e.Update(start+60*ms, Sender{Demand: 800 * unit.Kbps, Slowed: slowed})
		if raised := e.Estimate() > unit.Mbps; raised != wantRaised {
			t.Errorf("slowed is %v, and the estimate %v", slowed, e.Estimate())
		}
	}
}

func TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown(t *testing.T) {
	grown := func(sender Sender) unit.Rate {
		e, start := limitedTo(unit.Mbps)
		sender.Demand, sender.Tested = 1500*unit.Kbps, true
		e.Update(start+200*ms, sender)
		return e.Estimate() - unit.Mbps
	}
	fast, waiting, backlogged := grown(Sender{}), grown(Sender{Slowed: true}), grown(Sender{Slowed: true, Backlogged: true})
	if waiting > fast/3 || backlogged != fast {
		t.Errorf("it grew by %v; when slowed by %v; and with a backlog too by %v", fast, waiting, backlogged)
	}
}

func TestAProbeThatFailsLeavesOnlyAShortQueue(t *testing.T) {
	const link = 250 * unit.Kbps
	e, start := limitedTo(link)
	e.ProbeFor(start, 2*unit.Mbps)
	excess := 0.0
	for now := start; e.Probing(now); now += ms {
		excess += (e.ProbePace() - link).BytesIn(ms)
	}
	if excess == 0 || excess > link.BytesIn(70*ms) {
		t.Errorf("it queues %v bytes", excess)
	}
}

func TestAnEstimateWithRoomForRepairStaysNearALimitThatItMet(t *testing.T) {
	const limit = 2 * unit.Mbps
	e, start := limitedTo(limit)
	for now := start; now < start+10*time.Second; now += 62 * ms {
		e.Update(now, Sender{Demand: unit.Mbps, Tested: true})
	}
	if e.Estimate() <= limit || e.Estimate() > limit*1.06 {
		t.Errorf("it grew to %v", e.Estimate())
	}
}

func TestARadiosBurstDoesNotLowerTheRateOfALinkThatOverflows(t *testing.T) {
	var m overflowMeter
	for _, gap := range []time.Duration{16 * ms, 16 * ms, 96 * ms, 16 * ms} {
		m.add(1200, gap, true, false)
	}
	if rate := m.rate(); rate < 590*unit.Kbps || rate > 610*unit.Kbps {
		t.Errorf("it carries %v", rate)
	}
}

func TestOnlyALinkThatHasHeldProbesBackIsBelievedToHaveReturned(t *testing.T) {
	const low = 600 * unit.Kbps
	for own, want := range map[bool]unit.Rate{true: 2 * low, false: low} {
		e, now := limitedTo(low)
		e.fall = fall{from: 3 * unit.Mbps, at: now}
		e.prober.target = 2 * low
		for range ownProbes {
			if own {
				e.concludeReturn(low, false)
			} else {
				e.concludeReturn(2*low, true)
			}
		}
		if e.concludeReturn(2*low, true); e.Estimate() != want || e.ProbeForReturn(now) != own {
			t.Errorf("the link is its own: %v, and the estimate %v", own, e.Estimate())
		}
	}
}

func TestALinkThatOverflowsIsTakenToHaveFallen(t *testing.T) {
	e, now := limitedTo(3 * unit.Mbps)
	// play sends a packet every 4 ms. The link passes one in so many, behind a full queue if it drops any.
	play := func(span time.Duration, oneIn int, demand unit.Rate) {
		var queue time.Duration
		if oneIn > 1 {
			queue = 100 * ms
		}
		for n, end := 0, now+span; now < end; n, now = n+1, now+4*ms {
			arrival := wire.Arrival{Received: n%oneIn == 0, At: now + queue}
			e.OnReported(&feedback.Send{At: now, Size: 1200}, arrival, (n+oneIn-1)%oneIn == 0)
			if n%15 == 0 {
				e.Update(now, Sender{RTT: 50*ms + queue, LeastRTT: 50 * ms, Demand: demand})
			}
		}
	}
	play(5*time.Second, 1, 1800*unit.Kbps)
	if play(200*ms, 4, 1800*unit.Kbps); e.Estimate() > 650*unit.Kbps || !e.Fallen(now) {
		t.Errorf("the link carries 600 kbit/s, and the estimate is %v", e.Estimate())
	}
}

func TestAFewSmallFramesThatBarelyQueueDoNotPassForASlowLink(t *testing.T) {
	thin := stretch{bytes: 2000, sending: 54 * ms, arriving: 60 * ms}
	if carried, ok := thin.carries(unit.Mbps); !ok || carried < 850*unit.Kbps {
		t.Errorf("it carries %v", carried)
	}
}

func TestThePaceLeavesRoomToDrainAQueue(t *testing.T) {
	e, start := limitedTo(3 * unit.Mbps)
	e.queueAt(45*ms, 2*unit.Mbps)
	e.Update(start, Sender{Demand: 2 * unit.Mbps})
	if spare := (e.Estimate() - e.Pace()).BytesIn(500 * ms); spare < e.Estimate().BytesIn(45*ms) {
		t.Errorf("the pace is %v of %v", e.Pace(), e.Estimate())
	}
}

func TestAShortQueueCutsOnlyInProportionAndALongOneToTheDeliveredRate(t *testing.T) {
	for queue, want := range map[time.Duration]unit.Rate{30 * ms: 2400 * unit.Kbps, 200 * ms: unit.Mbps} {
		e, start := limitedTo(3 * unit.Mbps)
		e.queueAt(queue, unit.Mbps)
		if e.Update(start, Sender{Demand: unit.Mbps}); e.Estimate() < want*0.99 || e.Estimate() > want*1.01 {
			t.Errorf("a queue of %v cut it to %v", queue, e.Estimate())
		}
	}
}

func TestAFirstGuessThatThinMediaNeverTestedDoesNotSoftenACut(t *testing.T) {
	e := NewEstimator(nil, new(Changes))
	e.Expect(time.Minute, 2*unit.Mbps)
	e.queueAt(30*ms, 700*unit.Kbps)
	if e.Update(time.Minute, Sender{Demand: 400 * unit.Kbps}); e.Estimate() > 710*unit.Kbps {
		t.Errorf("it was cut to %v", e.Estimate())
	}
}

func TestOnlyALimitThatWasMetIsProven(t *testing.T) {
	e := NewEstimator(nil, new(Changes))
	if e.Expect(time.Minute, unit.Mbps); e.Proven(time.Minute, 0) != 0 {
		t.Errorf("a first guess proves %v", e.Proven(time.Minute, 0))
	}
	e.limit(time.Minute, unit.Mbps, byQueue)
	e.estimate = 3 * unit.Mbps
	if soon, late := e.Proven(70*time.Second, 0), e.Proven(10*time.Minute, 0); soon > 1.2*unit.Mbps || late != e.estimate {
		t.Errorf("%v is proven after 10 s, and %v after minutes", soon, late)
	}
}

// standFor has a queue stand for so long, whatever the pace.
func standFor(d time.Duration, link unit.Rate, sender Sender) *Estimator {
	e, start := limitedTo(3 * unit.Mbps)
	for at := time.Duration(0); at < d; at += 62 * ms {
		sender.Demand = e.Estimate()
		e.queueAt(130*ms, e.Estimate())
		e.rival.pairs.stretch = stretch{bytes: int(link.BytesIn(20 * ms)), arriving: 20 * ms}
		e.Update(start+at, sender)
	}
	return e
}

func TestAQueueLeavesThinVideoAtOnceOnALinkThatPairsShowToBeWide(t *testing.T) {
	for link, want := range map[unit.Rate]bool{500 * unit.Kbps: false, 3 * unit.Mbps: true} {
		e := standFor(3*time.Second, link, Sender{Loss: 0.1})
		if held := e.Estimate() >= 350*unit.Kbps && e.Steadfast(); held != want {
			t.Errorf("on a link of %v, the estimate is %v", link, e.Estimate())
		}
	}
}

func TestAPausedVideoGetsItsShareBesideARivalInFull(t *testing.T) {
	paused, moving := standFor(6*time.Second, 0, Sender{Paused: true}), standFor(6*time.Second, 0, Sender{})
	if !moving.HasRival() || moving.Estimate() > 0.7*paused.Estimate() || moving.Pace() < 1.5*moving.Estimate() {
		t.Errorf("one that moves gets %v at a pace of %v, and a paused one %v", moving.Estimate(), moving.Pace(), paused.Estimate())
	}
}
