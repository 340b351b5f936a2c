package recording

import (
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

	sessions []string // their folders, the oldest first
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
			sessions, err := a.Folders(ctx, recordingsFolder(room.ID))
			for _, session := range slices.Sorted(slices.Values(sessions)) {
				if began, ok := sessionBegan(session); ok {
					if room.Last, room.sessions = began, append(room.sessions, session); room.First.IsZero() {
						room.First = began
					}
				}
			}
			return err
		})
	}
	err = lists.Wait()
	return slices.DeleteFunc(rooms, func(r Room) bool { return r.sessions == nil }), err
}

// Expire removes all that was recorded by recorders that began before a time, and counts the files.
func Expire(ctx context.Context, a archive.Archive, before time.Time) (files int, err error) {
	rooms, unlisted := Rooms(ctx, a)
	var removed atomic.Int64
	var removals errgroup.Group // one that fails stops no other
	removals.SetLimit(readers)
	for _, room := range rooms {
		for _, session := range room.sessions {
			if began, _ := sessionBegan(session); began.Before(before) {
				removals.Go(func() error {
					count, err := a.Remove(ctx, session)
					removed.Add(int64(count))
					return err
				})
			}
		}
	}
	err = errors.Join(unlisted, removals.Wait())
	return int(removed.Load()), err
}
