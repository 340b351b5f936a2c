package store_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func raiseBurst(r *room.Room) error { r.Budget.BurstBytes++; return nil }

func lostOnce(lose bool) func(*pb.TxnRequest) error {
	var lost atomic.Bool
	return func(*pb.TxnRequest) error {
		if lose && !lost.Swap(true) {
			return errors.New("the answer is lost")
		}
		return nil
	}
}

// estate is a store whose cluster has successions.
type estate struct {
	*store.Store
	t       *testing.T
	cluster *storetest.Cluster
	raw     rawStore
}

func newEstate(t *testing.T) estate {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	f.serve(t, c)
	patiently(t, func() (store.Relay, error) {
		return c.Stores[0].UpdateRelay(t.Context(), "heir", func(r *store.Relay) error { r.Version = room.Successions.Since; return nil })
	})
	return estate{c.Stores[0], t, c, rawStore{t, pb.NewKVClient(f.member)}}
}

// running stores a room with a client on an owner and its standbys.
func (e estate) running(id string, relays ...string) room.Room {
	return patiently(e.t, func() (room.Room, error) {
		return e.Upsert(e.t.Context(), id, func(r *room.Room) error {
			r.Owner = relays[0]
			r.SetStandbys(relays[1:])
			r.AddClients([]string{"ann"})
			return nil
		})
	})
}

func (e estate) succeed(owner, heir string, others ...string) int64 {
	return patiently(e.t, func() (int64, error) {
		return e.Succeed(e.t.Context(), room.Succession{Owner: owner, Heir: heir}, others)
	})
}

func (e estate) expectOwners(want map[string]string) {
	e.t.Helper()
	for id, owner := range want {
		if r := get(e.t, e.Store, id); r.Owner != owner {
			e.t.Errorf("%s is on %s, want %s", id, r.Owner, owner)
		}
	}
}

func find(rooms []room.Room, id string) room.Room {
	if i := slices.IndexFunc(rooms, func(r room.Room) bool { return r.ID == id }); i >= 0 {
		return rooms[i]
	}
	return room.Room{}
}

func TestEveryReaderGetsTheSameRoomAfterASuccession(t *testing.T) {
	e := newEstate(t)
	ctx, record := t.Context(), e.running("a", "dead", "heir", "second")
	watches := map[string]*mirror{}
	for _, relay := range record.Relays() {
		watches[relay] = watchRelay(t, e.Store, relay)
		watches[relay].await(t, record)
	}
	earlier := patiently(t, func() (store.Page, error) { return e.List(ctx, "", 9, 0) })
	e.succeed("dead", "heir", "second")
	e.succeed("another", "heir") // its notice replaces the first

	want := get(t, e.Store, "a")
	if want.Owner != "heir" || want.Standby != "second" || want.Epoch != record.Epoch+1 || !want.IsFormer("dead") || want.Revision != record.Revision+1 {
		t.Fatalf("%+v has become %+v", record, want)
	}
	other := external(t, (&front{}).serve(t, e.cluster))
	watches["a new watch"] = watchRelay(t, other, "heir")
	got := map[string]room.Room{
		"another node": get(t, other, "a"),
		"Peek":         patiently(t, func() (room.Room, error) { r, _ := e.Peek(ctx, "a"); return r, retryUnless(r.ID != "") }),
		"List":         patiently(t, func() (store.Page, error) { return e.List(ctx, "", 9, 0) }).Rooms[0],
		"Assigned":     find(patiently(t, func() ([]room.Room, error) { return e.Assigned(ctx, "dead") }), "a"),
		"Update":       patiently(t, func() (room.Room, error) { return e.Update(ctx, "a", func(*room.Room) error { return nil }) }),
	}
	for name, m := range watches {
		m.await(t, want)
		got["the watch of "+name] = m.rooms["a"]
	}
	for reader, r := range got {
		if !reflect.DeepEqual(r, want) {
			t.Errorf("%s gives %+v, and Get %+v", reader, r, want)
		}
	}
	if saved := patiently(t, func() (store.Backup, error) { return e.Backup(ctx, "", 0) }).Rooms[0]; saved.Epoch != want.Epoch || saved.Predecessor != "" {
		t.Errorf("the backup has %+v", saved)
	}
	if then := patiently(t, func() (store.Page, error) { return e.List(ctx, "", 9, earlier.Revision) }); then.Rooms[0].Owner != "dead" {
		t.Errorf("a page of an earlier revision has %+v", then.Rooms[0])
	}
	if others := patiently(t, func() ([]string, error) { return e.AssignedToOthers(ctx, record.Relays()) }); len(others) > 0 {
		t.Errorf("no room names %v", others)
	}
}

func retryUnless(ok bool) error {
	if ok {
		return nil
	}
	return store.ErrUnavailable
}

func TestEveryWriteStartsFromASuccessionAndNoEarlierOneLands(t *testing.T) {
	e := newEstate(t)
	ctx := t.Context()
	writes := map[string]func(s *store.Store, record room.Room) (room.Room, error){
		"update": func(s *store.Store, record room.Room) (room.Room, error) { return s.Update(ctx, record.ID, raiseBurst) },
		"upsert": func(s *store.Store, record room.Room) (room.Room, error) { return s.Upsert(ctx, record.ID, raiseBurst) },
		"guess": func(s *store.Store, record room.Room) (room.Room, error) {
			return s.UpdateFrom(ctx, record, raiseBurst)
		},
		"known": func(s *store.Store, record room.Room) (room.Room, error) {
			return s.UpdateFrom(ctx, get(t, s, record.ID), raiseBurst)
		},
		"batch": func(s *store.Store, record room.Room) (room.Room, error) {
			result := s.UpsertMany(ctx, []string{record.ID}, raiseBurst)[0]
			return result.Room, result.Err
		},
	}
	for id, write := range writes {
		record := e.running(id, id+"-owner", "heir")
		holding, lands := holdingFront(t, e.cluster)
		get(t, holding, id) // it has now heard from the store
		_, _ = write(holding, record)
		e.succeed(record.Owner, "heir")
		served := get(t, e.Store, id)
		if lands() {
			t.Errorf("%s: a change landed that would not wait for the heir", id)
		}
		next := patiently(t, func() (room.Room, error) { return write(e.Store, record) })
		if next.Tenure() != served.Tenure() || !next.IsFormer(record.Owner) || next.Revision <= served.Revision || next.Budget == served.Budget {
			t.Errorf("%s: the heir serves %+v, and the next write made %+v", id, served, next)
		}
		if stored := get(t, e.Store, id); stored.Predecessor != "" || stored.Tenure() != served.Tenure() {
			t.Errorf("%s: the store then holds %+v", id, stored)
		}
	}

	e.running("deleted", "dead", "heir")
	holding, lands := holdingFront(t, e.cluster)
	_ = holding.Delete(ctx, "deleted", func(room.Room) bool { return true })
	if e.succeed("dead", "heir"); lands() {
		t.Error("a deletion landed that had not seen the heir")
	}
}

func TestASuccessionTakesOnlyItsOwnPairsEarlierRecords(t *testing.T) {
	e := newEstate(t)
	e.running("taken", "dead", "heir", "second")
	e.running("of-another", "alive", "heir")
	e.running("second-in-line", "dead", "first", "heir")
	get(t, e.Store, "taken")
	e.succeed("dead", "heir")
	e.running("later", "dead", "heir")
	e.succeed("heir", "second")
	e.expectOwners(map[string]string{"taken": "heir", "of-another": "alive", "second-in-line": "dead", "later": "dead"})

	must(t, e.Sweep(t.Context()))
	e.expectOwners(map[string]string{"taken": "heir"})
	before := get(t, e.Store, "taken")
	e.succeed("dead", "heir")
	if e.expectOwners(map[string]string{"later": "heir"}); !reflect.DeepEqual(get(t, e.Store, "taken"), before) {
		t.Error("a second succession has changed a room of the first")
	}
}

func TestALateCopyOfASuccessionTakesNothing(t *testing.T) {
	e := newEstate(t)
	var sent atomic.Pointer[pb.TxnRequest]
	s := external(t, (&front{beforeWrite: func(request *pb.TxnRequest) error { sent.Store(request); return nil }, afterWrite: lostOnce(true)}).serve(t, e.cluster))
	record := e.running("earlier", "restarted", "heir")
	revision := patiently(t, func() (int64, error) { return s.Succeed(t.Context(), record.Succession(), nil) })
	if revision <= record.Revision {
		t.Errorf("a succession after revision %d has %d", record.Revision, revision)
	}
	e.running("later", "restarted", "heir")
	_, err := e.raw.kv.Txn(t.Context(), sent.Load())
	must(t, err)
	e.expectOwners(map[string]string{"earlier": "heir", "later": "restarted"})
}

func TestMendingAnEmptyRoomDropsItsPredecessorsCopyAndThenTheSuccession(t *testing.T) {
	e := newEstate(t)
	put(t, e.Store, "a", "dead", "heir")
	e.succeed("dead", "heir")
	e.succeed("other", "heir")
	patiently(t, func() (room.Room, error) { return e.UpdateFrom(t.Context(), get(t, e.Store, "a"), room.Mend) })
	if copies := patiently(t, func() ([]room.Room, error) { return e.Assigned(t.Context(), "dead") }); len(copies) > 0 {
		t.Errorf("it still has %+v", copies)
	}
	must(t, e.Sweep(t.Context()))
	left, err := e.raw.kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/successions/dead/heir")})
	if must(t, err); left.Count > 0 {
		t.Error("the succession is still stored")
	}
	e.expectOwners(map[string]string{"a": "heir"})
}

func TestNoSuccessionIsStoredBesideOlderRelays(t *testing.T) {
	t.Parallel()
	s := storetest.NewCluster(t, 1).Stores[0]
	record := put(t, s, "a", "dead", "heir")
	registerUpgraded(t, s, "heir")
	_, err := s.Succeed(t.Context(), record.Succession(), nil)
	wantRefusal(t, err, "cluster version 4")
}

// handOver stores a takeover beside the record, as release 0.6 did.
func (e estate) handOver(record room.Room, to string) {
	handover, err := json.Marshal(room.Handover{From: record.Tenure(), To: to, Place: slices.Index(record.Standbys(), to)})
	must(e.t, err)
	key := []byte("brightrelay/handovers/" + record.ID)
	_, err = e.raw.kv.Txn(e.t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("brightrelay/rooms/" + record.ID), IgnoreValue: true}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: checksum.Add(key, handover)}}},
	}})
	must(e.t, err)
}

func TestAWriteStartsFromTheLastReleasesHandover(t *testing.T) {
	e := newEstate(t)
	for _, to := range []string{"heir", "second"} {
		e.handOver(e.running(to, "dead", "heir", "second"), to)
		known := get(t, e.Store, to)
		if to == "second" {
			e.succeed("dead", "heir")
		}
		next := patiently(t, func() (room.Room, error) { return e.UpdateFrom(t.Context(), known, raiseBurst) })
		if next.Owner != to || !next.IsFormer("dead") || next.IsFormer("heir") != (to == "second") {
			t.Errorf("after a handover to %s, a write made %+v", to, next)
		}
		if again := patiently(t, func() (room.Room, error) { return e.Update(t.Context(), to, room.Mend) }); again.Revision != next.Revision {
			t.Errorf("the handover to %s is still there", to)
		}
	}
}

func TestDeletingAnUnreadableRoomWaitsForAnHeirThatNoCopyShowsYet(t *testing.T) {
	e := newEstate(t)
	e.handOver(e.running("handed-over", "old", "heir"), "heir")
	e.running("succeeded", "dead", "heir")
	e.succeed("dead", "heir")
	for id, former := range map[string]string{"handed-over": "old", "succeeded": "dead"} {
		e.raw.put("rooms/"+id, `{"v":99}`) // here the damage is a write, so the record is newer than both
		closeUnreadable(t, e.Store, id)
		if closed := get(t, e.Store, id); !closed.Closed || closed.Owner != "heir" || !closed.IsFormer(former) {
			t.Errorf("%s was closed as %+v", id, closed)
		}
	}
}
