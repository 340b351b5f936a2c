package recovery

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestABackupIsKeptUnlessTheNextIsKnownToFollowIt(t *testing.T) {
	now := time.Now().UTC()
	a, b, laterA := room.Room{ID: "a", Created: now}, room.Room{ID: "b", Created: now}, room.Room{ID: "a", Created: now.Add(time.Hour)}
	at := func(revision int64) *store.Origin { return &store.Origin{Store: "same", Revision: revision} }
	for name, c := range map[string]struct {
		earlier, next *store.Origin
		rooms         []room.Room
		mark          string
		marks         []string
		copies        int
	}{
		"unnamed, and empty":           {copies: 1},
		"unnamed, with another room":   {rooms: []room.Room{b}, copies: 1},
		"unnamed, with the room again": {rooms: []room.Room{laterA}, copies: 1},
		"unnamed, with one more room":  {rooms: []room.Room{a, b}},
		"gone back":                    {earlier: at(9), next: at(8), rooms: []room.Room{a}, copies: 1},
		"unchanged":                    {earlier: at(9), next: at(9), rooms: []room.Room{a}},
		"gone on":                      {earlier: at(9), next: at(10), mark: "x", marks: []string{"x", "y"}},
		"gone back and on":             {earlier: at(9), next: at(10), mark: "x", marks: []string{"y"}, rooms: []room.Room{a}, copies: 1},
		"no longer marked":             {earlier: at(9), next: at(10), mark: "x", rooms: []room.Room{a}, copies: 1},
		"first marked":                 {earlier: at(9), next: at(10), marks: []string{"y"}, rooms: []room.Room{a}, copies: 1},
		"unmarked, and empty":          {earlier: at(9), next: at(10), copies: 1},
	} {
		path := filepath.Join(t.TempDir(), "rooms.json")
		written := File[room.Room]{Version: Version, Origin: c.earlier, Mark: c.mark, Rooms: []room.Room{a}}.Write(path)
		next, encoded := api.BackupPage{Origin: c.next, Marks: c.marks, Rooms: c.rooms}.Raw()
		if _, err := KeepUnlessSuperseded(path, next); err != nil || written != nil || encoded != nil {
			t.Fatal(written, encoded, err)
		}
		if kept, _ := filepath.Glob(path + ".*"); len(kept) != c.copies {
			t.Errorf("%s: it kept %v", name, kept)
		}
	}
}
