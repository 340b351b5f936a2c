package recording

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// longestLessonMS bounds how far apart two sessions of one lesson are looked for.
const longestLessonMS = 4 * 3600_000

// Room is one that has recordings, and when its first and last recorder began.
type Room struct {
	ID    string    `json:"id"`
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`

	folders []folder // the oldest first
}

// Rooms lists them by their folders alone. With an error, it still lists those that it could read.
func Rooms(ctx context.Context, a archive.Archive) ([]Room, error) {
	folders, err := a.Folders(ctx, archive.Rooms)
	if err != nil {
		return nil, err
	}
	rooms := make([]Room, len(folders))
	var lists errgroup.Group
	lists.SetLimit(readers)
	for i, folder := range folders {
		lists.Go(func() error {
			room := &rooms[i]
			room.ID = archive.RoomOf(folder)
			var err error
			if room.folders, err = listFolders(ctx, a, room.ID); room.folders != nil {
				room.First, room.Last = time.UnixMilli(room.folders[0].began).UTC(), time.UnixMilli(room.folders[len(room.folders)-1].began).UTC()
			}
			return err
		})
	}
	err = lists.Wait()
	return slices.DeleteFunc(rooms, func(r Room) bool { return r.folders == nil }), err
}

// Expire removes the recordings that began before a time, each as a whole, and counts the files.
func Expire(ctx context.Context, a archive.Archive, before time.Time) (files int, err error) {
	rooms, unlisted := Rooms(ctx, a)
	var removed atomic.Int64
	var removals errgroup.Group // one that fails stops no other
	removals.SetLimit(readers)
	for _, room := range rooms {
		for _, lesson := range expired(ctx, a, room.folders, before.UnixMilli()) {
			removals.Go(func() error {
				for _, f := range slices.Backward(lesson) { // the oldest shows a repeat that the others are due
					names := []string{f.name}
					if f.take != 0 {
						names = []string{f.closingName(), f.name}
					}
					for _, name := range names {
						count, err := a.Remove(ctx, name)
						if removed.Add(int64(count)); err != nil {
							return err
						}
					}
				}
				return nil
			})
		}
	}
	err = errors.Join(unlisted, removals.Wait())
	return int(removed.Load()), err
}

// expired returns each folder whose take began before a time, with the younger ones that go on with its lesson.
// A Recording would be too much, since a room that never rests has only one.
func expired(ctx context.Context, a archive.Archive, folders []folder, before int64) (lessons [][]folder) {
	var last *[]folder // if it has the folder before this one
	for i, f := range folders {
		switch {
		case cmp.Or(f.take, f.began) < before:
			lessons = append(lessons, []folder{f})
			last = &lessons[len(lessons)-1]
		case last != nil && cmp.Or(f.take, f.began) < before+longestLessonMS && goesOn(ctx, a, folders[i-1], f):
			*last = append(*last, f)
		default:
			last = nil
		}
	}
	return lessons
}

// goesOn reports whether a session took up a lesson that another had left: one of the same take, or soon and with the same people.
// What cannot be read is kept until its own time.
func goesOn(ctx context.Context, a archive.Archive, earlier, later folder) bool {
	if later.take != 0 && later.take == earlier.take {
		return true
	}
	one, err := readSession(ctx, a, earlier.name)
	next, failed := readSession(ctx, a, later.name)
	if err != nil || failed != nil || len(one.states) == 0 || next.From-one.Until >= apartMS || !inOneRoom(earlier.created, later.created) {
		return false
	}
	// A roster fills as each member is heard to have been told.
	opening := slices.DeleteFunc(next.states, func(s state) bool { return s.At > next.From+joinMS })
	left := membersIn(one.states[len(one.states)-1:])
	return len(left) > 0 && maps.Equal(left, membersIn(opening))
}

func membersIn(states []state) map[string]bool {
	members := map[string]bool{}
	for _, s := range states {
		for _, p := range s.People {
			members[p.Member] = true
		}
	}
	return members
}
