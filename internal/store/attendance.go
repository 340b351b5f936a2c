package store

import (
	"context"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Attendance is kept only once every node does so. An older one would let clients come and go unrecorded.
var Attendance = compat.Feature{Name: "attendance", Since: 2}

type attendancePage struct {
	Stays []room.Stay `json:"stays"`
}

func pagesOf(id string) string { return layout.Attendance + id + "/" }

func pageKey(id string, number int) string { return fmt.Sprintf("%s%08d", pagesOf(id), number) }

func dropPagesOp(id string, from int) *pb.RequestOp {
	return deleteRangeOp(pageKey(id, from), string(prefixEnd(pagesOf(id))))
}

// track adds attendance and events to a change, and returns the writes for what no longer fits the record. Nearly always there are none.
func (s *Store) track(before, after *room.Room) (writes []*pb.RequestOp) {
	a := &after.Attendance
	if s.Version() < Attendance.Since && len(a.Stays) == 0 {
		return nil
	}
	after.Track(before, s.now())
	writes = s.trackTake(before, after)
	after.Outbox.On = after.Outbox.On && a.Started != 0
	if a.Pages < before.Attendance.Pages {
		writes = append(writes, dropPagesOp(after.ID, a.Pages))
	}
	for i, stays := range a.NewPages {
		value, _ := json.Marshal(attendancePage{stays}) // it has only plain fields
		writes = append(writes, putOp(pageKey(after.ID, a.Pages-len(a.NewPages)+i), value))
	}
	writes = append(writes, batchOps(after.Outbox.Restored)...)
	a.NewPages, after.Outbox.Restored = nil, room.Batch{}
	return append(writes, batchOps(after.Spill(s.delivered))...)
}

// trackDeletion ends the lesson of a record that is about to go, and keeps its events.
func (s *Store) trackDeletion(r room.Room) []*pb.RequestOp {
	gone := r.Clone()
	gone.Close()
	gone.Release()
	writes := s.track(&r, &gone)
	if gone.Attendance.Pages > 0 {
		writes = append(writes, dropPagesOp(r.ID, 0))
	}
	return writes
}

// EarlierStays returns those of a room's lessons that have left its record. A revision of zero is the present.
func (s *Store) EarlierStays(ctx context.Context, r room.Room, revision int64) (stays []room.Stay, err error) {
	const step = 500 // pages, so that no one read holds up the store
	for from := 0; from < r.Attendance.Pages; from += step {
		to := min(from+step, r.Attendance.Pages)
		found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(pageKey(r.ID, from)), RangeEnd: []byte(pageKey(r.ID, to)), Revision: revision})
		if err != nil {
			return nil, err
		}
		if len(found.Kvs) != to-from {
			return nil, fmt.Errorf("%w: some of %s is missing, or has just been deleted", ErrUnreadable, pagesOf(r.ID))
		}
		for _, kv := range found.Kvs {
			var page attendancePage
			if err := unmarshal(kv, func(value []byte) error { return json.Unmarshal(value, &page) }); err != nil {
				return nil, err
			}
			stays = append(stays, page.Stays...)
		}
	}
	return stays, nil
}
