package api

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARestoreOverAPendingDeletionStillWaitsForARegisteredRelay(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s := r.stores.Stores[0]
	must(t, errOf(s.UpdateRelay(ctx, "n0", func(*store.Relay) error { return nil })))
	r.lesson("a")
	backup, err := r.Backup(ctx, "")
	must(t, err)
	must(t, errOf(s.Update(ctx, "a", func(record *room.Room) error { // as the deletion of an unreadable room leaves it
		record.Close()
		record.Former = []room.Former{{Relay: "n0", Clients: []string{"unknown"}}}
		return nil
	})))
	must(t, errOf(r.Restore(ctx, backup)))
	if restored, err := s.Get(ctx, "a"); err != nil || restored.Closed || !slices.Contains(restored.Carriers(), "n0") {
		t.Errorf("it stored %+v, %v", restored, err)
	}
}

// ownBackupOf is a page that this store takes for its own.
func (r *rig) ownBackupOf(rooms ...room.Room) BackupPage {
	page, err := r.Backup(r.t.Context(), "")
	must(r.t, err)
	page.Rooms = rooms
	return page
}

func TestARestoreOfTheStoresOwnBackupNamesARoomThatWasMadeAgain(t *testing.T) {
	r, saved := newNewestRig(t), room.New("a", time.Now().Add(-time.Hour))
	saved.NeedsTutor = true
	backup := r.ownBackupOf(saved)
	must(t, errOf(r.putList("a")))
	if got, err := surely(r, func(ctx context.Context) (RestoreResult, error) { return r.Restore(ctx, backup) }); len(got.Displaced) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}
