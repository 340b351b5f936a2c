// Package timed marks the checks that a stall of the machine can spoil. A miss fails its test on any machine.
// The mark only lets tools/runtests tell it from a wrong answer. See docs/testing.md.
package timed

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// OnlyMisses ends the output of a test that has failed for no other reason.
const OnlyMisses = "only checks of time have failed"

var (
	mu     sync.Mutex
	misses = map[string][]string{} // by the name of each running test
)

// Test is the first line of a top-level test with such checks. It then runs in a job apart from its package's others.
func Test(t testing.TB) {
	mu.Lock()
	defer mu.Unlock()
	misses[t.Name()] = nil
	t.Cleanup(func() { // the last to run, so every other failure is known
		mu.Lock()
		defer mu.Unlock()
		missed := strings.Join(misses[t.Name()], "\n")
		delete(misses, t.Name())
		if missed != "" && t.Failed() {
			t.Error(missed)
		} else if missed != "" {
			t.Error(missed + "\n" + OnlyMisses)
		}
	})
}

// Missed fails the top-level test when that ends, or t at once if that did not call Test.
func Missed(t testing.TB, format string, args ...any) {
	t.Helper()
	mu.Lock()
	defer mu.Unlock()
	top, _, _ := strings.Cut(t.Name(), "/")
	if _, isTimed := misses[top]; !isTimed {
		t.Errorf(format, args...)
		return
	}
	misses[top] = append(misses[top], t.Name()+": "+fmt.Sprintf(format, args...))
}
