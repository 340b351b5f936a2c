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
