package store_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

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
	promote := func(r *room.Room) error {
		room.Handover{From: known.Tenure(), To: "heir", Place: slices.Index(known.Standbys(), "heir")}.Apply(r)
		return nil
	}
	s.TakeOver(e.t.Context(), []room.Room{known}, promote, func(results []store.Result) {
		for _, result := range results {
			if result.Err == nil {
				served = result.Room
			}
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

func (e estate) update(id string, change store.Change) room.Room {
	return patiently(e.t, func() (room.Room, error) { return e.Update(e.t.Context(), id, change) })
}

func TestATakeoverThatRacesChangesNeedsOneWrite(t *testing.T) {
	e := newEstate(t)
	for _, id := range []string{"before-any-succession", "after-one"} {
		known := e.running(id, "deaf", "heir", "second")
		changed := e.update(id, raiseBurst)
		holding, lands := holdingFront(t, e.cluster)
		_, _ = holding.Update(t.Context(), id, raiseBurst)

		served, _ := e.takeOver(known, diesAfterOneWrite)
		if served.Owner != "heir" || served.Standby != "second" || served.Budget != changed.Budget || served.Revision <= changed.Revision || lands() {
			t.Fatalf("the heir has %+v, or else an earlier change has landed", served)
		}
		if read := get(t, e.Store, id); read.Tenure() != served.Tenure() || read.Revision != served.Revision {
			t.Errorf("the heir has %+v, and a reader %+v", served, read)
		}
		record, err := e.raw.kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/rooms/" + id)})
		if must(t, err); record.Kvs[0].ModRevision != served.Revision {
			t.Errorf("%s: releases 0.6 and 0.7 would write over the handover", id)
		}
		next := patiently(t, func() (room.Room, error) { return e.UpdateFrom(t.Context(), changed, raiseBurst) })
		if next.Tenure() != served.Tenure() || !next.IsFormer("deaf") || next.Budget == changed.Budget {
			t.Errorf("%+v has become %+v", served, next)
		}
		left, err := e.raw.kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/handovers/" + id)})
		if must(t, err); left.Count > 0 {
			t.Error("the handover is still stored")
		}
		e.succeed("another", "heir")
	}
}

func TestTheWatchesShowAHandoverAfterTheSecondWrite(t *testing.T) {
	e := newEstate(t)
	known, watch := e.running("a", "deaf", "heir"), watchRelay(t, e.Store, "deaf")
	e.update("a", raiseBurst)
	if served, writes := e.takeOver(known, func(int) error { return nil }); writes != 2 || served.Owner != "heir" {
		t.Errorf("after %d writes, the heir has %+v", writes, served)
	} else {
		watch.await(t, served)
	}
}

// The first standby's watch gives it the room at the next epoch, whichever of the two is stored first.
func TestChangesWaitForAStandbyWhoseSuccessionMeetsAHandover(t *testing.T) {
	e := newEstate(t)
	e.succeed("another", "heir")
	for i, succeedsFirst := range []bool{true, false} {
		owner := fmt.Sprint("dead", i)
		known := e.running(owner, owner, "heir", "rival")
		swapped := e.update(owner, func(r *room.Room) error { r.SetStandbys([]string{"rival", "heir"}); return nil })
		if succeedsFirst {
			e.succeed(owner, "rival")
		}
		served, _ := e.takeOver(known, func(write int) error {
			if succeedsFirst { // only the second write can make that handover certain
				write--
			}
			return diesAfterOneWrite(write)
		})
		e.succeed(owner, "rival")
		for _, r := range []room.Room{served, get(t, e.Store, owner), e.update(owner, raiseBurst)} {
			if r.Owner != "heir" || r.Epoch <= swapped.Succeeded().Epoch || !r.IsFormer("rival") || !r.IsFormer(owner) {
				t.Errorf("%+v has become %+v", swapped, r)
			}
		}
	}
}

// Release 0.7 takes a handover that is newer than its record for a claim, and its next write keeps the old owner.
func TestNobodyActsOnAHandoverThatRelease07WouldWriteOver(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "deaf", "heir")
	e.update("a", raiseBurst)
	e.succeed("another", "heir")
	served, _ := e.takeOver(known, diesAfterOneWrite)
	refused, _ := e.Update(t.Context(), "a", func(*room.Room) error { return room.ErrFull })
	if read := get(t, e.Store, "a"); served.Owner != "" || read.Owner != "deaf" || refused.Revision != 0 {
		t.Errorf("the heir has %+v, a reader %+v, and a refused change %+v", served, read, refused)
	}
	if next := e.update("a", raiseBurst); next.Owner != "heir" || !next.IsFormer("deaf") {
		t.Errorf("a change has beaten the takeover again: %+v", next)
	}
}

func TestATakeoverNeedsOneWriteInARoomThatIsOlderThanTheLastSuccession(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "deaf", "heir")
	e.succeed("another", "heir")
	e.update("a", raiseBurst)
	if served, _ := e.takeOver(known, diesAfterOneWrite); served.Owner != "heir" {
		t.Errorf("the heir has %+v", served)
	}
}

func TestAHandoverThatDoesNotFitUndoesNoSuccession(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "dead", "heir")
	e.update("a", func(r *room.Room) error { r.SetStandbys([]string{"first"}); return nil })
	e.succeed("dead", "first")
	want := get(t, e.Store, "a")
	served, _ := e.takeOver(known, diesAfterOneWrite)
	got, mended := get(t, e.Store, "a"), e.update("a", room.Mend)
	if served.Owner != "" || got.Revision != want.Revision || got.Tenure() != want.Tenure() || mended.Tenure() != want.Tenure() {
		t.Errorf("%+v has become %+v, and then %+v", want, got, mended)
	}
}

func TestATakeoverWhoseAnswerIsLostLearnsThatItWasAHandover(t *testing.T) {
	e := newEstate(t)
	known := e.running("a", "deaf", "heir")
	changed := e.update("a", raiseBurst)
	s := external(t, (&front{afterWrite: lostOnce(true)}).serve(t, e.cluster))
	get(t, s, "a")
	promote := func(r *room.Room) error { room.Handover{From: known.Tenure(), To: "heir"}.Apply(r); return nil }
	s.TakeOver(t.Context(), []room.Room{known}, promote, func(results []store.Result) {
		for _, result := range results {
			if result.Err != nil || result.Room.Owner != "heir" || result.Room.Budget != changed.Budget {
				t.Errorf("the heir has %+v, and %v", result.Room, result.Err)
			}
		}
	})
}
