package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/feedback"
)

func TestHeavyLossFromTheStartBeginsATrialSoonOnlyIfTheRoundTripCanHideAQueue(t *testing.T) {
	for rtt, soon := range map[time.Duration]bool{80 * ms: false, 300 * ms: true} {
		var c crowd
		if c.noteTrouble(troubleFor, 0, rtt, rtt, true, false); (c.trouble == troubleFor) != soon {
			t.Errorf("at a round trip of %v, the trouble is %v", rtt, c.trouble)
		}
	}
}

func TestATrialWaitsForADeepQueueToDrain(t *testing.T) {
	for rtt, want := range map[time.Duration]time.Duration{250 * ms: 3 * time.Second, 500 * ms: 15 * time.Second} {
		c, now := crowd{beganAt: time.Minute, trialUntil: time.Minute + trialFor}, time.Minute
		for ; c.onTrial(); now += 50 * ms {
			c.observe(now, 50*ms, 100*ms, Sender{RTT: rtt}, true)
		}
		if lasted := now - time.Minute; lasted.Round(time.Second) != want {
			t.Errorf("at a round trip of %v, the trial lasted %v", rtt, lasted)
		}
	}
}

func TestAQueueThatOverflowsNeverPassesForTheRoute(t *testing.T) {
	for _, overflows := range []bool{false, true} {
		e := NewEstimator(nil)
		for i := range 4000 {
			now := time.Minute + time.Duration(i)*10*ms
			wait := min(max(0, time.Duration(i-500)*ms), 150*ms)
			lost := overflows && wait > 0 && i%16 == 0
			e.OnReported(&feedback.Send{At: now, Size: 500}, wire.Arrival{Received: !lost, At: now + wait}, true)
			e.Update(now+wait, Sender{RTT: wait + 20*ms, LastRTT: wait + 20*ms, LeastRTT: 20 * ms, Demand: leastFloor})
		}
		if e.Congested() != overflows {
			t.Errorf("it overflows: %v, and after 35 s the queue is %v", overflows, e.Queue())
		}
	}
}
