// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import (
	"cmp"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
)

// Expect runs a test that is certain to show the bug of journal/bugs/NAME.md. Failures that test reports to
// the testing.TB that it is given are printed, and t is skipped. If there is none, t fails, so that a fix gets its guard.
func Expect(t testing.TB, name string, test func(t testing.TB)) {
	t.Helper()
	run(t, name, test)
	t.Errorf("known bug journal/bugs/%s.md did not show: if it is fixed, take knownbug.Expect off this test", name)
}

// Over is Expect for a figure that is over its bound. One that is over its ceiling fails t, so the bug cannot grow unseen.
func Over[T cmp.Ordered](t testing.TB, name, what string, got, bound, ceiling T) {
	t.Helper()
	if got > ceiling {
		t.Errorf("known bug journal/bugs/%s.md has grown: %s is %v, and its ceiling is %v", name, what, got, ceiling)
		return
	}
	Expect(t, name, func(t testing.TB) {
		if t.Helper(); got > bound {
			t.Errorf("%s is %v, against %v", what, got, bound)
		}
	})
}

// Tolerate is Expect for a bug that depends on real time, and so does not show in every run. It skips t either way.
func Tolerate(t testing.TB, name string, test func(t testing.TB)) {
	t.Helper()
	run(t, name, test)
	t.Skipf("known bug journal/bugs/%s.md did not show in this run", name)
}

// run returns only if the test passes.
func run(t testing.TB, name string, test func(t testing.TB)) {
	t.Helper()
	tolerant := &tolerant{TB: t}
	ended := make(chan struct{})
	go func() { // Fatal ends its goroutine
		defer close(ended)
		test(tolerant)
	}()
	<-ended
	if tolerant.Failed() {
		t.Skipf("known bug journal/bugs/%s.md failed as expected", name)
	} else if t.Skipped() {
		t.SkipNow()
	}
}

// tolerant keeps failures from the test that it wraps.
type tolerant struct {
	testing.TB
	failed atomic.Bool
}

func (t *tolerant) Fail()        { t.failed.Store(true) }
func (t *tolerant) Failed() bool { return t.failed.Load() }

func (t *tolerant) FailNow() {
	t.Fail()
	runtime.Goexit()
}

func (t *tolerant) Error(args ...any) {
	t.Helper()
	t.Log(args...)
	t.Fail()
}

func (t *tolerant) Errorf(format string, args ...any) {
	t.Helper()
	t.Error(fmt.Sprintf(format, args...))
}

func (t *tolerant) Fatal(args ...any) {
	t.Helper()
	t.Error(args...)
	t.FailNow()
}

func (t *tolerant) Fatalf(format string, args ...any) {
	t.Helper()
	t.Fatal(fmt.Sprintf(format, args...))
}
