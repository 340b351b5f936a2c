package api

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (s *server) attendance(r *http.Request) (any, error) {
	if err := s.Store.Require(r.Context(), store.Attendance); err != nil {
		return nil, err
	}
	record, err := s.openRoom(r)
	if err != nil {
		return nil, err
	}
	earlier, err := s.Store.EarlierStays(r.Context(), record, 0)
	if err != nil {
		return nil, err
	}
	latest, err := s.Cluster.Stays(r.Context(), record)
	if err != nil {
		return nil, err
	}
	return apiclient.AttendanceOf(append(earlier, latest...)), nil
}

// addEarlierStays completes a backup's rooms, and names the attendance that cannot be read.
func (s *server) addEarlierStays(ctx context.Context, rooms []room.Room, revision int64) ([]string, error) {
	const atOnce = 16
	unreadable := make([]string, len(rooms))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for i, record := range rooms {
		reads.Go(func() error {
			earlier, err := s.Store.EarlierStays(ctx, record, revision)
			if rooms[i] = record.ForBackup(earlier, s.Clock.Now()); errors.Is(err, store.ErrUnreadable) {
				unreadable[i], err = layout.Attendance+record.ID, nil
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(unreadable, func(key string) bool { return key == "" }), err
}

// upsertRestored takes as many rounds as keep each transaction's attendance within the store's limit.
func (s *server) upsertRestored(ctx context.Context, ids []string, saved map[string]room.Room, change store.Change) (results []store.Result) {
	rooms := make([]room.Room, len(ids))
	for i, id := range ids {
		rooms[i] = saved[id]
	}
	for done := 0; done < len(ids); done = len(results) {
		results = append(results, s.Store.UpsertMany(ctx, ids[done:][:len(room.FitStays(rooms[done:], room.MaxRestoredStays))], change)...)
	}
	return results
}
