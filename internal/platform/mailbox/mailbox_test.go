package mailbox

import (
	"slices"
	"sync"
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

func TestWorkRunsWhileItsPosterIsStillInWake(t *testing.T) {
	var m Mailbox
	ran := false
	m.Wake = m.Run // as if the poster had lost its processor to the one that it woke
	if m.Post(func() { ran = true }); !ran {
		t.Error("it did not run")
	}
}

func TestNoWorkOrWakeIsLostAmongManyPosters(t *testing.T) {
	const posters, each = 4, 2000
	bell := make(chan struct{}, 1)
	m := Mailbox{Wake: Ring(bell)}
	var next [posters]int
	var posting sync.WaitGroup
	for poster := range posters {
		posting.Go(func() {
			for i := range each {
				m.Post(func() {
					if next[poster]++; next[poster] != i+1 {
						t.Errorf("poster %d's work %d ran as number %d", poster, i, next[poster]-1)
					}
				})
			}
		})
	}
	for slices.Min(next[:]) < each {
		<-bell
		m.Run()
	}
	posting.Wait()
}

func TestDeferredWorkWakesOnlyAMailboxThatIsNotPolled(t *testing.T) {
	var done []int
	wakes := 0
	m := Mailbox{Wake: func() { wakes++ }}
	for i, step := range []struct {
		polled bool
		post   func(func()) bool
		wakes  int
	}{{true, m.Defer, 0}, {true, m.Defer, 0}, {true, m.Post, 1}, {true, m.Post, 1}, {true, nil, 1}, {false, m.Defer, 2}, {false, m.Post, 2}} {
		if m.Polled.Store(step.polled); step.post == nil {
			m.Run()
		} else {
			step.post(func() { done = append(done, i) })
		}
		if wakes != step.wakes {
			t.Errorf("step %d: %d wakes, want %d", i, wakes, step.wakes)
		}
	}
	if m.Run(); !slices.Equal(done, []int{0, 1, 2, 3, 5, 6}) {
		t.Errorf("ran %v", done)
	}
}
