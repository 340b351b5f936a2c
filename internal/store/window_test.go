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
