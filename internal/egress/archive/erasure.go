package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// NoteFolder holds an empty file for each erasure, for good. A writer looks there after it has written, so no erasure is undone whichever comes first.
type NoteFolder string

// Nodes and recorders may have keys for different folders.
const (
	RecordingNotes NoteFolder = "erased/"
	ReportNotes    NoteFolder = "reports/erased/"
)

// Of is the folder of one room's notes.
func (n NoteFolder) Of(id string) string { return string(n) + Escape(id) + "/" }

const jobNote, sessionNote, periodMark = "job-", "session-", "~"

// isNote reports whether a file is a note whose own name begins so.
func isNote(name, kind string) bool {
	folder := NoteFolder(path.Dir(path.Dir(name)) + "/")
	return (folder == RecordingNotes || folder == ReportNotes) && strings.HasPrefix(path.Base(name), kind)
}

// Notes are one room's.
type Notes struct {
	Jobs room.Jobs
	// Sessions names the recordings' folders and the lessons that may have had more elsewhere when the archive alone was erased.
	Sessions []string
	// Made has the time of each of those notes.
	Made []time.Time
	// Dated and DatedThen are from earlier releases, and void only their files: see datedNotes.
	Dated, DatedThen time.Time
	// Misdated says that one of those was named by a clock that was ahead.
	Misdated bool
}

// Read lists a room's.
func (n NoteFolder) Read(ctx context.Context, a Archive, id string) (notes Notes, err error) {
	files, err := a.Files(ctx, n.Of(id))
	for _, file := range files {
		j, name := room.Job{Room: id, Asked: max(0, room.MillisOf(file.Made))}, path.Base(file.Name)
		name, period, _ := strings.Cut(name, periodMark)
		_, _ = fmt.Sscanf(period, "%d-%d", &j.From, &j.Until) // or else it has none
		if session, is := strings.CutPrefix(name, sessionNote); is {
			notes.Sessions, notes.Made = append(notes.Sessions, session), append(notes.Made, file.Made)
		} else if fields, _ := fmt.Sscanf(name, jobNote+"%d-%d%s", &j.Number, &j.Lesson, &j.Member); fields >= 2 {
			notes.Jobs = append(notes.Jobs, j)
		}
	}
	notes.Dated, notes.DatedThen, notes.Misdated = datedNotes(files)
	return notes, err
}

// Rooms returns those that have any.
func (n NoteFolder) Rooms(ctx context.Context, a Archive) (map[string]bool, error) {
	folders, err := a.Folders(ctx, string(n))
	rooms := map[string]bool{}
	for _, folder := range folders {
		if name := path.Base(folder); name[0] != '.' {
			rooms[Unescape(name)] = true
		}
	}
	return rooms, err
}

// cleared returns the rooms of which this archive alone has been erased.
func (n NoteFolder) cleared(ctx context.Context, a Archive) (map[string]bool, error) {
	files, err := a.Files(ctx, string(n))
	rooms := map[string]bool{}
	for _, file := range files {
		if isNote(file.Name, sessionNote) {
			rooms[Unescape(path.Base(path.Dir(file.Name)))] = true
		}
	}
	return rooms, err
}

// Filter returns what erasures leave of a file: no name, the file itself, or less under another name. It calls read only if anything may be left.
type Filter func(name string, read func() ([]byte, error)) (left string, data []byte, err error)

// then passes what is left through another. Either may be nil.
func (f Filter) then(next Filter) Filter {
	if f == nil {
		return next
	} else if next == nil {
		return f
	}
	return func(name string, read func() ([]byte, error)) (string, []byte, error) {
		left, data, err := f(name, read)
		if left == "" || err != nil {
			return "", nil, err
		}
		return next(left, func() ([]byte, error) { return data, nil })
	}
}

// FilterOf reads an archive's notes for one folder. It returns nil for one that is not of its kind.
type FilterOf func(ctx context.Context, a Archive, folder string) (Filter, error)

// Apply leaves the note of a job, and then erases.
func (n NoteFolder) Apply(ctx context.Context, a Archive, j room.Job, erase func() error) error {
	note := fmt.Sprintf("%s%d-%d%s", n.Of(j.Room)+jobNote, j.Number, j.Lesson, j.Aliased().Member)
	if j.Until != 0 {
		note += fmt.Sprintf("%s%d-%d", periodMark, j.From, j.Until)
	}
	return withNote(ctx, a, note, erase)
}

// ApplySession is Apply for one session's folder, which has that name within its room.
func (n NoteFolder) ApplySession(ctx context.Context, a Archive, id, session string, erase func() error) error {
	return withNote(ctx, a, n.Of(id)+sessionNote+session, erase)
}

func withNote(ctx context.Context, a Archive, note string, erase func() error) error {
	if err := Ensure(ctx, a, note, nil); err != nil {
		// A full archive must still be erasable, and that may make space for the note.
		if failed := erase(); Ensure(ctx, a, note, nil) != nil {
			return cmp.Or(failed, err)
		}
	}
	return erase()
}

// ErrLocked says that files are hidden, and not yet gone for good.
var ErrLocked = errors.New("the bucket's Object Lock keeps files, which are now hidden: repeat the removal once their retention has ended")

// UnlessLocked lets a writer go on. The job stays pending, since the archive fails in it.
func UnlessLocked(err error) error {
	if errors.Is(err, ErrLocked) {
		return nil
	}
	return err
}

// Removals runs some at a time. One that fails stops no other.
type Removals struct {
	group errgroup.Group
	once  sync.Once
	mu    sync.Mutex
	err   error
}

// Go waits for a turn.
func (r *Removals) Go(remove func() error) {
	r.once.Do(func() { r.group.SetLimit(drainers) })
	r.group.Go(func() error {
		err := remove()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.err = Worse(r.err, err)
		return nil
	})
}

// Wait returns the worst failure.
func (r *Removals) Wait() error {
	_ = r.group.Wait() // each has noted its own
	return r.err
}

// Worse returns the first failure. ErrLocked counts only if there is no other, since it says that all is hidden.
func Worse(errs ...error) error {
	for _, err := range errs {
		if UnlessLocked(err) != nil {
			return err
		}
	}
	return cmp.Or(errs...)
}

// Void removes a file that came after its erasure. One that is locked must not hold up what follows it.
func Void(ctx context.Context, a Archive, name string) error {
	_, err := a.Remove(ctx, name)
	return UnlessLocked(err)
}

type withHidden struct{}

// WithHidden has listings include what cannot be read and still takes space: a bucket's hidden versions, and a directory's half-written files.
// Whoever promises that files are gone must list with it.
func WithHidden(ctx context.Context) context.Context {
	return context.WithValue(ctx, withHidden{}, true)
}

func listsHidden(ctx context.Context) bool { return ctx.Value(withHidden{}) != nil }
