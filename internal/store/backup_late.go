package store

import (
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a running store's backup has no late bill that the store has not made itself. The two would part that time differently, under other IDs.
// So such a backup has the store bill what the books have late. What the store does not take, it bills later, like any time after the backup.

var errChangedSince = errors.New("store: the room has changed since the backup's revision")

// withLateBills returns a room as its running store has it once some entries are billed, with their events.
func (b *backupReading) withLateBills(ctx context.Context, r room.Room, entries []room.Entry) room.Room {
	if b.live == nil {
		return r
	}
	entries = b.billable(ctx, slices.DeleteFunc(slices.Clone(entries), func(e room.Entry) bool {
		_, late := r.Unbilled(e)
		return len(late) == 0
	}))
	if len(entries) == 0 {
		return r
	}
	var billed room.Room
	_, err := b.live.Update(ctx, r.ID, func(stored *room.Room) error {
		if stored.Revision != r.Revision {
			return errChangedSince
		}
		for _, e := range entries {
			stored.AddLate(e)
		}
		billed = stored.Clone()
		return nil
	})
	if err != nil {
		return r
	}
	return billed
}

// billable leaves out the entries that a running store's lost history may have billed.
func (b *backupReading) billable(ctx context.Context, entries []room.Entry) []room.Entry {
	if b.live == nil || len(entries) == 0 {
		return entries
	}
	all, err := b.live.Heartbeats(ctx)
	return slices.DeleteFunc(slices.Clone(entries), func(e room.Entry) bool {
		return err != nil || e.BeginsBefore(all.Since(0).Until) || all.MayHaveBilled(e)
	})
}

// addRemains gives a backup the late bills of deleted rooms. It saves no remains, since they would not show what their store went on to bill.
func (b *backupReading) addRemains(ctx context.Context, limit int) error {
	found, err := b.pageAfter(ctx, layout.Remains, strings.TrimPrefix(b.Next, inRemains), limit, b.revision)
	if err != nil {
		return err
	}
	books, err := b.books()
	if err != nil {
		return err
	}
	for _, kv := range found.Kvs {
		m, key, revision := decodeOrZero[room.Remains](kv, b.note), string(kv.Key), kv.ModRevision
		for _, e := range b.billable(ctx, books.entries[m.Room]) {
			late, _ := m.AddLate(e)
			if len(late.Events) == 0 {
				continue
			}
			if b.live != nil {
				unchanged := modified(key, pb.Compare_EQUAL, revision)
				done, err := b.live.transact(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: append(batchOps(late), jsonOp(key, m))})
				if err != nil || !done.Succeeded {
					break
				}
				revision = done.Header.Revision
			}
			b.Backlog = append(b.Backlog, late)
		}
	}
	b.Next = inRemains + found.last
	if b.space.Add(-found.bytes()); !found.More {
		b.Next = inJobs
	}
	return nil
}
