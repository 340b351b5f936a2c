package store_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestARoomWhoseTurnIsTakenSaysSoAndHoldsUpNoRoomThatHashesAlike(t *testing.T) {
	t.Parallel()
	s, twin := storetest.NewCluster(t, 1).Stores[0], ""
	for i := 0; (crc32.ChecksumIEEE([]byte(twin))-crc32.ChecksumIEEE([]byte("hot")))%4096 != 0; i++ {
		twin = fmt.Sprint("twin", i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var holder sync.WaitGroup
	defer holder.Wait()
	defer cancel()
	holding, holds := context.WithCancel(ctx)
	holder.Go(func() {
		for ctx.Err() == nil {
			_, _ = s.Upsert(ctx, "hot", func(*room.Room) error { holds(); <-ctx.Done(); return ctx.Err() })
		}
	})
	<-holding.Done()
	for id, wanted := range map[string]func(error) bool{
		twin: func(err error) bool { return err == nil },
		"hot": func(err error) bool {
			return errors.Is(err, store.ErrUnavailable) && strings.Contains(err.Error(), "this room")
		},
	} {
		for {
			if _, err := s.Upsert(ctx, id, raiseEpoch); ctx.Err() != nil {
				t.Fatalf("a change of %s gets %v", id, err)
			} else if wanted(err) {
				break
			}
			time.AfterFunc(store.CallTimeout/4, func() { _, _ = s.Get(ctx, twin) }) // shows that the store answers
		}
	}
}
