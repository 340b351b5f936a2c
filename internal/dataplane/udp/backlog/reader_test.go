//go:build linux

package backlog

import (
	"slices"
	"testing"
	"time"
)

func TestSendersShareAReadingAndOutlastOneThatIsStuck(t *testing.T) {
	var read []uint32
	unstuck := make(chan struct{})
	r := reader{read: func(device uint32) { <-unstuck; read = append(read, device) }, afterRead: func() {}}
	first := r.ask(1)
	r.await(first, longestWait)
	if second := r.ask(2); second != first {
		t.Errorf("reading %d began beside %d", second, first)
	}
	close(unstuck)
	r.await(first, time.Hour)
	r.await(r.ask(3), time.Hour) // the goroutine usually lingers
	r.running.Wait()
	r.await(r.ask(4), time.Hour) // it has ended
	r.close()
	r.await(r.ask(5), time.Hour)
	if want := []uint32{1, 3, 4}; !slices.Equal(read, want) {
		t.Errorf("read devices %v, want %v", read, want)
	}
}
