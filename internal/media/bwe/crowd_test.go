package bwe

import (
	"testing"
	"time"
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
