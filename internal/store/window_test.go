package store

import (
	"testing"
	"testing/synctest"
	"time"
	"unicode"
)

// fill takes and counts the free places.
func fill(w *window) (taken int) {
	atOnce := make(chan struct{})
	for close(atOnce); w.enter(false, atOnce); {
		taken++
	}
	return taken
}

func TestWaitingChangesGoUrgentFirstAndInABacklogNewestFirst(t *testing.T) {
	for wait, want := range map[time.Duration]string{backlogAfter / 2: "BDace", backlogAfter: "DBeca"} {
		synctest.Test(t, func(t *testing.T) {
			w, order := newWindow(false), make(chan rune, len(want))
			w.refused()
			fill(w)
			for _, name := range "aBcDe" {
				go func() { w.enter(unicode.IsUpper(name), nil); order <- name }()
				time.Sleep(time.Millisecond)
			}
			time.Sleep(wait)
			var got []rune
			for range want {
				w.leave(time.Millisecond, false)
				got = append(got, <-order)
			}
			if string(got) != want {
				t.Errorf("after %v they went as %s, not %s", wait, string(got), want)
			}
		})
	}
}

func TestAFullWindowGrowsOnAStoreThatIsOnlyFarAway(t *testing.T) {
	w := newWindow(true)
	for range 200 {
		fill(w)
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
		begun = fill(w)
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

func TestAWindowReopensWithinSecondsOfTheLastRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 250 * time.Millisecond
		w := newWindow(false)
		w.refused()
		for range 3 * time.Second / roundTrip {
			begun := fill(w)
			time.Sleep(roundTrip)
			for range begun {
				w.leave(roundTrip, false)
			}
		}
		if begun := fill(w); begun != maxChanges {
			t.Errorf("%d changes begin at once", begun)
		}
	})
}
