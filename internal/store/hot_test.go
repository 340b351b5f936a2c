package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func raiseEpoch(r *room.Room) error { r.Epoch++; return nil }

func putMany(t *testing.T, s *store.Store, count int) (rooms []room.Room) {
	for i := range count {
		rooms = append(rooms, put(t, s, fmt.Sprint("room", i), "dead", "heir"))
	}
	return rooms
}

func TestARoomThatLosesEverySwapDelaysNoOtherRoom(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	rooms := putMany(t, c.Stores[0], 20)
	hot := rooms[7].ID
	s := external(t, (&front{beforeWrite: func(*pb.TxnRequest) error {
		_, err := c.Stores[0].Update(t.Context(), hot, raiseEpoch)
		return err
	}}).serve(t, c))
	get(t, s, hot)

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var first []store.Result
	s.UpdateKnown(ctx, rooms, raiseEpoch, func(results []store.Result) {
		if first == nil {
			first = slices.Concat([]store.Result{}, results)
			giveUp()
		}
	})
	if len(first) != len(rooms)-1 {
		t.Errorf("the first transaction settled %d of %d rooms", len(first), len(rooms))
	}
	for _, result := range first {
		if stored := get(t, s, result.ID); result.Err != nil || stored.Epoch != 2 || stored.Revision != result.Room.Revision {
			t.Errorf("got %+v, and the store holds %+v", result, stored)
		}
	}
}

func TestEachRoomOfABatchChangesOnceWhateverIsStaleOrLost(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	direct := c.Stores[0]
	known := putMany(t, direct, 5)
	const stale, staleAndRefused, deleted, overwritten = "room1", "room2", "room3", "room4"
	for _, id := range []string{stale, staleAndRefused} {
		put(t, direct, id, "other", "")
	}
	must(t, direct.Delete(t.Context(), deleted, func(room.Room) bool { return true }))
	var stray atomic.Pointer[pb.TxnRequest]
	overwrite := sync.OnceValue(func() error { _, err := direct.Update(t.Context(), overwritten, raiseEpoch); return err })
	f := &front{afterWrite: func(request *pb.TxnRequest) error {
		stray.CompareAndSwap(nil, request)
		return errors.Join(overwrite(), errors.New("the answer is lost"))
	}}
	s := external(t, f.serve(t, c))
	get(t, s, stale)

	errs := map[string]error{}
	s.UpdateKnown(t.Context(), known, func(r *room.Room) error {
		if r.ID == staleAndRefused && r.Owner == "dead" {
			return errors.New("refused on a record that is out of date")
		}
		return raiseEpoch(r)
	}, func(results []store.Result) {
		for _, result := range results {
			errs[result.ID] = result.Err
		}
	})
	must(t, overwrite())
	must(t, direct.Sweep(t.Context()))
	_, err := pb.NewKVClient(f.member).Txn(t.Context(), stray.Load())
	must(t, err)
	for id, want := range map[string]uint64{"room0": 2, stale: 2, staleAndRefused: 2, overwritten: 3} {
		if got := get(t, direct, id); errs[id] != nil || got.Epoch != want {
			t.Errorf("%s: epoch %d, want %d; %v", id, got.Epoch, want, errs[id])
		}
	}
	if _, err := direct.Get(t.Context(), deleted); !errors.Is(err, store.ErrNotFound) || !errors.Is(errs[deleted], store.ErrNotFound) || len(errs) != len(known) {
		t.Errorf("the deleted room: %v; all: %v", err, errs)
	}
}

func TestANodeThatKeepsChangingARoomLetsAFartherOneIn(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	hot := put(t, c.Stores[0], "hot", "dead", "heir")
	behind := func(delay time.Duration) *store.Store {
		return external(t, (&front{beforeWrite: func(*pb.TxnRequest) error { time.Sleep(delay); return nil }}).serve(t, c))
	}
	near, far := behind(20*time.Millisecond), behind(50*time.Millisecond)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for range 8 {
		callers.Go(func() {
			for ctx.Err() == nil {
				_, _ = near.Upsert(ctx, hot.ID, raiseEpoch)
			}
		})
	}
	eventually(t, "the first changes", func() bool { return get(t, far, hot.ID).Epoch > 3 })
	for range 3 {
		must(t, far.UpdateMany(t.Context(), []string{hot.ID}, raiseEpoch)[0].Err)
	}
}

func TestAnUpdateFromAKnownRecordNeedsNoReadUnlessThatIsStale(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	f := &front{}
	s := external(t, f.serve(t, c))
	known := put(t, s, "room", "owner", "")
	stale := known
	patiently(t, func() (_ room.Room, err error) { // a store that has not answered lately is read first
		known = get(t, s, "room")
		f.staleOnceAt.Store(known.Revision) // a read of the room takes this away
		if known, err = s.UpdateFrom(t.Context(), known, raiseEpoch); err == nil && f.staleOnceAt.Swap(0) == 0 {
			err = store.ErrUnavailable
		}
		return known, err
	})
	errMoved := errors.New("moved")
	moved := put(t, c.Stores[0], "room", "other", "")
	refused, err := s.UpdateFrom(t.Context(), stale, func(r *room.Room) error {
		if r.Owner != "owner" {
			return errMoved
		}
		return raiseEpoch(r)
	})
	if !errors.Is(err, errMoved) || refused.Revision != moved.Revision || get(t, s, "room").Epoch != known.Epoch {
		t.Errorf("from a stale record: %+v, %v", refused, err)
	}
}
