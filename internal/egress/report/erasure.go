package report

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: an erasure takes every entry up to its time, and every member who has not been heard since. It takes nothing else, however late it is applied.

const (
	// maxLead is how far a relay's clock may be ahead of the one that dates an erasure.
	maxLead = time.Second
	// followEvery a relay looks for erasures that it has missed. One is in the store within storedWithin of its time.
	followEvery, storedWithin = time.Minute, time.Minute
	// rereadEvery it goes through them all, since a restore brings earlier ones.
	rereadEvery = time.Hour
	// remembersFor outlasts a silent member's connection, and the entries on their way to a partner.
	remembersFor = 10 * time.Minute
)

func notesOf(room string) string { return erasures + archive.Escape(room) + "/" }

func erasedAt(ctx context.Context, a archive.Archive, room string) (time.Time, error) {
	return archive.LastNote(ctx, a, notesOf(room))
}

// after returns what an erasure leaves of a part: nil, a copy, or the part itself if that is all of it.
func (p *part) after(erased time.Time) *part {
	left := p.unpacked()
	left.Members = slices.DeleteFunc(left.Members, func(m quality.Member) bool {
		heard, known := p.Heard[m.ID]
		return known && !heard.After(erased)
	})
	if len(left.Members) == len(p.Members) && p.From.After(erased) {
		return p
	}
	if left.keepOnly(quality.Period{From: erased.Add(time.Millisecond).UTC(), Until: p.Until}); left.size() == 0 {
		return nil
	}
	for _, m := range left.Members {
		if len(m.Samples) > 0 {
			m.Samples[0] = m.Samples[0].Since(erased)
		}
	}
	return left
}

// after is the same for a file. One that has no name is gone.
func (f file) after(erased time.Time) file {
	if erased.IsZero() {
		return f
	}
	p, err := decode(f.data)
	if err != nil {
		if covers, _, _ := parseName(f.name); covers.From.After(erased) {
			return f
		}
		return file{}
	}
	switch left := p.after(erased); left {
	case nil:
		return file{}
	case p:
		return f
	default:
		return left.file()
	}
}

// write stores what erasures have left of a file. It looks for one afterwards too, so that none is undone whichever comes first.
func write(ctx context.Context, a archive.Archive, f file) error {
	for stored := false; ; stored = true {
		erased, err := erasedAt(ctx, a, roomOf(f.name))
		if err != nil {
			return err
		}
		if left := f.after(erased); left.name != f.name || !bytes.Equal(left.data, f.data) {
			if _, err := a.Remove(ctx, f.name); err != nil || left.name == "" {
				return err
			}
			f = left
		} else if stored {
			return nil
		}
		if err := archive.Ensure(ctx, a, f.name, f.data); err != nil {
			return err
		}
	}
}

// Erase removes all of a room's reports from an archive, and counts the files. Its note voids what relays have yet to write.
func Erase(ctx context.Context, a archive.Archive, room string, at time.Time) (int, error) {
	return archive.WithNote(ctx, a, notesOf(room), at, func() (files int, err error) {
		folders, err := days(ctx, a)
		for _, day := range folders {
			count, failed := a.Remove(ctx, folderIn(day, room))
			files, err = files+count, errors.Join(err, failed)
		}
		return files, err
	})
}

// eraseUpTo is Erase for a time that later lessons may have followed.
func eraseUpTo(ctx context.Context, a archive.Archive, room string, at time.Time) error {
	_, err := archive.WithNote(ctx, a, notesOf(room), at, func() (int, error) {
		folders, err := days(ctx, a)
		var purges errgroup.Group
		purges.SetLimit(atOnce)
		for _, day := range folders {
			purges.Go(func() error { return purge(ctx, a, folderIn(day, room), at) })
		}
		return 0, errors.Join(err, purges.Wait())
	})
	return err
}

func purge(ctx context.Context, a archive.Archive, folder string, erased time.Time) error {
	files, err := a.Files(ctx, folder)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(files, func(f archive.File) bool { covers, _, _ := parseName(f.Name); return covers.Until.After(erased) }) {
		_, err = a.Remove(ctx, folder) // with what no listing shows
		return err
	}
	for _, f := range files {
		data, failed := a.Read(ctx, f.Name)
		if failed == nil {
			failed = write(ctx, a, file{f.Name, data})
		} else if errors.Is(failed, fs.ErrNotExist) {
			continue
		}
		err = errors.Join(err, failed)
	}
	return err
}

// Erase removes a room's reports from every relay, and every archive that one has used. It does what it can, and fails if any of them, or the store, did not answer.
func (k *Keeper) Erase(ctx context.Context, room string) error {
	now := k.config.Now().Truncate(time.Millisecond)
	g, err := k.askEveryRelay(ctx, Request{Room: room})
	if err != nil {
		return err
	}
	at, present := now, g.archives
	for _, name := range g.Names {
		if covers, _, _ := parseName(name); covers.Until.After(at) && covers.Until.Sub(now) < maxLead {
			at = covers.Until
		}
	}
	unnoted := k.Erasures.NoteErasure(ctx, store.Erasure{Room: room, At: at}) // first, for a relay that is just returning
	if g, err = k.askEveryRelay(ctx, Request{Room: room, Erase: at}); err == nil && len(g.missing) > 0 {
		err = fmt.Errorf("%s did not answer", strings.Join(slices.Sorted(slices.Values(g.missing)), ", "))
	}
	if err = errors.Join(err, unnoted, k.eraseIn(ctx, k.config.Archive, room, at), k.eraseElsewhere(ctx, present, store.Erasure{Room: room, At: at})); err != nil {
		return store.UnavailableError(fmt.Sprintf("some of the room's reports may be left: %v", err))
	}
	return nil
}

// eraseElsewhere reaches the archives that this node has yet to get, or that the cluster had before.
func (k *Keeper) eraseElsewhere(ctx context.Context, present []string, e store.Erasure) error {
	all, unlisted := k.Erasures.Archives(ctx)
	uses := slices.DeleteFunc(slices.Clone(all), func(use room.Archive) bool {
		return !slices.ContainsFunc(all, func(other room.Archive) bool { return other.Reports && other.Location == use.Location })
	})
	_, err := k.elsewhere.run(ctx, func() (Reply, error) {
		reach := archive.Reach{Own: k.config.Archive, Location: k.config.Location, Present: present}
		return Reply{}, reach.EraseElsewhere(ctx, uses, func(_ string, a archive.Archive) error {
			return eraseUpTo(ctx, a, e.Room, e.At)
		})
	})
	return errors.Join(unlisted, err)
}

func (k *Keeper) eraseIn(ctx context.Context, place archive.Archive, room string, at time.Time) error {
	if place == nil {
		return nil
	}
	return k.change(ctx, place, func(ctx context.Context) error { return eraseUpTo(ctx, place, room, at) })
}

func (k *Keeper) eraseInMemory(room string, at time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !at.After(k.erased[room]) {
		return
	}
	k.erased[room] = at
	for key, p := range k.open {
		if key.room == room {
			k.open[key] = p.after(at)
		}
	}
	maps.DeleteFunc(k.open, func(_ source, p *part) bool { return p == nil })
	for _, parts := range []*[]*part{&k.sealed, &k.unshared} {
		for i, p := range *parts {
			if p.Room == room {
				(*parts)[i] = p.after(at)
			}
		}
		*parts = slices.DeleteFunc(*parts, func(p *part) bool { return p == nil })
	}
	k.unsent.Entries = slices.DeleteFunc(k.unsent.Entries, k.isErased)
}

// isErased needs mu held.
func (k *Keeper) isErased(e quality.Entry) bool { return !e.Heard().After(k.erased[e.Room]) }

// passMove holds a move back until its member proves to have outlasted an erasure, and then returns it. It needs mu held.
func (k *Keeper) passMove(e quality.Entry) (move quality.Entry, ok bool) {
	who := memberOf{e.Room, e.Person.ID}
	if !k.isErased(e) {
		move, ok = k.moves[who]
		delete(k.moves, who)
	} else if e.Event != nil && e.Event.Type == quality.Moved {
		e.Unheard = 0
		k.moves[who] = e
	}
	return move, ok
}

// followErasures applies those that this relay was not asked for, because it had left the cluster, or that it failed in.
func (k *Keeper) followErasures(ctx context.Context) {
	var latest, beganAt time.Time
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		if time.Since(beganAt) >= rereadEvery {
			latest, beganAt = time.Time{}, time.Now()
		}
		err := k.Erasures.EachErasure(ctx, latest.Add(-storedWithin), func(e store.Erasure) error {
			if now := k.config.Now().Truncate(time.Millisecond); e.At.Sub(now) > storedWithin && k.Cluster.KnowsTime() {
				// It would void lessons yet to come.
				if err := k.Erasures.RedateErasure(ctx, e, now); err != nil {
					return err
				}
				e.At = now
			}
			k.eraseInMemory(e.Room, e.At)
			if e.At.Before(k.config.Now()) {
				latest = e.At
			}
			return k.catchUp(ctx, e)
		})
		if pause = min(pause+time.Second, followEvery); err == nil {
			pause = followEvery
		}
		now := k.config.Now()
		k.mu.Lock()
		maps.DeleteFunc(k.erased, func(_ string, at time.Time) bool { return now.Sub(at) > remembersFor || at.Sub(now) > storedWithin })
		maps.DeleteFunc(k.moves, func(who memberOf, _ quality.Entry) bool { return k.erased[who.room].IsZero() })
		k.mu.Unlock()
	}
}

// catchUp writes nothing to a disk that shows the erasure as done.
func (k *Keeper) catchUp(ctx context.Context, e store.Erasure) error {
	held, err := k.listIn(ctx, k.config.Disk, e.Room)
	if err != nil || held.Erased.After(e.At) && !slices.ContainsFunc(held.Names, func(name string) bool {
		covers, _, _ := parseName(name)
		return !covers.From.After(e.At)
	}) {
		return err
	}
	return k.eraseIn(ctx, k.config.Disk, e.Room, e.At)
}

// catchUpArchive applies the erasures of which the archive has no note, as when it was down, or is a copy from before them.
func (k *Keeper) catchUpArchive(ctx context.Context) error {
	if k.config.Archive == nil || time.Since(k.caughtUpAt) < rereadEvery {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepEvery)
	defer cancel()
	var failed error // one room's holds back no other
	err := k.Erasures.EachErasure(ctx, time.Time{}, func(e store.Erasure) error {
		failed = cmp.Or(failed, k.change(ctx, k.config.Archive, func(ctx context.Context) error {
			if noted, err := erasedAt(ctx, k.config.Archive, e.Room); err != nil || noted.After(e.At) || e.At.After(k.config.Now()) {
				return err
			}
			return eraseUpTo(ctx, k.config.Archive, e.Room, e.At)
		}))
		return ctx.Err()
	})
	if err = cmp.Or(err, failed); err == nil {
		k.caughtUpAt = time.Now()
	}
	return err
}
