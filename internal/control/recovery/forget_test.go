package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAForgetLeavesARoomThatTheRelaysNextProcessHasInherited(t *testing.T) {
	older := room.Room{ID: "older", Owner: "other", Standby: "relay", Clients: []string{"ann/1"}, Revision: 5}
	newer := room.Room{ID: "newer", Owner: "third", Standby: "relay", Revision: 100}
	stored := map[string]*room.Room{"older": new(older.Succeeded()), "newer": new(newer.Clone())}
	f := Forgetter{Clock: wallclock.New(time.Now), Write: func(_ context.Context, ids []string, change func(*room.Room)) int {
		for _, id := range ids {
			change(stored[id])
		}
		return 0
	}}
	if done := f.dropFromRooms(t.Context(), "relay", []room.Room{older, newer}); done || stored["older"].Owner != "relay" || stored["newer"].Standby != "" {
		t.Errorf("done is %v, with %+v and %+v", done, stored["older"], stored["newer"])
	}
}
