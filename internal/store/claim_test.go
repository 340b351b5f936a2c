package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// takeOver has the heir take one room, by a record that may be out of date. Before runs ahead of each of its writes.
func (e estate) takeOver(known room.Room, before func(write int) error) (served room.Room, writes int) {
	var last atomic.Pointer[string]
	var count atomic.Int32
	s := external(e.t, (&front{beforeWrite: func(request *pb.TxnRequest) error {
		text := request.String()
		if previous := last.Swap(&text); previous != nil && *previous == text { // a copy
			return status.Error(codes.Unavailable, "the first is on its way")
		}
		return before(int(count.Add(1)))
	}}).serve(e.t, e.cluster))
	get(e.t, s, known.ID) // it has now heard from the store, and needs no read
	promote := func(r *room.Room) error { room.Handover{From: known.Tenure(), To: "heir"}.Apply(r); return nil }
	s.UpdateKnown(e.t.Context(), []room.Room{known}, promote, func(results []store.Result) {
		for _, result := range results {
			served = result.Room
		}
	})
	return served, int(count.Load())
}

func diesAfterOneWrite(write int) error {
	if write > 1 {
		return status.Error(codes.InvalidArgument, "dead")
	}
	return nil
}

func TestChangesCannotBeatATakeoverTwice(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "deaf", "heir")
	changed := make(chan room.Room, 100)
	served, writes := e.takeOver(known, func(write int) error {
		done := make(chan struct{})
		go func() {
			defer close(done)
			r, _ := e.Upsert(t.Context(), "a", raiseBurst)
			changed <- r
		}()
		patience := 100 * time.Millisecond // as for a standby that is far from the store
		if write == 1 {
			patience = store.CallTimeout
		}
		select {
		case <-done:
		case <-time.After(patience):
		}
		return nil
	})
	if served.Owner != "heir" || writes > 2 {
		t.Fatalf("after %d writes, the heir has %+v", writes, served)
	}
	if first, second := <-changed, <-changed; served.Budget != first.Budget || second.Owner != "heir" || second.Budget == first.Budget {
		t.Errorf("the heir got %+v, between changes that made %+v and %+v", served, first, second)
	}
}

func TestAClaimVoidsWritesInFlightAndAltersNoRoom(t *testing.T) {
	e := newEstate(t)
	update := func(change store.Change) room.Room {
		return patiently(t, func() (room.Room, error) { return e.Update(t.Context(), "a", change) })
	}
	known := e.running("a", "deaf", "heir")
	changed := update(raiseBurst)
	holding, lands := holdingFront(t, e.cluster)
	_, _ = holding.Update(t.Context(), "a", raiseBurst)

	if served, _ := e.takeOver(known, diesAfterOneWrite); served.Owner != "" || lands() {
		t.Errorf("the heir has %+v, or else an earlier change has landed", served)
	}
	if next := update(raiseBurst); next.Tenure() != changed.Tenure() || next.Budget == changed.Budget {
		t.Errorf("%+v has become %+v", changed, next)
	}
	left, err := e.raw.kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/handovers/a")})
	if must(t, err); left.Count > 0 {
		t.Error("the claim is still stored")
	}
}

func TestAClaimUndoesNoSuccession(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "dead", "first", "heir")
	e.succeed("dead", "first")
	want := get(t, e.Store, "a")
	e.takeOver(known, diesAfterOneWrite)
	got, mended := get(t, e.Store, "a"), patiently(t, func() (room.Room, error) { return e.Update(t.Context(), "a", room.Mend) })
	if got.Revision != want.Revision || got.Tenure() != want.Tenure() || mended.Tenure() != want.Tenure() {
		t.Errorf("%+v has become %+v, and then %+v", want, got, mended)
	}
}
