package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// noticeWithin is many times what nodes and recorders take to hear of a new name.
const noticeWithin = 3 * time.Second

// Unannounced holds a mark for each take whose event has yet to be stored.
const Unannounced = "unannounced/"

// Move changes which archive is the cluster's. It removes and replaces nothing but what was erased, and may be repeated after any failure.
type Move struct {
	// Names are the cluster's, as they are.
	Names []room.ArchiveName
	// Only, unless empty, is the one kind to move.
	Only room.HolderKind
	// Rename is store.Store.MoveArchive.
	Rename func(replaces string, next room.ArchiveName) error
	// Hold lists a holder, as Registry.Work does.
	Hold func(room.Holder) error
	// Forget is store.Store.ForgetHolder.
	Forget func(id string) error
	// Switched is told of each kind that TO has just become the archive of.
	Switched func(room.HolderKind)
	Progress func(Copied)
	// Filters has one for each kind of file.
	Filters []FilterOf
	// Sweeps apply an archive's notes of one room to its files of a kind.
	Sweeps map[room.HolderKind]func(ctx context.Context, a Archive, id string) error
}

func (m Move) names() []room.ArchiveName {
	return slices.DeleteFunc(slices.Clone(m.Names), func(n room.ArchiveName) bool { return m.Only != "" && n.Kind != m.Only })
}

// contents are the folders to copy, with the notes of erasures first. No erasure would reach one kind's files in the other's archive.
func (m Move) contents() []string {
	switch m.Only {
	case room.ReportsArchive:
		return []string{"reports/"}
	case room.RecordingsArchive:
		return []string{string(RecordingNotes), Rooms}
	}
	return []string{string(RecordingNotes), "reports/", Rooms}
}

var errWhichKind = errors.New("reports and recordings have different archives: say which you mean, with --only")

// New names an archive, and copies nothing.
func (m Move) New(ctx context.Context, to string) error {
	names := m.names()
	if len(names) == 2 && names[0].ID != names[1].ID && names[0].Location != names[1].Location {
		return errWhichKind
	}
	a, err := Open(to)
	if err != nil {
		return err
	}
	has, err := idsOf(ctx, a)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return errors.New("the cluster names no archive yet: the first node or recorder that is given one names it")
	}
	id := newID()
	for _, name := range names {
		if slices.Contains(has, name.ID) && name.Location == PlaceOf(FullLocation(to)) && !name.Moving { // a repeat
			continue
		}
		if _, err := mark(ctx, a, id); err != nil {
			return err
		}
		if err := m.Rename(name.ID, room.ArchiveName{Kind: name.Kind, ID: id, Location: PlaceOf(FullLocation(to))}); err != nil {
			return err
		}
		m.Switched(name.Kind)
	}
	return nil
}

// side is one of a move's two archives.
type side struct {
	lister
	ids []string
}

func openSide(ctx context.Context, location string) (s side, err error) {
	a, err := Open(location)
	if err == nil {
		s.lister = a.(lister)
		s.ids, err = idsOf(ctx, a)
	}
	return s, err
}

func (s side) has(name room.ArchiveName) bool { return slices.Contains(s.ids, name.ID) }

// placesOf marks the target, and makes sure that it is another place.
func placesOf(ctx context.Context, from, to side) (source, target Place, err error) {
	source, _ = Locate(ctx, from.lister) // a directory of version 0.5 has no marker, and is no holder
	if _, err = mark(ctx, to.lister); err == nil {
		target, err = Locate(ctx, to.lister)
	}
	if err != nil || target.ID != source.ID {
		return source, target, err
	}
	if d, isDirectory := to.lister.(*directory); !isDirectory {
		err = errSamePlace
	} else if err = d.partFrom(ctx, from.lister); err == nil {
		target, err = Locate(ctx, d)
	}
	return source, target, err
}

func withPlace(copied []string, place Place) []string {
	copied = append(slices.DeleteFunc(slices.Clone(copied), func(id string) bool { return id == place.ID }), place.ID)
	return copied[max(0, len(copied)-room.MaxCopied):]
}

// Copy copies what TO lacks. Where FROM is the cluster's archive, it then names TO, and copies again what came meanwhile.
// If TO is that already, it only copies.
func (m Move) Copy(ctx context.Context, fromLocation, toLocation string) (_ Copied, err error) {
	from, err := openSide(ctx, fromLocation)
	to, failed := openSide(ctx, toLocation)
	if err := cmp.Or(err, failed); err != nil {
		return Copied{}, err
	}
	names := slices.DeleteFunc(m.names(), func(n room.ArchiveName) bool { return !from.has(n) && !to.has(n) })
	if len(names) == 0 {
		return Copied{}, errors.New("neither is the cluster's archive: see `brightrelay archive show`, and mount it; if it is lost or this is a trial, give --new")
	} else if len(names) < len(m.names()) {
		return Copied{}, errWhichKind
	}
	source, target, err := placesOf(ctx, from, to)
	if err != nil {
		return Copied{}, err
	}
	switches := slices.ContainsFunc(names, from.has)
	c := &copier{from: from.lister, to: to.lister, progress: m.Progress, filterOf: m.filterOf, withJobs: switches}
	c.withClearings = slices.ContainsFunc(names, func(n room.ArchiveName) bool { // a copy has the ID too, so only the place tells which is in use
		return from.has(n) && (!to.has(n) || n.Location == PlaceOf(source.Location))
	})
	for _, name := range names {
		id, unlisted := m.enlist(ctx, name, from, target)
		if unlisted != nil {
			return c.copied, unlisted
		}
		defer func() { err = errors.Join(err, m.Forget(id)) }()
	}
	if switches {
		if err := m.hold(ctx, from, target, names); err != nil {
			return c.copied, err
		}
		folders := m.contents()
		for _, name := range names { // again, since a repeat after the switch would leave them behind
			folders = append(folders, string(notesOf(name.Kind)))
		}
		if err = c.pass(ctx, folders...); err == nil && m.Only != room.ReportsArchive {
			err = copyMarkers(ctx, from.lister, to.lister)
		}
		if err != nil {
			return c.copied, fmt.Errorf("the cluster still has its archive, and erasures wait for the copy until it is moved to or forgotten: %w", err)
		}
		if err := m.switchTo(ctx, from, target, names); err != nil {
			return c.copied, err
		}
		wait.Sleep(ctx, noticeWithin)
	}
	// With the former IDs, spools follow. The marks come last, so that no take is announced before it is whole.
	if err = m.part(ctx, from); err == nil {
		_, err = mark(ctx, to.lister, from.ids...)
	}
	if folders := m.contents(); err == nil {
		if m.Only != room.ReportsArchive {
			folders = append(folders, Unannounced)
		}
		err = c.pass(ctx, folders...)
	}
	if err == nil && c.copied.Found+len(from.ids) == 0 {
		return c.copied, fmt.Errorf("%s has no files: mount it", fromLocation)
	}
	for _, name := range names {
		err = errors.Join(err, m.sweep(ctx, to.lister, name.Kind))
	}
	for _, name := range names {
		if err == nil && len(from.ids) > 0 {
			name.Copied, name.Moving = withPlace(name.Copied, source), false
		}
		failed = cmp.Or(failed, m.Rename(name.ID, name)) // after a failure too, for the erasures
	}
	return c.copied, errors.Join(err, failed)
}

func (m Move) filterOf(ctx context.Context, a Archive, folder string) (Filter, error) {
	for _, of := range m.Filters {
		if filter, err := of(ctx, a, folder); filter != nil || err != nil {
			return filter, err
		}
	}
	return nil, nil
}

// sweep applies the erasures with no keys to what was copied before their notes. They are no jobs, so nobody else would.
func (m Move) sweep(ctx context.Context, a Archive, kind room.HolderKind) error {
	rooms, err := notesOf(kind).cleared(ctx, a)
	var sweeps Removals
	for id := range rooms {
		sweeps.Go(func() error { return m.Sweeps[kind](ctx, a, id) })
	}
	return cmp.Or(err, UnlessLocked(sweeps.Wait()))
}

func notesOf(kind room.HolderKind) NoteFolder {
	return map[room.HolderKind]NoteFolder{room.ReportsArchive: ReportNotes, room.RecordingsArchive: RecordingNotes}[kind]
}

// enlist makes the move itself a holder, as a disk is whose files are on their way. It may write what a job voids that the target has no note of yet,
// so such jobs wait for it, even if it is killed. When it is forgotten, the archive applies them again.
func (m Move) enlist(ctx context.Context, name room.ArchiveName, from side, target Place) (id string, err error) {
	noted, err := notesOf(name.Kind).cursor(ctx, target.Archive)
	if err == nil && from.has(name) { // whose files are past those
		var own room.JobNumber
		own, err = notesOf(name.Kind).cursor(ctx, from.lister)
		noted = max(noted, own)
	}
	if err != nil {
		return "", err
	}
	kind := map[room.HolderKind]room.HolderKind{room.ReportsArchive: room.RelayDisk, room.RecordingsArchive: room.RecorderSpool}[name.Kind]
	id = "move-" + name.Kind.HolderID(target.ID)
	return id, m.Hold(room.Holder{ID: id, Kind: kind, Place: "the `archive move` to " + target.Location, Cursor: noted})
}

// hold lists the target before it gets a file, so that no erasure is done while the copy has what it took.
// Until the switch it counts as copied, or else reports would name it as missing. It updates the names.
func (m Move) hold(ctx context.Context, from side, target Place, names []room.ArchiveName) error {
	for i, name := range names {
		if !from.has(name) {
			continue
		}
		cursor, err := notesOf(name.Kind).cursor(ctx, from.lister)
		if err != nil {
			return err
		}
		if !slices.Contains(name.Copied, target.ID) {
			names[i].Copied = withPlace(name.Copied, target)
			if err := m.Rename(name.ID, names[i]); err != nil {
				return err
			}
		}
		if err := m.Hold(room.Holder{ID: name.Kind.HolderID(target.ID), Kind: name.Kind, Place: PlaceOf(target.Location), Cursor: cursor}); err != nil {
			return err
		}
	}
	return nil
}

// part gives a kind that stays in FROM a new ID, since TO gets the former ones and would pass for its archive.
func (m Move) part(ctx context.Context, from side) error {
	for _, name := range m.Names {
		if m.Only == "" || name.Kind == m.Only || !from.has(name) {
			continue
		}
		next := name
		next.ID = newID()
		if _, err := mark(ctx, from.lister, next.ID); err != nil {
			return err
		}
		return m.Rename(name.ID, next)
	}
	return nil
}

// switchTo gives the target an ID that no other place has, so that every process leaves the former one. It updates the names.
func (m Move) switchTo(ctx context.Context, from side, target Place, names []room.ArchiveName) error {
	id := newID()
	if _, err := mark(ctx, target.Archive, id); err != nil {
		return err
	}
	for i, name := range names {
		if from.has(name) {
			copied := slices.DeleteFunc(slices.Clone(name.Copied), func(place string) bool { return place == target.ID })
			names[i] = room.ArchiveName{Kind: name.Kind, ID: id, Location: PlaceOf(target.Location), Moving: true, Copied: copied}
			if err := m.Rename(name.ID, names[i]); err != nil {
				return err
			}
			m.Switched(name.Kind)
		}
	}
	return nil
}
