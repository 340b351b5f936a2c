// Package bills keeps a relay's book: the spans in which it heard each member, until a stored visit covers them.
// The book goes to the relay's disk and to the store, so that a bill needs no guess when the relay is lost. See journal/books.md.
package bills

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// NoteEvery is how often the book is brought up to date, and written to disk.
	NoteEvery = 2 * time.Second
	// A cluster stores a book in each storeEach at most, and each relay its own at least every storeLatest.
	storeEach, storeLatest = 250 * time.Millisecond, 10 * time.Second
	// callWithin spans an election in the store. What fails is tried again.
	callWithin = 3 * time.Second
)

// Store is what a Keeper needs of store.Store.
type Store interface {
	Update(ctx context.Context, id string, change store.Change) (room.Room, error)
	AddLateToDeleted(ctx context.Context, e room.Entry) (rest []room.Span, _ error)
	WriteBook(ctx context.Context, name string, revision int64, b room.Book) (_ int64, written bool, _ error)
	Books(ctx context.Context) (map[string]int64, error)
	Book(ctx context.Context, name string) (_ room.Book, revision int64, _ error)
	AddToBacklog(ctx context.Context, b room.Batch) error
	WriteHeartbeat(ctx context.Context, h room.Heartbeat) error
	DropBooks(ctx context.Context, prefix string, revision int64) error
	Identity() string
	Heartbeats(ctx context.Context) (room.Heartbeats, error)
	Relays(ctx context.Context) ([]store.Relay, error)
}

// Config is what a Keeper needs.
type Config struct {
	// Relay and Process name the book.
	Relay, Process string
	// Dir may be empty.
	Dir   string
	Store Store
	// Now is the cluster's time of day.
	Now func() time.Time
	// Rooms returns the records that the relay holds, and Heard what it has heard in one of those rooms.
	Rooms func() []room.Room
	Heard func(id string) room.Hearing
	// HasStore reports whether a quorum has answered lately.
	HasStore func() bool
	// Relays counts the cluster's.
	Relays func() int
	// Alive returns those of some other relays that answer. If it is nil, all do.
	Alive func(ctx context.Context, relays []string) []string
	// Sweeps reports whether this node settles the books of dead processes.
	Sweeps func(context.Context) bool
	// Doubted, which may be nil, is told of the spans that leave a book though no bill is known to have them.
	Doubted func(room.Entry)
	Log     *slog.Logger
}

// Keeper is safe for concurrent use.
type Keeper struct {
	config    Config
	onDisk    bool             // for save alone
	savedBeat room.Millis      // likewise
	stored    storedAt         // for store alone
	handing   handing          // likewise
	swept     map[string]int64 // for sweep alone: the books' revisions at its last round

	ledger     ledger // nil with no disk
	writing    sync.Mutex
	ledgerDue  chan struct{}
	ringLedger func()
	// owesBeat says that the store may have billed since the last heartbeat.
	owesBeat atomic.Bool

	toDisk, toStore                        lag
	diskWarning, storeWarning, waitWarning rate.Sometimes

	// mu is never held while a function of the Config runs.
	mu      sync.Mutex
	entries map[string][]*entry // by room
	noted   room.Millis         // when the last note began
	// beat is the last that the store took, from this process or the one before.
	beat room.Heartbeat
	// compared are the store's heartbeats at that time.
	compared room.Heartbeats
	// owesDisk says that the store may have gone back, so that what was recalled may have been billed.
	owesDisk bool
	// stop, unless zero, is when all nodes may last have been down, and unstarted are the relays that have been since.
	stop      room.Millis
	unstarted []string
	// blindStop, unless zero, is such a time of which this disk knows nothing.
	blindStop room.Millis
	unwritten room.Book     // to the ledger
	nextWrite chan struct{} // closed once a write of the ledger that has yet to begin is over
}

// lag times a copy of the book from the first try that has not ended well. So it shows one that hangs too.
type lag struct{ since atomic.Pointer[time.Time] }

func (l *lag) begin() { l.since.CompareAndSwap(nil, new(time.Now())) }
func (l *lag) end()   { l.since.Store(nil) }

func (l *lag) length() time.Duration {
	if since := l.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Unwritten returns for how long the disk, and a store that has a quorum, have not taken the book.
func (k *Keeper) Unwritten() (disk, store time.Duration) {
	return k.toDisk.length(), k.toStore.length()
}

// storedAt is what is known of the book in the store.
type storedAt struct {
	revision int64
	mayExist bool
}

// entry is a room's, with when to offer it to the store.
type entry struct {
	room.Entry
	// settled has, by member, the end of the last span that has left. The lesson may show that one again.
	settled map[string]room.Millis
	// covered are the spans that the last record settled. Some stay in the book for a while: see overBy.
	covered []room.Span
	// wait counts down the notes until the next offer, and pause is the wait after that.
	wait, pause int
	// recalled says that an earlier process heard it. Its spans stay apart from later ones, or the stop between them might be billed late.
	recalled bool
	// held says that the relay still follows the room, so that a span may be growing.
	held bool
	// labelled is the last lesson and metadata that went to the ledger.
	labelled room.Begun
	// joined are the stays that the record then had.
	joined []room.Stay
	// urgent says that the relay has lost the room, and has time of it that no stay will cover.
	urgent bool
}

// New returns a Keeper with the book that the process before has left on disk.
func New(config Config) *Keeper {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	k := &Keeper{config: config, entries: map[string][]*entry{}, ledgerDue: make(chan struct{}, 1), nextWrite: make(chan struct{}), owesDisk: true, stop: math.MaxInt64}
	if k.ringLedger = mailbox.Ring(k.ledgerDue); config.Dir != "" {
		k.ledger = ledgerFiles(filepath.Join(config.Dir, ledgerDir))
	}
	k.diskWarning.Interval, k.storeWarning.Interval, k.waitWarning.Interval = time.Minute, time.Minute, time.Minute
	k.recallHeartbeat()
	k.owesBeat.Store(true)
	for _, saved := range k.recall() {
		e := k.add(saved)
		e.recalled, e.urgent = true, len(e.Owned) > 0
	}
	return k
}

// Start must come before the relay writes any room, once it holds their records.
func (k *Keeper) Start(ctx context.Context) {
	k.noteOutrun()
	k.noteBlindStart(ctx)
	k.note()
	k.beatIfOwed(ctx) // first, since it may hand in what was recalled
	k.store(ctx)      // whoever ends those visits meanwhile should know what the disk does
}

// Run keeps the book until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	// Neither a slow store nor a slow disk may hold up the other.
	toSave, toStore := make(chan struct{}, 1), make(chan struct{}, 1)
	tasks.Go(func() {
		for range toSave {
			k.save()
			k.saveHeartbeat()
		}
	})
	tasks.Go(func() {
		for {
			select {
			case <-k.ledgerDue:
				k.writeBills()
			case <-ctx.Done():
				return
			}
		}
	})
	tasks.Go(func() {
		var last time.Time
		for range toStore {
			if time.Since(last) >= min(time.Duration(k.config.Relays())*storeEach, storeLatest)-NoteEvery/2 {
				last = time.Now()
				k.store(ctx)
			}
		}
	})
	tasks.Go(func() {
		for wait.Sleep(ctx, sweepEvery) {
			k.sweep(ctx)
		}
	})
	for ticker := time.NewTicker(NoteEvery); ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		k.note()
		for _, noted := range []chan struct{}{toSave, toStore} {
			select {
			case noted <- struct{}{}:
			default:
			}
		}
	}
	close(toSave)
	close(toStore)
	tasks.Wait()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	k.store(last)
	k.saveHeartbeat()
}

func (k *Keeper) add(saved room.Entry) *entry {
	e := &entry{Entry: saved, wait: firstPause, pause: firstPause}
	k.entries[e.Room] = append(k.entries[e.Room], e)
	return e
}

// note adds what the relay has heard, and drops what its records show to be billed.
func (k *Keeper) note() {
	began, rooms, hasStore := room.MillisOf(k.config.Now()), k.config.Rooms(), k.config.HasStore()
	followed := make(map[*entry]bool, len(rooms))
	for _, r := range rooms {
		heard, now := k.config.Heard(r.ID), room.MillisOf(k.config.Now())
		k.mu.Lock()
		k.take(r, heard, now)
		for _, e := range k.entries[r.ID] {
			if e.IsOf(r) {
				if followed[e], e.held = true, true; !e.recalled {
					if k.label(e, r); hasStore {
						e.Checked, e.Lesson = now, max(e.Lesson, r.Outbox.Lesson)
					}
				}
				e.urgent = e.urgent && r.Owner != k.config.Relay // or it will store them as the owner
				e.count(k.review(e, r, now) && hasStore)
			}
		}
		k.mu.Unlock()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.noted = began; len(k.entries) > 0 || k.beat.HasBook {
		k.owesBeat.Store(true)
	}
	for id, entries := range k.entries {
		for _, e := range entries {
			if !followed[e] {
				e.letGo(began)
				e.count(hasStore)
			}
		}
		if k.entries[id] = slices.DeleteFunc(entries, func(e *entry) bool { return len(e.Spans) == 0 && (!e.held || e.recalled) }); len(k.entries[id]) == 0 {
			delete(k.entries, id)
		}
	}
}

// letGo is for a room that the relay does not follow. It may miss that a member ceases to count, so nothing that it hears later continues these spans.
func (e *entry) letGo(now room.Millis) {
	for i := 0; e.held && i < len(e.Spans); i++ {
		e.Cut(e.Spans[i].Member, now)
	}
	e.held = false
}

// label notes a record's running lesson, and tells the ledger of its metadata and its joins. It needs mu held.
func (k *Keeper) label(e *entry, r room.Room) {
	running := r.Running()
	if running.Started == 0 {
		return
	}
	if !slices.Contains(e.Lessons, running) {
		e.Lessons = append(e.Lessons, running)
	}
	news := room.Entry{Room: e.Room, Identity: e.Identity}
	if labelled := r.Labelled(); labelled != e.labelled {
		e.labelled, news.Lessons = labelled, []room.Begun{labelled}
	}
	for _, s := range r.Attendance.Stays {
		if s.Open() && !slices.ContainsFunc(e.joined, func(known room.Stay) bool { return known.Member == s.Member && known.From == s.From }) {
			news.Stays = append(news.Stays, s)
		}
	}
	if e.joined = r.Attendance.Stays; len(news.Lessons)+len(news.Stays) > 0 {
		k.record(news)
	}
}

// take adds what was heard under a record. The lesson may have the next life's already, which the entry refuses.
func (k *Keeper) take(r room.Room, heard room.Hearing, now room.Millis) {
	if len(heard.Spans) == 0 {
		return
	}
	i := slices.IndexFunc(k.entries[r.ID], func(e *entry) bool { return e.IsOf(r) && !e.recalled })
	if i < 0 {
		i = len(k.entries[r.ID])
		k.add(room.NewEntry(r))
	}
	e := k.entries[r.ID][i]
	heard.Spans = slices.DeleteFunc(heard.Spans, func(s room.Span) bool { return s.Until <= e.settled[s.Member] })
	if e.Merge(heard); r.Owner == k.config.Relay {
		e.Own(cmp.Or(k.noted, now), now)
	}
}

// Lose comes before the relay applies the record that ends its time as a room's owner. One that was cut off may have served the room long after it moved.
// Next has only its ID if it no longer names the relay.
func (k *Keeper) Lose(owned, next room.Room) {
	heard, now := k.config.Heard(owned.ID), room.MillisOf(k.config.Now())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.take(owned, heard, now)
	for _, e := range k.entries[owned.ID] {
		_, late := next.Unbilled(e.Entry)
		e.urgent = e.urgent || len(late) > 0 && e.IsOf(next)
	}
	k.reviewAll(owned, now)
	k.reviewAll(next, now)
}

// Review drops what a record shows to be billed. A room that the relay has just let go may be deleted before the next note.
func (k *Keeper) Review(r room.Room) {
	now := room.MillisOf(k.config.Now())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.reviewAll(r, now)
}

func (k *Keeper) reviewAll(r room.Room, now room.Millis) {
	for _, e := range k.entries[r.ID] {
		if e.IsOf(r) {
			k.review(e, r, now)
		}
	}
}

// Complete adds to an owner's presence what its lesson has forgotten, or the process before had heard.
func (k *Keeper) Complete(r room.Room, present room.Presence) room.Presence {
	k.mu.Lock()
	defer k.mu.Unlock()
	present.Hearing = present.Hearing.Clone()
	for _, e := range k.entries[r.ID] {
		if e.IsOf(r) {
			spans, late := r.Unbilled(e.Entry) // a billed one must not join the next
			if k.isHeldBack(e) && len(late) > 0 {
				spans, present.Withheld = without(spans, late), true
			}
			present.Hearing.Merge(room.Hearing{Life: e.Life, Spans: spans, Watched: e.Watched})
		}
	}
	return present
}

// all must be used with mu held.
func (k *Keeper) all(yield func(*entry) bool) {
	for _, entries := range k.entries {
		for _, e := range entries {
			if len(e.Spans) > 0 && !yield(e) {
				return
			}
		}
	}
}

// book returns the entries that pass a test.
func (k *Keeper) book(test func(*entry) bool) (b room.Book) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for e := range k.all {
		if test(e) {
			b = append(b, e.Clone())
		}
	}
	return b
}

// store leaves out the rooms for which the relay has only stood by, since their owners' books have them.
func (k *Keeper) store(ctx context.Context) {
	defer k.beatIfOwed(ctx)
	b := k.book(func(e *entry) bool { return len(e.Owned) > 0 })
	if len(b) == 0 && !k.stored.mayExist || !k.config.HasStore() {
		k.toStore.end()
		return
	}
	k.toStore.begin()
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	for written := false; !written; { // a write whose answer was lost, or the sweep, has changed the revision
		var err error
		k.stored.revision, written, err = k.config.Store.WriteBook(ctx, k.config.Relay+"/"+k.config.Process, k.stored.revision, b)
		if k.stored.mayExist = len(b) > 0 || !written; err != nil {
			k.storeWarning.Do(func() { k.config.Log.Warn("the book of attendance is not in the store", "error", err) })
			return // the next is as good
		}
	}
	k.toStore.end()
}
