package capacity

import (
	"slices"
	"time"
)

// staleAfter is less than any client waits for its welcome.
const staleAfter = 1500 * time.Millisecond

// Line is served in order, but those who have waited long come after all who have not.
// In strict order, a line that is too long would serve only those about to give up.
type Line[T any] struct {
	// Patient is for those who are told that they wait, and so do not give up. They go in strict order.
	Patient      bool
	fresh, stale []waiting[T]
}

type waiting[T any] struct {
	who   T
	since time.Duration
}

// Push adds someone.
func (l *Line[T]) Push(now time.Duration, who T) { l.fresh = append(l.fresh, waiting[T]{who, now}) }

// Pop returns the next to be served, and forgets those who have left.
func (l *Line[T]) Pop(now time.Duration, left func(T) bool) (who T, ok bool) {
	for !l.Patient && len(l.fresh) > 0 && now-l.fresh[0].since > staleAfter {
		l.stale = append(l.stale, shift(&l.fresh))
	}
	for len(l.stale) > 0 && left(l.stale[0].who) {
		shift(&l.stale)
	}
	for len(l.fresh) > 0 {
		if who = shift(&l.fresh).who; !left(who) {
			return who, true
		}
	}
	for len(l.stale) > 0 { // the newest has the most patience left
		last := len(l.stale) - 1
		who = l.stale[last].who
		if l.stale = slices.Delete(l.stale, last, last+1); !left(who) {
			return who, true
		}
	}
	return who, false
}

func shift[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first
	*list = (*list)[1:]
	return first
}
