package mailbox

import (
	"slices"
	"testing"
)

func TestWorkRunsInOrderAfterOneWake(t *testing.T) {
	var done []int
	wakes := 0
	m := Mailbox{Wake: func() { wakes++ }}
	for i := range 3 {
		m.Post(func() { done = append(done, i) })
	}
	m.Run()
	if !slices.Equal(done, []int{0, 1, 2}) || wakes != 1 || m.Pending() {
		t.Errorf("ran %v after %d wakes", done, wakes)
	}
}

func TestAClosedMailboxRunsOnlyWhatItAccepted(t *testing.T) {
	var m Mailbox
	ran := 0
	m.Post(func() { ran++ })
	m.Close()
	m.Call(func() { ran++ })
	if m.Run(); ran != 1 {
		t.Errorf("ran %d pieces of work, want 1", ran)
	}
}
