package store

import (
	"testing"
	"time"
)

func TestAFullWindowGrowsOnAStoreThatIsOnlyFarAway(t *testing.T) {
	w := newWindow(true)
	for range 200 {
		for len(w.places) < maxChanges {
			w.places <- struct{}{}
		}
		w.leave(300*time.Millisecond, false)
	}
	if w.size < 2*firstWindow {
		t.Errorf("its size is %.0f", w.size)
	}
}

func TestANodeHoldsBackItsOwnExcessUntilTheStoreRecovers(t *testing.T) {
	w := newWindow(false)
	// round begins as many changes as it can, of which a member refuses a share.
	round := func(refused float64) (begun int) {
		for ; len(w.places) < maxChanges; begun++ {
			w.places <- struct{}{}
		}
		for range int(refused * float64(begun)) {
			w.refused()
		}
		for range begun {
			w.leave(time.Millisecond, false)
		}
		return begun
	}
	if n := round(0.4); n != maxChanges {
		t.Fatalf("only %d changes begin before any refusal", n)
	}
	if n := round(0); n < maxChanges/2 || n == maxChanges {
		t.Errorf("%d begin after one crowd", n)
	}
	for range 30 {
		round(0.5)
	}
	if n := round(0.5); n == 0 || n > 4 {
		t.Errorf("%d begin in a lasting overload", n)
	}
	for range 80 {
		round(0)
	}
	if n := round(0); n != maxChanges {
		t.Errorf("%d begin after it", n)
	}
}
