package events

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const secret = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz"

// world is a backlog and a receiver, in virtual time. The receiver always refuses the room "poison".
type world struct {
	mu         sync.Mutex
	batches    []store.StoredBatch
	added      []time.Time // by number
	unlisted   int         // further batches, which only count
	damaged    map[string][]byte
	revision   int64
	maxOffered int
	down       bool
	refused    int
	accepted   map[string]int
}

func (w *world) add(id string, count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range count {
		w.revision++
		number := uint64(w.revision)
		w.added = append(w.added, time.Now())
		w.batches = append(w.batches, store.StoredBatch{Key: fmt.Sprintf("%08d", number), Revision: w.revision, Batch: room.Batch{
			Room: id, Outbox: id, Events: []room.Event{{Number: number, Type: room.LessonEnded, At: room.Millis(time.Now().UnixMilli())}},
		}})
	}
}

func (w *world) Backlog(_ context.Context, from string, limit int) (store.BacklogPage, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	rest := slices.DeleteFunc(slices.Clone(w.batches), func(b store.StoredBatch) bool { return b.Key < from })
	for i, b := range rest {
		rest[i].Age = time.Since(w.added[b.Events[0].Number-1])
	}
	page := store.BacklogPage{Batches: rest, Revision: w.revision, Damaged: w.damaged}
	if len(rest) > limit {
		page.Batches, page.Next = rest[:limit], rest[limit].Key
	}
	return page, nil
}

func (w *world) RebillBatch(_ context.Context, key string) error {
	w.add(key, 1)
	return nil
}

func (w *world) CountBacklog(context.Context) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.batches) + w.unlisted, nil
}

func (w *world) DropFromBacklog(_ context.Context, keys []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.batches = slices.DeleteFunc(w.batches, func(b store.StoredBatch) bool { return slices.Contains(keys, b.Key) })
	for _, key := range keys {
		delete(w.damaged, key)
	}
	return nil
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	status := http.StatusOK
	if body, _ := io.ReadAll(r.Body); w.down {
		status = http.StatusServiceUnavailable
	} else if strings.Contains(string(body), "poison") {
		status = http.StatusBadRequest
		w.refused++
	} else {
		w.accepted[r.Header.Get("Webhook-Id")]++
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

// run has a new node lead for a time.
func (w *world) run(t *testing.T, length time.Duration, down bool, owned ...room.Room) *Dispatcher {
	w.down, w.accepted = down, map[string]int{}
	d, err := New(webhook.Config{URL: "http://app.example", Secrets: []string{secret}, Transport: w})
	if err != nil {
		t.Fatal(err)
	}
	d.maxOffered = cmp.Or(w.maxOffered, d.maxOffered)
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	d.Run(ctx, Sources{Owned: func() []room.Room { return owned }, Leads: func(context.Context) bool { return true }, Store: w})
	return d
}

func TestTheBacklogOutlastsADayWithoutItsReceiverAndTheNodeThatHeldIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{}
		w.add("maths", 5)
		if d := w.run(t, 24*time.Hour, true); d.stored.Load() != 5 {
			t.Errorf("the gauge shows %d", d.stored.Load())
		}
		if w.run(t, 2*time.Second, false); len(w.accepted) != 5 || len(w.batches) != 0 {
			t.Errorf("%d were accepted, and %d are left", len(w.accepted), len(w.batches))
		}
	})
}

func TestEventsThatAreAlwaysRefusedHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{}
		w.add("poison", pageSize+1)
		w.add("maths", 1)
		if w.run(t, 2*time.Second, false); len(w.accepted) != 1 || len(w.batches) != pageSize+1 {
			t.Errorf("%d were accepted, and %d are left", len(w.accepted), len(w.batches))
		}
	})
}

func TestMoreRefusedEventsThanTheSenderTakesHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{maxOffered: 10}
		w.add("poison", 25)
		w.add("maths", 1)
		time.AfterFunc(3*time.Minute, func() { w.add("maths", 1) })
		// Each refused one gets a turn, in which it is tried less and less often.
		if w.run(t, 3*time.Minute+2*time.Second, false); len(w.accepted) != 2 || len(w.batches) != 25 || w.refused > 25*10 {
			t.Errorf("%d were accepted, %d are left, and %d requests were refused", len(w.accepted), len(w.batches), w.refused)
		}
	})
}

func TestABatchThatIsPastRepairCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{damaged: map[string][]byte{"a": nil}}
		if d := w.run(t, time.Minute, false); d.dropped.Load() != 1 || len(w.damaged) != 0 || len(w.accepted) != 1 {
			t.Errorf("%d count as dropped, %d are left, and %d were sent again", d.dropped.Load(), len(w.damaged), len(w.accepted))
		}
	})
}

func TestTheBacklogKeepsToItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{unlisted: MaxStored - 3}
		w.add("maths", 5)
		if d := w.run(t, time.Minute, true); d.dropped.Load() != 2 || len(w.batches) != 3 || w.batches[0].Events[0].Number != 3 {
			t.Errorf("it dropped %d, and kept %v", d.dropped.Load(), w.batches)
		}
		time.Sleep(webhook.GiveUpAfter)
		if w.run(t, time.Minute, true); len(w.batches) != 0 {
			t.Errorf("it kept %v", w.batches)
		}
	})
}

func TestAnEventThatOnlyTheWallClockCallsOldIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{}
		w.add("maths", 1)
		w.batches[0].Events[0].At = room.Millis(time.Now().AddDate(-1, 0, 0).UnixMilli())
		w.run(t, time.Hour, true)
		if w.run(t, time.Minute, false); len(w.accepted) != 1 {
			t.Error("the event was lost")
		}
	})
}

func TestARecordDropsOnlyWhatWasDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := room.New("maths", time.Now())
		r.Outbox.Events = []room.Event{{Number: 1, At: room.Millis(time.Now().UnixMilli())}}
		w := &world{}
		if w.run(t, time.Minute, true, r).Delivered(r.OutboxName(), 1) {
			t.Error("it counts as delivered to a receiver that is down")
		}
		d, id := w.run(t, time.Minute, false, r), render(r.ID, r.OutboxName(), "", r.Outbox.Events[0]).ID()
		if !d.Delivered(r.OutboxName(), 1) || d.Delivered(r.OutboxName(), 2) || w.accepted[id] != 1 {
			t.Errorf("the receiver got %v", w.accepted)
		}
	})
}
