package store

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// sharedPages of attendance are read in one call, for a run of rooms. Each such room is one operation of it.
	sharedPages = maxOps
	runsAtOnce  = 8
	// billsAtOnce are made for a run, since a late one takes two calls.
	billsAtOnce = 4
)

// runOf returns the first rooms that can share a read, or else one that has too many pages for that.
func runOf(rooms []room.Room) []room.Room {
	pages := 0
	for i, r := range rooms {
		if pages += r.Attendance.Pages; i > 0 && (pages > sharedPages || i == sharedPages) {
			return rooms[:i]
		}
	}
	return rooms
}

// complete gives each room of a run its form in a backup, and notes those that lack some attendance.
func (b *backupReading) complete(ctx context.Context, run []room.Room, books shelf, lacking []bool) error {
	pages, err := b.pagesOfRun(ctx, run)
	if err != nil {
		return err
	}
	var bills errgroup.Group
	bills.SetLimit(billsAtOnce)
	for i, r := range run {
		lacking[i] = r.Restoring.Done > 0 || len(pages[i]) != r.Attendance.Pages
		bills.Go(func() error {
			known := room.Known{Entries: books.of(r), Pulse: books.pulse, Stays: room.StaysIn(pages[i]), Damaged: lacking[i]}
			known.Events, known.Named, known.Live = b.events, b.named, b.live != nil
			run[i] = b.withLateBills(ctx, r, known.Entries).ForBackup(known)
			b.space.Add(-int64(recordBytes + run[i].BillBytes()))
			return nil
		})
	}
	return bills.Wait()
}

// pagesOfRun returns each room's sound pages.
func (b *backupReading) pagesOfRun(ctx context.Context, run []room.Room) ([][]room.Page, error) {
	pages := make([][]room.Page, len(run))
	var shared []*pb.RequestOp
	var sharers []int
	for i, r := range run {
		if n := r.Attendance.Pages; b.readMany != nil && n > 0 && n <= sharedPages {
			read := getOp(pageKey(r.ID, 0))
			read.GetRequestRange().RangeEnd, read.GetRequestRange().Revision = []byte(pageKey(r.ID, n)), b.revision
			shared, sharers = append(shared, read), append(sharers, i)
			continue
		}
		var err error
		if pages[i], err = b.pages(ctx, r, nil, b.revision); err != nil && !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
	}
	if len(shared) == 0 {
		return pages, nil
	}
	found, err := b.readMany(ctx, &pb.TxnRequest{Success: shared})
	if err != nil {
		return nil, err
	}
	for op, i := range sharers {
		pages[i], _ = decodeAll(found.Responses[op].GetResponseRange().GetKvs(), decodeJSON[room.Page], b.note)
	}
	return pages, nil
}
