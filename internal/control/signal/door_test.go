package signal

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
)

// turnstile lets one through for each value that it is sent.
type turnstile struct {
	open    chan struct{}
	charged chan time.Duration
}

func (t turnstile) Wait(ctx context.Context) error {
	select {
	case <-t.open:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turnstile) Charge(price time.Duration) { t.charged <- price }

func TestALessonPassesTheDoorTogetherAndARunningOneGoesRoundTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd, running := turnstile{make(chan struct{}), make(chan time.Duration, 9)}, turnstile{open: make(chan struct{})}
		close(running.open)
		d := &door{newLessons: crowd, running: running, sentOn: running}
		began := time.Now()
		var mu sync.Mutex
		var passed []string
		dial := func(ctx context.Context, roomID string, isHere bool) {
			go func() {
				done, ok := d.pass(ctx, caller{
					room: roomID, runsHere: isHere, runsElsewhere: func() bool { return roomID == "chess" },
					sentOn: func() bool { return roomID == "latin" && time.Since(began) > 0 },
				})
				defer done()
				mu.Lock()
				defer mu.Unlock()
				if ok {
					passed = append(passed, roomID)
				}
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		dial(impatient, "maths", false)
		giveUp()
		synctest.Wait()
		dial(t.Context(), "art", false) // after maths, which has kept its place
		dial(t.Context(), "maths", false)
		dial(t.Context(), "maths", false)
		dial(t.Context(), "music", true)
		dial(t.Context(), "chess", false) // which runs elsewhere
		dial(t.Context(), "latin", false) // which will be sent on, once the door is jammed
		time.Sleep(locateAfter)
		synctest.Wait()
		crowd.open <- struct{}{}
		synctest.Wait()
		paid := shard.DialPrice + shard.SessionPrice // by the one who waited
		for len(crowd.charged) > 0 {
			paid += <-crowd.charged
		}
		if !slices.Equal(passed, []string{"music", "latin", "chess", "maths", "maths"}) || paid != 2*shard.DialPrice {
			t.Errorf("passed %q, and paid %v", passed, paid)
		}
		close(crowd.open)
	})
}

func TestOneMembersDialsCannotFillTheDoor(t *testing.T) {
	var d door
	ann := dialler{"maths", "ann", "1"}
	var leave func()
	for range lesson.JoinBurst {
		leave, _ = d.enter(ann)
	}
	_, more := d.enter(ann)
	_, successor := d.enter(dialler{"maths", "ann", "2"})
	leave()
	if _, again := d.enter(ann); more || !successor || !again {
		t.Errorf("one too many got in: %v; the id's next holder: %v; one after another had left: %v", more, successor, again)
	}
}
