package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// LostBooks begins the names of the books that gather what disks have of lost history. Only room.Recover may read them.
const LostBooks = "~lost/"

// lostShares part the rooms, so that a disk's part of each fits a value of the store.
const lostShares = 256

// LostShareOf is how the names of the books with a room's lost history begin.
func LostShareOf(id string) string {
	return fmt.Sprintf("%s%02x/", LostBooks, crc32.ChecksumIEEE([]byte(id))%lostShares)
}

const (
	// booksKeptFor lets all the rooms of a dead relay share a read of its book.
	booksKeptFor = time.Second
	// backupsBooksKeptFor lets the pages of a backup share one.
	backupsBooksKeptFor = 30 * time.Second
)

type storedBook struct {
	Packed []byte `json:"gzip"`
}

func bookOp(name string, b room.Book) *pb.RequestOp {
	if len(b) == 0 {
		return deleteOp(layout.Books + name)
	}
	value, _ := json.Marshal(storedBook{b.Encode()}) // it has only plain fields
	return putOp(layout.Books+name, value)
}

func decodeBook(kv *mvccpb.KeyValue) (b room.Book, err error) {
	err = unmarshal(kv, func(value []byte) (err error) {
		var stored storedBook
		if err = json.Unmarshal(value, &stored); err == nil {
			b, err = room.DecodeBook(stored.Packed)
		}
		return err
	})
	return b, err
}

// WriteBook replaces the book that has a name, RELAY/PROCESS, if it is still at a revision. An empty book is deleted, and a missing one is at zero.
// It returns the revision at which it leaves the book. The condition keeps a delayed copy of an earlier call from replacing a later book.
func (s *Store) WriteBook(ctx context.Context, name string, revision int64, b room.Book) (_ int64, written bool, _ error) {
	key := layout.Books + name
	head := getOp(key)
	head.GetRequestRange().KeysOnly = true
	// The comparison is "not above", since a member that is over its quota refuses what expects a key to be missing.
	done, err := s.transact(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(key, revision)},
		Success: []*pb.RequestOp{bookOp(name, b), putOp(layout.Barrier, nil), head}, // the put is as in dropRange
		Failure: []*pb.RequestOp{head},
	})
	if err != nil {
		return revision, false, err
	}
	return firstIn(done.Responses[len(done.Responses)-1]).GetModRevision(), done.Succeeded, nil
}

// DropBooks deletes those whose names have a prefix, all at once, unless one is later than a revision.
func (s *Store) DropBooks(ctx context.Context, prefix string, revision int64) error {
	from := layout.Books + prefix
	unchanged := unwrittenSince(from, revision)
	unchanged.RangeEnd = prefixEnd(from)
	drop := []*pb.RequestOp{deleteRangeOp(from, string(unchanged.RangeEnd)), putOp(layout.Barrier, nil)} // the put is as in dropRange
	_, err := s.transact(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: drop})
	return err
}

// Books returns the revision of each book, by name.
func (s *Store) Books(ctx context.Context) (map[string]int64, error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(layout.Books), RangeEnd: prefixEnd(layout.Books), KeysOnly: true})
	revisions := map[string]int64{}
	for _, kv := range found.GetKvs() {
		revisions[strings.TrimPrefix(string(kv.Key), layout.Books)] = kv.ModRevision
	}
	return revisions, err
}

// Book returns one and its revision. It is empty if it is missing or damaged.
func (s *Store) Book(ctx context.Context, name string) (b room.Book, revision int64, _ error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(layout.Books + name)})
	for _, kv := range found.GetKvs() {
		books, _ := decodeAll([]*mvccpb.KeyValue{kv}, decodeBook, s.noteUnreadable)
		b, revision = slices.Concat(books...), kv.ModRevision
	}
	return b, revision, err
}

// shelf has some books' entries by room, and the pulse. It never changes.
type shelf struct {
	entries map[string][]room.Entry
	pulse   room.Millis
}

func (s shelf) of(r room.Room) (entries []room.Entry) {
	for _, e := range s.entries[r.ID] {
		if e.IsOf(r) {
			entries = append(entries, e)
		}
	}
	return entries
}

// shelf reads the books whose keys have a prefix. A revision of zero is the present.
func (from reader) shelf(ctx context.Context, prefix string, revision int64) (shelf, error) {
	const step = 8
	s := shelf{entries: map[string][]room.Entry{}}
	for page := (keyPage{RangeResponse: &pb.RangeResponse{More: true}}); page.More; {
		var err error
		if page, err = from.pageAfter(ctx, prefix, page.last, step, revision); err != nil {
			return s, err
		}
		isLost := func(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), layout.Books+LostBooks) }
		books, _ := decodeAll(slices.DeleteFunc(page.Kvs, isLost), decodeBook, from.note)
		for _, b := range books {
			for _, e := range b {
				s.entries[e.Room] = append(s.entries[e.Room], e)
			}
		}
	}
	found, err := from.read(ctx, &pb.RangeRequest{Key: []byte(layout.Pulse), Revision: revision})
	for _, kv := range found.GetKvs() {
		s.pulse = decodeOrZero[pulse](kv, from.note).ceased()
	}
	return s, err
}

// sharedShelf makes one read for all who ask within a time.
func (s *Store) sharedShelf(ctx context.Context, from reader, prefix string, revision int64, keptFor time.Duration) (shelf, error) {
	type key struct {
		prefix   string
		revision int64
	}
	read, _ := s.shelves.LoadOrStore(key{prefix, revision}, sync.OnceValues(func() (shelf, error) {
		found, err := from.shelf(context.WithoutCancel(ctx), prefix, revision)
		if err != nil {
			keptFor = 0
		}
		time.AfterFunc(keptFor, func() { s.shelves.Delete(key{prefix, revision}) })
		return found, err
	}))
	return read.(func() (shelf, error))()
}

// evidence implements room.Evidence for a room as it is stored.
type evidence struct {
	ctx   context.Context
	store *Store
	of    *room.Room
	err   error
}

// Consult lets a copy of a stored room read its books and pages. What the copy then shows holds only if failed returns nil.
func (s *Store) Consult(ctx context.Context, r *room.Room) (failed func() error) {
	return s.consult(ctx, r, new(r.Clone()))
}

func (s *Store) consult(ctx context.Context, r, stored *room.Room) (failed func() error) {
	e := &evidence{ctx: ctx, store: s, of: stored}
	r.Consult(e)
	return func() error { return e.err }
}

func (e *evidence) Books() (entries []room.Entry, pulse room.Millis) {
	for _, relay := range e.of.Bookkeepers() {
		found, err := e.store.sharedShelf(e.ctx, reader{e.store.readShort, e.store.noteUnreadable}, layout.Books+relay+"/", 0, booksKeptFor)
		entries, pulse, e.err = append(entries, found.of(*e.of)...), max(pulse, found.pulse), cmp.Or(e.err, err)
	}
	return entries, pulse
}

func (e *evidence) Earlier(since room.Millis) (_ []room.Stay, whole bool) {
	stays, err := e.store.EarlierStays(e.ctx, *e.of, Since(since))
	if errors.Is(err, ErrNotFound) { // another try finds what has become of the room
		err = ErrUnavailable
	}
	if !errors.Is(err, ErrUnreadable) {
		e.err = cmp.Or(e.err, err)
	}
	return stays, err == nil
}
