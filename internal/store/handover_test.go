package store_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func raiseBurst(r *room.Room) error { r.Budget.BurstBytes++; return nil }

// takeOverInOneWrite has the heir take a room by a record that may be out of date, and dies before any second write.
// With loseAnswer, the first write is sent again, as if its answer had been lost.
func takeOverInOneWrite(t *testing.T, c *storetest.Cluster, known room.Room, loseAnswer bool) (served room.Room) {
	var first atomic.Pointer[string]
	s := external(t, (&front{
		beforeWrite: func(request *pb.TxnRequest) error {
			text := request.String()
			if first.CompareAndSwap(nil, &text); *first.Load() != text {
				return status.Error(codes.InvalidArgument, "dead")
			}
			return nil
		},
		afterWrite: lostOnce(loseAnswer),
	}).serve(t, c))
	_, _ = s.Get(t.Context(), known.ID) // it has now heard from the store, and needs no read
	promote := func(r *room.Room) error { room.Handover{From: known.Tenure(), To: "heir"}.Apply(r); return nil }
	s.TakeOver(t.Context(), []room.Room{known}, promote, func(results []store.Result) {
		if len(results) > 0 && results[0].Err == nil {
			served = results[0].Room
		}
	})
	return served
}

func lostOnce(lose bool) func(*pb.TxnRequest) error {
	var lost atomic.Bool
	return func(*pb.TxnRequest) error {
		if lose && !lost.Swap(true) {
			return errors.New("the answer is lost")
		}
		return nil
	}
}

func TestATakeoverThatLosesItsSwapNeedsNoSecondWrite(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	direct, ctx := c.Stores[0], t.Context()
	update := func(id string, change store.Change) room.Room {
		return patiently(t, func() (room.Room, error) { return direct.Update(ctx, id, change) })
	}
	running := func(id string) room.Room {
		put(t, direct, id, "dead", "heir")
		return update(id, func(r *room.Room) error { r.AddClients([]string{"ann"}); return nil })
	}
	byGuess := func(id string) (r room.Room) {
		direct.UpdateKnown(ctx, []room.Room{get(t, direct, id)}, raiseBurst, func(results []store.Result) {
			for _, result := range results {
				r = result.Room
			}
		})
		return r
	}
	for id, nextWrite := range map[string]func(id string) room.Room{
		"update": func(id string) room.Room { return update(id, raiseBurst) },
		"idle":   func(id string) room.Room { return update(id, func(*room.Room) error { return nil }) },
		"batch":  func(id string) room.Room { return direct.UpsertMany(ctx, []string{id}, raiseBurst)[0].Room },
		"guess":  byGuess,
	} {
		known := running(id)
		changed := update(id, raiseBurst)
		holding, lands := holdingFront(t, c)
		_, _ = holding.Update(ctx, id, raiseBurst)

		served := takeOverInOneWrite(t, c, known, id == "idle")
		if served.Owner != "heir" || served.Budget != changed.Budget || served.Revision <= changed.Revision {
			t.Fatalf("%s: the heir serves %+v, after %+v", id, served, changed)
		}
		if lands() {
			t.Errorf("%s: a change landed that would not wait for the heir", id)
		}
		next := nextWrite(id)
		if next.Tenure() != served.Tenure() || !next.IsFormer("dead") || next.Revision <= served.Revision {
			t.Errorf("%s: the next write made %+v", id, next)
		}
		copies := patiently(t, func() ([]room.Room, error) { return direct.Assigned(ctx, "dead") })
		if !slices.ContainsFunc(copies, func(r room.Room) bool { return r.Tenure() == next.Tenure() }) {
			t.Errorf("%s: the old owner is not told", id)
		}
		if again := update(id, func(*room.Room) error { return nil }); again.Revision != next.Revision {
			t.Errorf("%s: the handover is still there", id)
		}
	}
}

func TestAHandoverTakesNoRoomThatHasMovedOrGone(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	direct := c.Stores[0]
	remove := func(ctx context.Context, id string) {
		must(t, direct.Delete(ctx, id, func(room.Room) bool { return true }))
	}
	for id, meanwhile := range map[string]func(id string){
		"moved":    func(id string) { put(t, direct, id, "other", "heir") },
		"replaced": func(id string) { put(t, direct, id, "dead", "other") },
		"deleted":  func(id string) { remove(t.Context(), id) },
		"remade":   func(id string) { remove(t.Context(), id); put(t, direct, id, "dead", "heir") },
	} {
		known := put(t, direct, id, "dead", "heir")
		meanwhile(id)
		served := takeOverInOneWrite(t, c, known, false)
		if stored, _ := direct.Update(t.Context(), id, raiseBurst); served.Owner == "heir" || stored.Owner == "heir" {
			t.Errorf("%s: the heir serves %+v, and the store holds %+v", id, served, stored)
		}
	}
}

func TestDeletingAnUnreadableRoomWaitsForAnHeirThatNoCopyShowsYet(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	f.serve(t, c)
	direct, raw := c.Stores[0], rawStore{t, pb.NewKVClient(f.member)}
	known := put(t, direct, "a", "dead", "heir")
	patiently(t, func() (room.Room, error) {
		return direct.Update(t.Context(), "a", func(r *room.Room) error { r.AddClients([]string{"ann"}); return nil })
	})
	served := takeOverInOneWrite(t, c, known, false)
	write := func(key, value string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("brightrelay/" + key), Value: []byte(value)}}}
	}
	// Here the damage is a write, so the record no longer has its handover's revision.
	_, err := raw.kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{write("rooms/a", `{"v":99}`)}})
	must(t, err)

	patiently(t, func() (bool, error) { return true, direct.CloseUnreadable(t.Context(), "a", admitAny) })
	if closed := get(t, direct, "a"); !closed.Closed || closed.Tenure() != served.Tenure() || !closed.IsFormer("dead") {
		t.Errorf("%+v is served, and was closed as %+v", served, closed)
	}
}
