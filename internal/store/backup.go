package store

import (
	"context"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// backupPageBytes ends a page. The rooms that are being read by then still go into it, each of them whole.
	backupPageBytes = 2 << 20
	// recordBytes is what a room counts for, apart from its attendance.
	recordBytes = 2 << 10
	// RoomsAtOnce have their attendance written side by side.
	RoomsAtOnce = 16
	// inBacklog begins a cursor that is past the rooms. No ID has it.
	inBacklog = "/"
	// inErasures begins one that is past the backlog, whose keys begin with digits.
	inErasures = "//"
	// inJobs begins one that is past those too.
	inJobs = "///"
	// inRemains begins one in what deleted rooms have left, which is read just before the jobs.
	inRemains = "////"
)

// reader reads a running store, or the disk of a stopped member.
type reader struct {
	read func(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)
	note func(unreadable error)
}

func (s *Store) reader() reader { return reader{s.read, s.noteUnreadable} }

// Backup is what a store is rebuilt from, or a page of that.
type Backup struct {
	Rooms    []room.Room
	Backlog  []room.Batch
	Erasures []Erasure
	Jobs     room.Jobs
	Holders  []room.Holder
	Counter  room.JobCounter
	Archives []room.Archive
	Names    []room.ArchiveName
	// Unreadable has the keys of what it lacks.
	Unreadable []string
	Origin     Origin
	// Next, unless empty, is where the next page starts.
	Next string
}

// Backup returns the first page of the present, or the one at a page's Next and revision.
func (s *Store) Backup(ctx context.Context, next string, revision int64) (Backup, error) {
	b := backupReading{reader: s.reader(), Backup: Backup{Next: next}, revision: revision, live: s, readMany: s.transact}
	b.books = func() (shelf, error) {
		return s.sharedShelf(ctx, s.reader(), layout.Books, b.revision, backupsBooksKeptFor)
	}
	b.events, b.named = s.delivered != nil, s.Version() >= room.Lessons.Since
	err := b.fill(ctx, backupPageBytes)
	if err == nil {
		b.Origin, err = s.Origin(ctx, b.revision)
	}
	return b.Backup, err
}

// backupReading is a page that is being filled.
type backupReading struct {
	reader
	Backup
	revision int64
	live     *Store                // nil for a disk
	books    func() (shelf, error) // all, at that revision
	space    atomic.Int64          // in bytes
	// readMany is nil for a disk, whose reads do not wait.
	readMany func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)
	// These are as in room.Known.
	events, named bool
}

func (b *backupReading) fill(ctx context.Context, bytes int64) error {
	const firstStep, longestStep = 2 * RoomsAtOnce, 1024 // a few rooms may fill the page
	b.space.Store(bytes)
	for step := firstStep; ; {
		before := b.space.Load()
		add := b.addRooms
		switch {
		case strings.HasPrefix(b.Next, inRemains):
			add = b.addRemains
		case strings.HasPrefix(b.Next, inJobs):
			add = b.addJobs
		case strings.HasPrefix(b.Next, inErasures):
			add = b.addErasures
		case strings.HasPrefix(b.Next, inBacklog):
			add = b.addBacklog
		}
		if err := add(ctx, step); err != nil {
			return err
		} else if b.Next == "" || b.space.Load() <= 0 {
			return b.addCounter(ctx)
		}
		// The next step should fill the page, if its records are like these.
		left := b.space.Load()
		step = firstStep + int(min(left/max(1, (before-left)/int64(step)), longestStep-firstStep))
		if strings.Trim(b.Next, "/") == "" { // another kind begins
			step = firstStep
		}
	}
}

func (b *backupReading) addRooms(ctx context.Context, limit int) error {
	page, err := b.list(ctx, b.Next, limit, b.revision)
	if err != nil {
		return err
	}
	b.revision = page.Revision
	books, err := b.books()
	if err != nil {
		return err
	}
	rooms, lacking := page.Rooms, make([]bool, len(page.Rooms))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(runsAtOnce)
	for first := 0; first < len(rooms); {
		if b.space.Load() <= 0 {
			page.endAfter(first)
			break
		}
		run, lacks := runOf(rooms[first:]), lacking[first:]
		first += len(run)
		reads.Go(func() error { return b.complete(ctx, run, books, lacks) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, r := range page.Rooms {
		if b.Next = r.ID; r.Closed { // its record may still hold its last bill
			if last := r.LastEvents(); len(last.Events) > 0 {
				b.Backlog = append(b.Backlog, last)
			}
			continue
		}
		if b.Rooms = append(b.Rooms, r); lacking[i] {
			b.Unreadable = append(b.Unreadable, layout.Attendance+r.ID)
		}
	}
	if b.Unreadable = append(b.Unreadable, page.Unreadable...); !page.More {
		b.Next = inBacklog
	}
	return nil
}

func (b *backupReading) addBacklog(ctx context.Context, limit int) error {
	found, err := b.pageAfter(ctx, layout.Backlog, strings.TrimPrefix(b.Next, inBacklog), limit, b.revision)
	if err != nil {
		return err
	}
	batches, unreadable := decodeAll(found.Kvs, decodeBatch, b.note)
	b.Unreadable = append(b.Unreadable, unreadable...)
	for _, stored := range batches {
		b.Backlog = append(b.Backlog, stored.Batch)
	}
	b.Next = inBacklog + found.last
	b.space.Add(-found.bytes())
	if !found.More {
		b.Next = inErasures
	}
	return nil
}

// addErasures ends with the archives, which are few.
func (b *backupReading) addErasures(ctx context.Context, limit int) error {
	found, err := b.pageAfter(ctx, layout.Erasures, strings.TrimPrefix(b.Next, inErasures), limit, b.revision)
	if err != nil {
		return err
	}
	erasures, unreadable := decodeAll(found.Kvs, decodeJSON[Erasure], b.note)
	b.Erasures, b.Unreadable = append(b.Erasures, erasures...), append(b.Unreadable, unreadable...)
	b.Next = inErasures + found.last
	b.space.Add(-found.bytes())
	if found.More {
		return nil
	}
	if found, err = b.pageAfter(ctx, layout.ArchiveIDs, "", 0, b.revision); err != nil {
		return err
	}
	b.Names, unreadable = decodeAll(found.Kvs, decodeJSON[room.ArchiveName], b.note)
	b.Unreadable = append(b.Unreadable, unreadable...)
	if found, err = b.pageAfter(ctx, layout.Archives, "", 0, b.revision); err != nil {
		return err
	}
	b.Archives, unreadable = decodeAll(found.Kvs, decodeJSON[room.Archive], b.note)
	b.Unreadable, b.Next = append(b.Unreadable, unreadable...), inRemains
	return nil
}

// RestoreBacklog stores a backup's batches. A key follows from its batch, so a repeat adds none.
func (s *Store) RestoreBacklog(ctx context.Context, batches []room.Batch) error {
	for len(batches) > 0 {
		some := room.Fit(batches[:min(len(batches), maxOps)], room.RestoreBytes, room.Batch.Bytes)
		var writes []*pb.RequestOp
		for _, b := range some {
			writes = append(writes, batchOps(b)...)
		}
		if _, err := s.transact(ctx, &pb.TxnRequest{Success: writes}); err != nil {
			return err
		}
		batches = batches[len(some):]
	}
	return nil
}
