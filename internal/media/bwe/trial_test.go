package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// triedLink loses a packet before every nth arrival, and has 200 arrivals a second.
type triedLink struct {
	trial
	now, delay time.Duration
	arrivals   int
}

// run reports whether the link is cleared at the end.
func (l *triedLink) run(lasts time.Duration, nth int, capped bool) (cleared bool) {
	for end := l.now + lasts; l.now < end; l.now += unit.Upkeep {
		for range 20 {
			skipped := 0
			if l.arrivals++; l.arrivals%nth == 0 {
				skipped = 1
			}
			l.count(skipped, capped && !cleared)
		}
		cleared = l.clears(l.now, l.delay, capped && !cleared, true)
	}
	return cleared
}

func TestOnlyLossThatACapLeavesAsItWasIsTheLinksOwn(t *testing.T) {
	for name, c := range map[string]struct {
		free, held int
		fell       time.Duration
		own        bool
	}{
		"a radio":             {3, 3, 0, true},
		"the cap helps":       {2, 5, 0, false},
		"a crowd gathers":     {6, 2, 0, false},
		"a hidden queue ebbs": {3, 3, 10 * ms, false},
		"a swamped link":      {1, 1, 0, false},
	} {
		var l triedLink
		l.run(2*time.Second, c.free, false)
		l.run(2*time.Second, c.held, true)
		l.delay -= c.fell
		if own := l.run(3*time.Second, c.held, true); own != c.own {
			t.Errorf("%s: cleared is %v", name, own)
		}
	}
}

func TestALinkThatLosesMoreOnceClearedHasNoTrialForAWhile(t *testing.T) {
	var l triedLink
	l.run(2*time.Second, 4, false)
	if !l.run(5*time.Second, 4, true) || !l.run(time.Minute, 4, false) {
		t.Fatal("a steady radio is not cleared")
	}
	if l.run(2*time.Second, 1, false) {
		t.Fatal("it stays cleared when its loss grows")
	}
	l.run(10*time.Second, 4, false)
	if l.run(10*time.Second, 4, true) {
		t.Error("it is cleared again at once")
	}
	if !l.run(20*time.Second, 4, true) {
		t.Error("it is never cleared again")
	}
}
