package repair

import "testing"

func TestALargeGapIsAskedForLessOftenThanItsResendsCanLeave(t *testing.T) {
	lossy := Publisher{MaxAge: 400 * ms, RTT: 110 * ms, Loss: 0.07, KnowsRTT: true}
	if one, many := lossy.repeat(1), lossy.repeat(40); one > 15*ms || many < 40*ms {
		t.Errorf("one packet is asked for every %v, and forty every %v", one, many)
	}
}
