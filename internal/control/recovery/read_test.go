package recovery

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestRoomsAreTakenInAnyStepsPastThoseThatCannotBeRestored(t *testing.T) {
	a, now := room.New("a", time.UnixMilli(1e12)), time.Now()
	rooms := []any{a, 1, "b", nil, room.New("c", now), a, room.New("a", now), room.New("d", now), 2}
	path := filepath.Join(t.TempDir(), "rooms.json")
	for _, origin := range []*store.Origin{nil, {Store: "earlier"}} {
		if err := (File[any]{Version: Version, Origin: origin, Rooms: rooms}).Write(path); err != nil {
			t.Fatal(err)
		}
		for step := 1; step <= len(rooms); step++ {
			saved, err := Open(path)
			if err != nil {
				t.Fatal(err)
			}
			var ids []string
			for some := saved.Take(step); len(some) > 0; some = saved.Take(step) {
				for _, r := range some {
					ids = append(ids, r.ID)
				}
			}
			why := saved.Unreadable().Error()
			if !slices.Equal(ids, []string{"a", "c", "d"}) || strings.Count(why, "was not restored") != 5 || !strings.Contains(why, `room 7 of the backup, "a"`) {
				t.Errorf("steps of %d gave %q, and %s", step, ids, why)
			}
		}
	}
}
