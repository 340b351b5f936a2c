package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// recorder stands for a test. Any failure that reached it would fail the real one.
type recorder struct {
	testing.TB
	said []string
}

func (r *recorder) Log(args ...any) { r.said = append(r.said, fmt.Sprint(args...)) }

func (r *recorder) Skipf(format string, args ...any) { r.Log(fmt.Sprintf(format, args...)) }

func TestAKnownBugIsPrintedAndFailsNothing(t *testing.T) {
	for want, play := range map[string]func(testing.TB){
		"saw 1|saw 2|known bug journal/bugs/a.md failed as expected": func(t testing.TB) {
			t.Errorf("saw %d", 1)
			t.Fatalf("saw %d", 2)
			t.Error("went on")
		},
		"known bug journal/bugs/a.md did not show in this run": func(testing.TB) {},
	} {
		test := &recorder{TB: t}
		Expect(test, "a", play)
		if got := strings.Join(test.said, "|"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
