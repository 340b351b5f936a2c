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

// contents are an archive's folders, with the notes of erasures first.
var contents = []string{"erased/", "reports/", Rooms}

// Move changes which archive is the cluster's. It removes and replaces nothing, and may be repeated after any failure.
type Move struct {
	// Names are the cluster's, as they are.
	Names []room.ArchiveName
	// Only, unless empty, is the one kind to move.
	Only room.HolderKind
	// Rename is store.Store.MoveArchive.
	Rename func(replaces string, next room.ArchiveName) error
	// Switched is told of each kind that TO has just become the archive of.
	Switched func(room.HolderKind)
	Progress func(Copied)
	// Erased, unless nil, reports whether an archive's notes void a whole folder, which is then not copied there.
	Erased func(ctx context.Context, a Archive, folder string) (bool, error)
}

func (m Move) names() []room.ArchiveName {
	return slices.DeleteFunc(slices.Clone(m.Names), func(n room.ArchiveName) bool { return m.Only != "" && n.Kind != m.Only })
}

// New names an archive, and copies nothing.
func (m Move) New(ctx context.Context, to string) error {
	names := m.names()
	if len(names) == 2 && names[0].ID != names[1].ID && names[0].Location != names[1].Location {
		return errors.New("reports and recordings have different archives: say which to replace, with --only")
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

// Copy copies what TO lacks. Where FROM is the cluster's archive, it then names TO, and copies again what came meanwhile.
// If TO is that already, it only copies.
func (m Move) Copy(ctx context.Context, fromLocation, toLocation string) (Copied, error) {
	from, err := openSide(ctx, fromLocation)
	to, failed := openSide(ctx, toLocation)
	if err := cmp.Or(err, failed); err != nil {
		return Copied{}, err
	}
	names := slices.DeleteFunc(m.names(), func(n room.ArchiveName) bool { return !slices.Contains(slices.Concat(from.ids, to.ids), n.ID) })
	if len(names) == 0 {
		return Copied{}, errors.New("neither is the cluster's archive: see `brightrelay archive show`, and mount it; if it is lost or this is a trial, give --new")
	}
	source, _ := Locate(ctx, from.lister) // a directory of version 0.5 has no marker, and is no holder
	if _, err := mark(ctx, to.lister); err != nil {
		return Copied{}, err
	}
	target, err := Locate(ctx, to.lister)
	if err != nil {
		return Copied{}, err
	} else if target.ID == source.ID {
		return Copied{}, errors.New("those are one and the same place")
	}
	c := &copier{from: from.lister, to: to.lister, progress: m.Progress, erased: m.Erased}
	if slices.ContainsFunc(names, func(n room.ArchiveName) bool { return slices.Contains(from.ids, n.ID) }) {
		if err := c.pass(ctx, contents...); err != nil {
			return c.copied, fmt.Errorf("the cluster still has its archive: %w", err)
		}
		if err := m.switchTo(ctx, from, target, names); err != nil {
			return c.copied, err
		}
		wait.Sleep(ctx, noticeWithin)
	}
	// With the former IDs, spools follow. The marks come last, so that no take is announced before it is whole.
	if _, err = mark(ctx, to.lister, from.ids...); err == nil {
		err = c.pass(ctx, slices.Concat(contents, []string{Unannounced})...)
	}
	if err == nil && c.copied.Found+len(from.ids) == 0 {
		return c.copied, fmt.Errorf("%s has no files: mount it", fromLocation)
	}
	for _, name := range names {
		if err == nil && len(from.ids) > 0 {
			name.Copied = append(slices.DeleteFunc(name.Copied, func(id string) bool { return id == source.ID }), source.ID)
			name.Copied = name.Copied[max(0, len(name.Copied)-room.MaxCopied):]
			name.Moving = false
		}
		failed = cmp.Or(failed, m.Rename(name.ID, name)) // after a failure too, for the erasures
	}
	return c.copied, errors.Join(err, failed)
}

// switchTo gives the target an ID that no other place has, so that every process leaves the former one. It updates the names.
func (m Move) switchTo(ctx context.Context, from side, target Place, names []room.ArchiveName) error {
	id := newID()
	if _, err := mark(ctx, target.Archive, id); err != nil {
		return err
	}
	for i, name := range names {
		if slices.Contains(from.ids, name.ID) {
			copied := slices.DeleteFunc(name.Copied, func(place string) bool { return place == target.ID })
			names[i] = room.ArchiveName{Kind: name.Kind, ID: id, Location: PlaceOf(target.Location), Moving: true, Copied: copied}
			if err := m.Rename(name.ID, names[i]); err != nil {
				return err
			}
			m.Switched(name.Kind)
		}
	}
	return nil
}
