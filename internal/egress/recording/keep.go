package recording

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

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
	rooms, unlisted := Rooms(archive.WithHidden(ctx), a)
	var removed atomic.Int64
	var removals archive.Removals
	for _, room := range rooms {
		for _, lesson := range expired(ctx, a, room.folders, before.UnixMilli()) {
			removals.Go(func() (locked error) {
				names := []string{videosOf(lesson.ID)}
				for _, f := range slices.Backward(lesson.folders) { // the oldest shows a repeat that the others are due
					if f.take != 0 {
						names = append(names, f.closingName())
					}
					names = append(names, f.name)
				}
				for _, name := range append(names, names[0]) { // a video may have been stored meanwhile
					count, err := a.Remove(ctx, name)
					if removed.Add(int64(count)); archive.UnlessLocked(err) != nil {
						return err
					}
					locked = cmp.Or(locked, err)
				}
				return locked
			})
		}
	}
	err = errors.Join(unlisted, removals.Wait())
	return int(removed.Load()), err
}

// expired returns each lesson whose recording began before a time. What one that never rests has recorded long since then stays.
func expired(ctx context.Context, a archive.Archive, folders []folder, before int64) (lessons []Lesson) {
	folders = slices.DeleteFunc(slices.Clone(folders), func(f folder) bool { return f.start() >= before+longestLessonMS })
	for lesson := range lessonsIn(ctx, a, folders) {
		if lesson.folders[0].start() < before {
			lessons = append(lessons, lesson)
		}
	}
	return lessons
}
