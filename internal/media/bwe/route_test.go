package bwe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// slowDetour is a way down that grows in steps of 50 ms, and a way back that grows by so many times that.
type slowDetour struct {
	by      time.Duration
	wayBack int
	jitter  time.Duration
	loss    float64
	dips    time.Duration // how far it wanders between reports, if it is a queue that is mostly full
}

// play returns what the estimator makes of it so long after the first step.
func (c slowDetour) play(seed uint64, after time.Duration) (estimate unit.Rate, queue time.Duration) {
	random := rand.New(rand.NewPCG(seed, 0))
	e, start := limitedTo(3 * unit.Mbps)
	var arrived, dip time.Duration
	for now, reportAt, follows := start, start, true; now < start+5*time.Second+after; {
		longer := max(0, min(max(now-start-5*time.Second, 0)/4, c.by).Truncate(50*ms)-dip)
		arrived = max(arrived, now+longer+time.Duration(random.Float64()*float64(c.jitter)))
		received := follows && random.Float64() >= c.loss/2 || !follows && random.IntN(2) == 0 // in runs of two
		e.OnReported(&feedback.Send{At: now, Size: 300}, wire.Arrival{Received: received, At: arrived}, follows)
		if follows = received; now >= reportAt {
			rtt := 20*ms + longer + time.Duration(c.wayBack)*longer
			e.Update(now, Sender{RTT: rtt, LastRTT: rtt, LeastRTT: 20 * ms, Demand: 1500 * unit.Kbps, Loss: c.loss, Tested: true})
			reportAt += 62 * ms
			if longer > 0 {
				dip = max(0, dip+time.Duration((random.NormFloat64()-0.3)*float64(c.dips)))
			}
		}
		now += time.Duration(300 / min(e.Estimate(), 1500*unit.Kbps).BytesIn(time.Second) * float64(time.Second))
	}
	return e.Estimate(), e.Queue()
}

func TestARouteThatGrowsInOneDirectionIsNotTakenForAQueue(t *testing.T) {
	for _, c := range []slowDetour{
		{by: 600 * ms, wayBack: 1},
		{by: 600 * ms},
		{by: 900 * ms},
		{by: 600 * ms, jitter: 10 * ms},
		{by: 600 * ms, jitter: 40 * ms},
		{by: 600 * ms, jitter: 10 * ms, loss: 0.08},
	} {
		for seed := range uint64(10) {
			if estimate, queue := c.play(seed, 20*time.Second); estimate < 300*unit.Kbps || queue > congestedQueue {
				t.Errorf("%+v, seed %d: the estimate is %v, and the queue %v", c, seed, estimate, queue)
			}
		}
	}
}

func TestAQueueThatOthersHoldFullIsNotTakenForARoute(t *testing.T) {
	for seed := range uint64(10) {
		if _, queue := (slowDetour{by: 600 * ms, dips: 10 * ms}).play(seed, 20*time.Second); queue < unbearableQueue {
			t.Errorf("seed %d: the queue is %v", seed, queue)
		}
	}
}

func TestVideoGoesOnWithinThreeSecondsOfARoutesLastStep(t *testing.T) {
	const lastStep = 2400 * ms
	stopped := 3 * time.Second
	for ; stopped < time.Minute; stopped += time.Second {
		if estimate, _ := (slowDetour{by: 600 * ms}).play(0, lastStep+stopped); estimate >= 300*unit.Kbps {
			break
		}
	}
	knownbug.Over(t, "longer-route", "the wait for video", stopped, 3*time.Second, 9*time.Second)
}
