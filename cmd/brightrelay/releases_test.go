package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestTheBackupOfEachReleaseIsRestoredWhole(t *testing.T) {
	files, err := filepath.Glob("../../internal/store/testdata/*/backup.json")
	if must(t, err); len(files) < 4 {
		t.Fatalf("there are only %q", files)
	}
	captureOutput(t)
	for _, file := range files {
		s := emptyStore(t, compat.Newest)
		flags := serveAPI(t, s)
		must(t, (&restoreCommand{Admin: flags, File: file, EarlierNodesStopped: true}).Run())

		restored, err := s.List(t.Context(), "", 10, 0)
		if must(t, err); len(restored.Rooms) != 3 {
			t.Fatalf("%s gave %+v", file, restored)
		}
		maths := restored.Rooms[2]
		hasMembers := slices.EqualFunc(maths.Members, []room.Member{{ID: "t7", Name: "Zoë", Role: room.Tutor}, {ID: "s1", Role: room.Student}}, func(got, want room.Member) bool {
			return got.ID == want.ID && got.Name == want.Name && got.Role == want.Role
		})
		if !hasMembers || maths.Budget.Ratio != 0.25 || maths.Budget.MaxAge != 400*time.Millisecond || maths.Booked.IsZero() {
			t.Errorf("%s gave %+v", file, maths)
		}
	}
}
