package cluster

import (
	"testing"
	"time"
)

func TestOnlyARelayThatKeepsStarvingOfTakingRoomsRefusesMore(t *testing.T) {
	const soon, later = time.Second, 5 * time.Second
	for _, c := range []struct {
		why          string
		starvesAfter []time.Duration // each relief, of which there is one every 20 s
		askedAfter   time.Duration
		want         bool
	}{
		{"it is still starved", []time.Duration{later}, starvedLasts / 2, false},
		{"it carried them well at first", []time.Duration{later, later}, starvedLasts, true},
		{"once may be chance", []time.Duration{later, soon}, starvedLasts, true},
		{"twice is not", []time.Duration{soon, soon}, 50 * time.Second, false},
		{"that was long ago", []time.Duration{soon, soon}, 2 * time.Minute, true},
		{"they were far apart", []time.Duration{soon, later, later, later, soon}, starvedLasts, true},
	} {
		var s starvation
		for i, after := range c.starvesAfter {
			s.relieved = time.Hour + time.Duration(i)*20*time.Second
			s.note(s.relieved + after)
			s.note(s.relieved + after + pingEvery)
		}
		if got := s.mayRelieve(s.starved + c.askedAfter); got != c.want {
			t.Errorf("%s: takes rooms is %v", c.why, got)
		}
	}
}

func TestOneWhoIsStillConnectingHoldsUpADrainButNoRescue(t *testing.T) {
	class := []string{"ann", "bob", "cat"}
	for _, c := range []struct {
		why   cause
		ready []string
		want  bool
	}{
		{ownerDraining, class, true},
		{ownerDraining, class[:2], false},
		{ownerStarved, class[:2], true},
		{ownerStarved, []string{"ann", "one who has left"}, false},
	} {
		if got := c.why.enoughReady(class, c.ready); got != c.want {
			t.Errorf("%s, with %v ready: %v", c.why, c.ready, got)
		}
	}
}
