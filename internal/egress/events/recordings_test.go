package events

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A recorder that missed the answer calls again, before or after the delivery. Late files have an outbox of their own.
func TestARecordingsEventHasOneTimeHoweverOftenItIsAnnounced(t *testing.T) {
	ctx, s := t.Context(), openStore(t, store.Config{}, compat.Newest)
	announce := func(outbox string, at room.Millis) (times []room.Millis) {
		must(0, s.AnnounceTake(ctx, 5, room.Batch{Room: "maths", Outbox: outbox, Events: []room.Event{{Number: 5, Type: room.RecordingReady, Started: 5, At: at}}}))
		for _, b := range must(s.Backlog(ctx, "", pageSize)).Batches {
			times = append(times, b.Events[0].At)
		}
		return times
	}
	announce("maths/recordings", 10)
	if got := announce("maths/recordings", 11); !slices.Equal(got, []room.Millis{10}) {
		t.Errorf("the backlog has the times %v", got)
	}
	must(0, s.DropFromBacklog(ctx, []string{must(s.Backlog(ctx, "", pageSize)).Batches[0].Key}))
	announce("maths/recordings", 12)
	if got := announce("maths/recordings/1", 13); !slices.Equal(got, []room.Millis{13}) {
		t.Errorf("after the delivery it has %v", got)
	}
}
