package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// recorder stands for a test. Any other failure that reached it would fail the real one.
type recorder struct {
	testing.TB
	said []string
}

func (r *recorder) Log(args ...any) { r.said = append(r.said, fmt.Sprint(args...)) }

func (r *recorder) Errorf(format string, args ...any) { r.Log("FAIL ", fmt.Sprintf(format, args...)) }

func (r *recorder) Skipf(format string, args ...any) {
	r.Log("SKIP ", fmt.Sprintf(format, args...))
	runtime.Goexit()
}

func TestOnlyACertainBugThatDoesNotShowFailsItsTest(t *testing.T) {
	passes := func(testing.TB) {}
	fails := func(t testing.TB) {
		t.Errorf("saw %d", 1)
		t.Fatalf("saw %d", 2)
		t.Error("went on")
	}
	over := func(got int) func(testing.TB, string, func(testing.TB)) {
		return func(t testing.TB, name string, _ func(testing.TB)) { Over(t, name, "it", got, 1, 2) }
	}
	for _, c := range []struct {
		mark func(testing.TB, string, func(testing.TB))
		test func(testing.TB)
		want string
	}{
		{Expect, fails, "saw 1|saw 2|SKIP known bug journal/bugs/a.md failed as expected"},
		{Tolerate, fails, "saw 1|saw 2|SKIP known bug journal/bugs/a.md failed as expected"},
		{Expect, passes, "FAIL known bug journal/bugs/a.md did not show: if it is fixed, take knownbug.Expect off this test"},
		{over(1), nil, "FAIL known bug journal/bugs/a.md did not show: if it is fixed, take knownbug.Expect off this test"},
		{over(2), nil, "it is 2, against 1|SKIP known bug journal/bugs/a.md failed as expected"},
		{over(3), nil, "FAIL known bug journal/bugs/a.md has grown: it is 3, and its ceiling is 2"},
		{Tolerate, passes, "SKIP known bug journal/bugs/a.md did not show in this run"},
	} {
		test := &recorder{TB: t}
		var marked sync.WaitGroup
		marked.Go(func() { c.mark(test, "a", c.test) })
		marked.Wait()
		if got := strings.Join(test.said, "|"); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
