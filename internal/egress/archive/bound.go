package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// An archive that cannot be used is looked at each retryEvery, and any other each recheckEvery.
	retryEvery, recheckEvery = time.Second, time.Minute
	checkWithin              = 5 * time.Second
)

// Binding is what ties a node or a recorder to the cluster's archive.
type Binding struct {
	Kind room.HolderKind
	// Archive was opened at Location.
	Archive  Archive
	Location string
	// Offer is store.Store.OfferArchive.
	Offer func(context.Context, room.ArchiveName) (room.ArchiveAnswer, error)
	// Last is the name that an earlier process had, at this location. A rebuilt store knows of none until its restore.
	Last room.ArchiveName
	// OnUse, unless nil, is told of each name under which the archive is found.
	OnUse func(room.ArchiveName)
	Log   *slog.Logger
}

// Bound is an Archive whose calls fail unless they reach the one that the cluster names. Any goroutine may call it.
type Bound struct {
	Binding
	wake    chan struct{}
	checked chan struct{} // is closed after the first Check
	settle  func()
	parting Turns

	mu        sync.Mutex
	name      room.ArchiveName
	hint      string   // the ID that was last heard of
	doubted   bool     // it differed from name's
	locations []string // to look at
	found     found
	failure   error // why found cannot be used
}

// found is an archive, and the IDs that it had if one was the name's.
type found struct {
	Archive
	location, place string
	ids             []string
}

// Bind returns one whose calls wait for the first Check.
func Bind(binding Binding) *Bound {
	b := &Bound{
		Binding: binding, wake: make(chan struct{}, 1), checked: make(chan struct{}), parting: make(Turns, 1), doubted: true, locations: []string{binding.Location},
		found: found{Archive: binding.Archive, location: binding.Location}, failure: errors.New("the archive has yet to be identified"),
	}
	b.settle = sync.OnceFunc(func() { close(b.checked) })
	return b
}

// Hint passes on the ID that the cluster is said to name. If that is news, the store is asked.
func (b *Bound) Hint(id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.doubted = b.doubted || id != b.name.ID; b.doubted && id != b.hint {
		b.rouse()
	}
	b.hint = id
}

// Follow gives the locations that the nodes now have as their setting.
func (b *Bound) Follow(locations []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(locations) > 0 && !slices.Equal(locations, b.locations) {
		b.locations = locations
		b.rouse()
	}
}

func (b *Bound) rouse() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// Run checks whenever that may be due, until ctx ends.
func (b *Bound) Run(ctx context.Context) {
	warn := rate.Sometimes{Interval: time.Minute}
	for checkedAt := (time.Time{}); ctx.Err() == nil; wait.Sleep(ctx, retryEvery/10) { // relays that disagree may wake it all the time
		b.mu.Lock()
		due := b.doubted || b.failure != nil || time.Since(checkedAt) >= recheckEvery
		b.mu.Unlock()
		if due {
			if err := b.Check(ctx); err != nil && ctx.Err() == nil {
				warn.Do(func() { b.Log.Warn("the archive cannot be used yet", "error", err) })
			}
			checkedAt = time.Now()
		}
		select {
		case <-ctx.Done():
		case <-b.wake:
			checkedAt = time.Time{}
		case <-time.After(retryEvery):
		}
	}
}

// Check learns the name if that is in doubt, and looks for its archive. Only one goroutine may call it. A store that is down changes nothing.
func (b *Bound) Check(ctx context.Context) error {
	defer b.settle()
	b.mu.Lock()
	name, doubted, present, locations := b.name, b.doubted, b.found, b.locations
	b.doubted = false
	b.mu.Unlock()
	if doubted || name.ID == "" {
		fresh, err := b.ask(ctx, present, cmp.Or(name.ID, b.Last.ID))
		b.mu.Lock()
		if b.doubted = b.doubted || err != nil; err == nil {
			name, b.name = fresh, fresh
		}
		if !slices.Contains(present.ids, name.ID) { // at once, since the search may be slow
			b.failure, b.found.ids = cmp.Or(err, notOurs(present.location, name.ID)), nil
		}
		b.mu.Unlock()
		if name.ID == "" {
			return err
		}
	}
	if i := slices.Index(locations, present.location); i > 0 {
		locations = slices.Concat(locations[i:], locations[:i])
	}
	var failure error
	for _, location := range locations {
		next, err := b.look(ctx, present, location, name)
		if failure = cmp.Or(failure, err); err == nil {
			b.use(next, name)
			return nil
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil { // or else each call finds out for itself
		b.failure = failure
	}
	return failure
}

func (b *Bound) use(next found, name room.ArchiveName) {
	b.mu.Lock()
	isNews := b.failure != nil || b.found.location != next.location || b.Last.ID != name.ID
	b.found, b.failure, b.Last = next, nil, name
	b.mu.Unlock()
	if name.Location = next.location; isNews && b.OnUse != nil {
		b.OnUse(name)
	}
}

// ask offers the archive, and marks it first if the cluster has none and it is new.
func (b *Bound) ask(ctx context.Context, present found, last string) (room.ArchiveName, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*checkWithin)
	defer cancel()
	offer := room.ArchiveName{Kind: b.Kind, ID: last, Location: PlaceOf(present.location)}
	answer, err := b.Offer(ctx, room.ArchiveName{Kind: b.Kind, Location: offer.Location}) // first, so that an archive which hangs hides no name
	if err != nil {
		return answer.Name, fmt.Errorf("the cluster cannot say which archive is its own: %w", err)
	} else if answer.Name.ID != "" {
		return answer.Name, nil
	}
	d, isDirectory := present.Archive.(*directory)
	if unmounted := isDirectory && !d.isMarked() && (answer.Used || last != "" || b.Last.Location != ""); unmounted && last == "" {
		return answer.Name, d.notMounted()
	} else if !unmounted {
		ids, err := mark(ctx, present.Archive)
		if err != nil {
			return answer.Name, err
		} else if !slices.Contains(ids, last) {
			offer.ID = ids[0]
		}
	}
	answer, err = b.Offer(ctx, offer)
	return answer.Name, err
}

func (b *Bound) look(ctx context.Context, present found, location string, name room.ArchiveName) (next found, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	if next = present; location != present.location {
		if next.Archive, err = Open(location); err != nil {
			return next, err
		}
	}
	next.location = location
	next.ids, err = idsOf(ctx, next.Archive)
	if d, isDirectory := next.Archive.(*directory); isDirectory {
		next.Archive = &directory{root: d.root, id: name.ID}
	} else if err == nil && len(next.ids) == 0 && PlaceOf(location) == name.Location { // a lifecycle rule has removed its markers
		next.ids, err = mark(ctx, next.Archive, name.ID)
	}
	if err == nil && !slices.Contains(next.ids, name.ID) {
		err = notOurs(location, name.ID)
	}
	if err != nil {
		return next, err
	}
	if d, isDirectory := next.Archive.(*directory); isDirectory && location != name.Location {
		b.partFromOriginal(ctx, d, name.Location)
	}
	place, err := Locate(ctx, next.Archive)
	next.place = place.ID
	return next, err
}

// partFromOriginal keeps a clone from answering for an original that is still mounted. That may hang, and must not stop this one's use.
func (b *Bound) partFromOriginal(ctx context.Context, d *directory, named string) {
	ctx, cancel := context.WithTimeout(ctx, checkWithin/2)
	defer cancel()
	_, _ = InTurn(ctx, b.parting, func() (any, error) {
		original := &directory{root: named}
		theirs, away := Locate(ctx, original)
		own, err := Locate(ctx, d)
		if err = cmp.Or(away, err); err == nil && own.ID == theirs.ID && !IsDirectory(d, named) {
			err = d.partFrom(ctx, original)
		}
		return nil, err
	})
}

// Identity returns the ID that the cluster names, if that is known. Once its archive has been found, it adds all of that one's.
func (b *Bound) Identity() (named string, all []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.name.ID, b.found.ids
}

// Where returns the location at which it was last found.
func (b *Bound) Where() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.found.location
}

// PlaceID is empty unless the archive has been found. It does not wait for that.
func (b *Bound) PlaceID() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		return ""
	}
	return b.found.place
}

func (b *Bound) current(ctx context.Context) (found, error) {
	select {
	case <-b.checked:
	case <-ctx.Done():
		return found{}, ctx.Err()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.found, b.failure
}

// through fails a call if the archive has stopped being the cluster's meanwhile. A move may not see what that wrote.
func through[T any](ctx context.Context, b *Bound, call func(Archive) (T, error)) (result T, err error) {
	before, err := b.current(ctx)
	if err != nil {
		return result, err
	}
	result, err = call(before.Archive)
	after, failure := b.current(context.WithoutCancel(ctx))
	if failure == nil && after.location != before.location {
		failure = fmt.Errorf("the archive has just moved to %s", after.location)
	}
	return result, cmp.Or(failure, err)
}

// Create implements Archive.
func (b *Bound) Create(ctx context.Context, name string, data []byte) error {
	_, err := through(ctx, b, func(a Archive) (any, error) { return nil, a.Create(ctx, name, data) })
	return err
}

// Read implements Archive.
func (b *Bound) Read(ctx context.Context, name string) ([]byte, error) {
	return through(ctx, b, func(a Archive) ([]byte, error) { return a.Read(ctx, name) })
}

// Files implements Archive.
func (b *Bound) Files(ctx context.Context, folder string) ([]File, error) {
	return through(ctx, b, func(a Archive) ([]File, error) { return a.Files(ctx, folder) })
}

// Folders implements Archive.
func (b *Bound) Folders(ctx context.Context, folder string) ([]string, error) {
	return through(ctx, b, func(a Archive) ([]string, error) { return a.Folders(ctx, folder) })
}

// Remove implements Archive.
func (b *Bound) Remove(ctx context.Context, name string) (int, error) {
	return through(ctx, b, func(a Archive) (int, error) { return a.Remove(ctx, name) })
}

// Withdraw implements Archive.
func (b *Bound) Withdraw(ctx context.Context, name string) error {
	_, err := through(ctx, b, func(a Archive) (any, error) { return nil, a.Withdraw(ctx, name) })
	return err
}
