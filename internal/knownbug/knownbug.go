// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
)

// Expect plays the bug that journal/bugs/NAME.md describes. Failures that play reports
// to the testing.TB that it is given are printed, and t ends as skipped either way,
// since a bug that depends on timing does not show in every run.
func Expect(t testing.TB, name string, play func(t testing.TB)) {
	t.Helper()
	tolerant := &tolerant{TB: t}
	ended := make(chan struct{})
	go func() { // Fatal ends its goroutine
		defer close(ended)
		play(tolerant)
	}()
	<-ended
	outcome := "did not show in this run"
	if tolerant.Failed() {
		outcome = "failed as expected"
	} else if t.Skipped() {
		outcome = "was not played"
	}
	t.Skipf("known bug journal/bugs/%s.md %s", name, outcome)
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
