package events

import (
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
	mu       sync.Mutex
	batches  []store.StoredBatch
	added    []time.Time // by number
	unlisted int         // further batches, which only count
	down     bool
	accepted map[string]int
}

func (w *world) add(id string, count int) {
	for range count {
		number := uint64(len(w.batches) + 1)
		w.added = append(w.added, time.Now())
		w.batches = append(w.batches, store.StoredBatch{Key: fmt.Sprintf("%08d", number), Batch: room.Batch{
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
	page := store.BacklogPage{Batches: rest, Remaining: len(rest) + w.unlisted}
	if len(rest) > limit {
		page.Batches, page.Next = rest[:limit], rest[limit].Key
	}
	return page, nil
}

func (w *world) DropFromBacklog(_ context.Context, keys []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.batches = slices.DeleteFunc(w.batches, func(b store.StoredBatch) bool { return slices.Contains(keys, b.Key) })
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
		d, id := w.run(t, time.Minute, false, r), render(r.ID, r.OutboxName(), r.Outbox.Events[0]).ID()
		if !d.Delivered(r.OutboxName(), 1) || d.Delivered(r.OutboxName(), 2) || w.accepted[id] != 1 {
			t.Errorf("the receiver got %v", w.accepted)
		}
	})
}
