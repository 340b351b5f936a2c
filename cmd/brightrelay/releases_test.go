package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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

func TestABackupOfVersion06NamesItsArchiveAndHoldsTheFormerOne(t *testing.T) {
	const id = "dcfec28bc79d26e14307118238729154"
	captureOutput(t)
	s, ctx := emptyStore(t, compat.Newest), t.Context()
	patiently(t, func() (room.ArchiveAnswer, error) { // as a node does that has taken the mount point for a new archive
		return s.OfferArchive(ctx, room.ArchiveName{Kind: room.ReportsArchive, ID: "1", Location: "/srv/archive"})
	})
	must(t, (&restoreCommand{Admin: serveAPI(t, s), File: "../../internal/egress/recording/testdata/f80b0d0b/backup.json", EarlierNodesStopped: true}).Run())
	names := patiently(t, func() ([]room.ArchiveName, error) { return s.ArchiveNames(ctx) })
	holders := patiently(t, func() ([]room.Holder, error) { return s.Holders(ctx) })
	if len(names) != 2 || names[0].ID != id || names[1].ID != id || !slices.ContainsFunc(holders, func(h room.Holder) bool { return h.Place == "/srv/former" }) {
		t.Errorf("the names are %+v, and the holders %+v", names, holders)
	}
}

// That release's command made the file from a disk of cluster version 4, which had a pending erasure.
func TestWhatVersion06SalvagedOfALaterStoreIsRefused(t *testing.T) {
	captureOutput(t)
	s := emptyStore(t, compat.Newest)
	err := (&restoreCommand{Admin: serveAPI(t, s), File: "testdata/salvaged-by-0.6.json", EarlierNodesStopped: true}).Run()
	knownbug.Expect(t, "older-salvage-drops-erasures", func(t testing.TB) {
		if err == nil {
			t.Error("it is restored without its erasure")
		}
	})
}
