package store

import (
	"context"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Salvage returns the backup of one stopped member's disk, for when the quorum is lost for good.
// It may lack the last acknowledged changes. A room with a record under Unreadable may be missing or out of date.
// Heard has the entries of books on disk, which go on after the store has stopped.
func Salvage(ctx context.Context, dir string, heard ...room.Entry) (Backup, error) {
	var b backupReading
	ignore := func(error) {} // badKeys has them
	badKeys, err := member.Salvage(ctx, memberDir(dir), func(disk etcdserver.RaftKV) error {
		lastRoom := prefixOp(layout.Rooms)
		last := lastRoom.GetRequestRange()
		last.SortTarget, last.SortOrder, last.Limit = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND, 1
		found, err := disk.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			lastRoom, getOp(fmt.Sprint(layout.Versions, room.Lessons.Since)), prefixOp(layout.Relays), getOp(layout.LeftOut), getOp(layout.Label),
		}})
		if err != nil {
			return err
		}
		latest, _ := decodeAll(found.Responses[0].GetResponseRange().Kvs, decodeRoom, ignore)
		registry, waits := found.Responses[2].GetResponseRange().Kvs, decodeWaits(firstIn(found.Responses[3]), ignore).open()
		b.reader = reader{disk.Range, ignore}
		b.events, b.named = true, firstIn(found.Responses[1]) != nil // a disk does not say whether anyone takes events
		books, err := b.shelf(ctx, layout.Books, 0)
		if !b.named && len(books.entries) == 0 { // an earlier release's, which may have no pulse either
			books.pulse = max(books.pulse, lastRan(latest))
		}
		for _, e := range heard {
			books.entries[e.Room] = append(books.entries[e.Room], e)
		}
		b.books = func() (shelf, error) { return books, err }
		b.Origin = originOf(source{label: labelIn(found)}.identity().name, found.Header.Revision, registry, waits)
		return b.fill(ctx, math.MaxInt64)
	})
	b.Unreadable = sortedSet(badKeys, b.Unreadable)
	return b.Backup, err
}

// lastRan is the latest time that the room which was written last shows. A file's date would not do, as a member outlives its quorum.
func lastRan(lastWritten []room.Room) (last room.Millis) {
	for _, r := range lastWritten {
		last = max(last, room.MillisOf(r.Used), r.Attendance.Observed)
		for _, s := range r.Attendance.Stays {
			last = max(last, s.Opened)
		}
	}
	return last
}
