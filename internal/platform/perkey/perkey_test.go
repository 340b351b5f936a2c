package perkey

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAKeyHasItsOwnTokensAndIsForgottenOnceIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLimiter[string](time.Second, 2)
		if got := [...]bool{l.Allow("a"), l.Allow("a"), l.Allow("a"), l.Allow("b")}; got != [...]bool{true, true, false, true} {
			t.Errorf("got %v", got)
		}
		if time.Sleep(3 * time.Second); !l.Allow("c") || len(l.buckets) != 1 {
			t.Errorf("it holds %d buckets", len(l.buckets))
		}
	})
}

func TestAValueLastsAsLongAsItsUsers(t *testing.T) {
	var s Shared[string, int]
	_, first, _ := s.Use("a", 1, 2)
	value, second, _ := s.Use("a", 2, 2)
	_, _, third := s.Use("a", 3, 2)
	first()
	if second(); value != 1 || third || len(s.used) != 0 {
		t.Errorf("the second user got %d, a third got in: %v, and %v is left", value, third, s.used)
	}
}
