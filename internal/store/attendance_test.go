package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestRoomsWithLargeRecordsAreWrittenTogether(t *testing.T) {
	t.Parallel()
	s := storetest.New(t)
	var ids []string
	for i := range 20 {
		ids = append(ids, fmt.Sprint("r", i))
	}
	patiently(t, func() (_ any, err error) {
		results := s.UpsertMany(t.Context(), ids, func(r *room.Room) error {
			r.Clients, r.Former = []string{strings.Repeat("x", 8<<10)}, nil
			for _, relay := range "abcdefghijkl" { // each gets a copy, which is cheaper to make than a larger record
				r.Former = append(r.Former, room.Former{Relay: string(relay)})
			}
			return nil
		})
		ids = nil
		for _, result := range results {
			if result.Err != nil {
				ids, err = append(ids, result.ID), result.Err
			}
		}
		return nil, err
	})
	if held := patiently(t, func() ([]room.Room, error) { return s.Assigned(t.Context(), "c") }); len(held) != 20 {
		t.Errorf("%d are stored", len(held))
	}
}

func TestADamagedPageCostsOnlyItselfAndNoPageOutlastsADamagedRoom(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	ctx := t.Context()
	r := patiently(t, func() (room.Room, error) {
		return s.Upsert(ctx, "a", func(r *room.Room) error { r.Attendance.Pages = 2; return nil })
	})
	raw.put("attendance/a/00000000", `{"stays":7}`)
	raw.put("attendance/a/00000001", `{"stays":[{"m":"ann"}]}`)
	saved := patiently(t, func() (store.Backup, error) { return s.Backup(ctx, "", 0) })
	if len(saved.Unreadable) != 1 || len(saved.Rooms[0].Attendance.Stays) != 1 {
		t.Errorf("its backup is %+v", saved)
	}

	raw.put("rooms/a", `{"v":99}`)
	closeUnreadable(t, s, "a")
	patiently(t, func() (any, error) { return nil, s.Delete(ctx, "a", func(room.Room) bool { return true }) })
	if left, err := raw.kv.Range(ctx, &pb.RangeRequest{Key: []byte("brightrelay/attendance/a/00000001")}); err != nil || len(left.Kvs) > 0 {
		t.Errorf("its deletion left %v, %v", left, err)
	}
	if !patiently(t, func() (bool, error) {
		_, err := s.EarlierStays(ctx, r, nil)
		if errors.Is(err, store.ErrNotFound) {
			return true, nil
		}
		return false, err
	}) {
		t.Error("a read that crossed its deletion found it")
	}
}

// The change has read the record, and the deletion comes before it reads the pages.
func TestAChangeThatCrossesADeletionTakesNoPageForDamaged(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	ctx := t.Context()
	r := patiently(t, func() (room.Room, error) {
		return s.Upsert(ctx, "a", func(r *room.Room) error { r.Attendance.Pages = 1; return nil })
	})
	raw.put("attendance/a/00000000", `{"stays":[{"m":"ann"}]}`)
	patiently(t, func() (any, error) { return nil, s.Delete(ctx, "a", func(room.Room) bool { return true }) })
	e, failed := room.NewEntry(r), s.Consult(ctx, &r)
	e.Spans = []room.Span{{Member: "ann", Role: room.Student, From: 60_000, Until: 120_000}}
	if _, doubtful := r.AddLate(e); failed() == nil {
		t.Errorf("the change holds, and doubts %+v", doubtful)
	}
}
