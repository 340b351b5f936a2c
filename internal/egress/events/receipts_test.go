package events

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The owner delivers one event. Its heir then gets that one, another with the same number, and an earlier one.
func TestANodeThatTakesOverEventsRepeatsNoneThatWasDelivered(t *testing.T) {
	for _, byDeletion := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{accepted: map[string]int{}}
			config := webhook.Config{URL: "http://app.example", Secrets: []string{secret}, Transport: w}
			owner, heir := must(New(config)), must(New(config))
			run := func(d *Dispatcher, from Sources) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				from.Store, from.Leads = w, func(context.Context) bool { return d == heir }
				d.Run(ctx, from)
			}
			maths := room.Room{ID: "maths", Outbox: room.Outbox{Events: []room.Event{{Number: 2, Name: "1_end", Type: room.LessonEnded}}}}
			owned := func() []room.Room { return []room.Room{maths} }
			run(owner, Sources{Owned: owned, Tell: func(_ context.Context, byRoom map[string][]string) { heir.NoteReceipts(byRoom["maths"]) }})

			maths.Outbox.Events = slices.Concat([]room.Event{{Number: 1, Type: room.MemberJoined}}, maths.Outbox.Events)
			batches := []room.Batch{{Outbox: maths.OutboxName(), Events: []room.Event{{Number: 2, Name: "2_end", Type: room.LessonEnded}}}}
			if byDeletion {
				batches, maths.Outbox.Events = []room.Batch{{Outbox: maths.OutboxName(), Events: maths.Outbox.Events}}, nil
			}
			w.batches, w.added = []store.StoredBatch{{Key: "1", Batch: batches[0]}}, []time.Time{time.Now(), time.Now()}
			run(heir, Sources{Owned: owned})
			want := map[bool]int{false: 3, true: 2}[byDeletion]
			for id, times := range w.accepted {
				if times != 1 || len(w.accepted) != want || len(w.batches) > 0 {
					t.Errorf("deletion %v: %s came %d times, among %d IDs, and %d batches are left", byDeletion, id, times, len(w.accepted), len(w.batches))
				}
			}
		})
	}
}

func TestReceiptsAreBoundedAndTheLatestAreKept(t *testing.T) {
	var r receipts
	const all = 3*maxReceipts + 1
	for i := range all {
		r.add(fmt.Sprint(i))
	}
	if !r.has(fmt.Sprint(all-maxReceipts)) || len(r.recent)+len(r.earlier) > 2*maxReceipts {
		t.Errorf("it has %d and %d", len(r.recent), len(r.earlier))
	}
}
