package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// readCounts are the answered reads of a node, by what they asked for. A slow call's copies count too.
type readCounts struct {
	rooms, tables, pairCalls, pairs atomic.Int64
	holdTables                      sync.RWMutex
}

func (e estate) countedNode() (*store.Store, *readCounts) {
	counts := &readCounts{}
	return external(e.t, (&front{afterRead: func(request *pb.TxnRequest, _ *pb.TxnResponse) {
		switch first := request.Success[0].GetRequestRange(); {
		case bytes.HasPrefix(first.Key, []byte(layout.Rooms)):
			counts.rooms.Add(1)
		case !bytes.HasPrefix(first.Key, []byte(layout.Successions)):
		case first.RangeEnd != nil:
			counts.holdTables.RLock()
			defer counts.holdTables.RUnlock()
			counts.tables.Add(1)
		default:
			counts.pairCalls.Add(1)
			counts.pairs.Add(int64(len(request.Success) - 1)) // the last is the label
		}
	}}).serve(e.t, e.cluster)), counts
}

// interruptedGet has something happen between a new node's read of a room and the answer.
func (e estate) interruptedGet(id string, meanwhile func(*store.Store)) room.Room {
	var begun atomic.Bool
	read, goOn := make(chan struct{}), make(chan struct{})
	s := external(e.t, (&front{afterRead: func(request *pb.TxnRequest, _ *pb.TxnResponse) {
		if bytes.HasPrefix(request.Success[0].GetRequestRange().Key, []byte(layout.Rooms)) && !begun.Swap(true) {
			close(read)
			<-goOn
		}
	}}).serve(e.t, e.cluster))
	var interruption sync.WaitGroup
	defer interruption.Wait()
	interruption.Go(func() {
		defer close(goOn)
		<-read
		meanwhile(s)
	})
	return patiently(e.t, func() (room.Room, error) {
		r, err := s.Get(e.t.Context(), id)
		if errors.Is(err, store.ErrCompacted) {
			err = store.ErrUnavailable
		}
		return r, err
	})
}

func TestWhileSuccessionsArriveAReadAsksForItsOwnAlone(t *testing.T) {
	e, began := newEstate(t), time.Now()
	s, counts := e.countedNode()
	e.running("kept", "alive", "heir")
	e.running("moved", "dead-0", "heir")
	var last int64
	for i := range 50 {
		last = e.succeed(fmt.Sprint("dead-", i), "heir")
		if kept, moved := get(t, s, "kept"), get(t, s, "moved"); kept.Owner != "alive" || moved.Owner != "heir" {
			t.Fatalf("the rooms are on %s and %s", kept.Owner, moved.Owner)
		}
	}
	copies := int64(s.Stats().Hedges)
	if pairs, rooms := counts.pairs.Load(), counts.rooms.Load(); pairs > rooms+copies {
		t.Errorf("%d reads of rooms asked for %d successions", rooms, pairs)
	}
	if tables, took := counts.tables.Load(), time.Since(began); tables > 1+int64(took/store.TablePause)+copies {
		t.Errorf("all successions were read %d times in %v", tables, took)
	}

	eventually(t, "the table to catch up", func() bool { get(t, s, "kept"); return s.HasTable(last) })
	before := counts.pairCalls.Load()
	get(t, s, "kept")
	if moved := get(t, s, "moved"); moved.Owner != "heir" || counts.pairCalls.Load()-before > int64(s.Stats().Hedges) {
		t.Errorf("after the last succession, the room is on %s, and reads made %d second calls", moved.Owner, counts.pairCalls.Load()-before)
	}
}

func TestAnHeirReadsItsRoomsInOneCall(t *testing.T) {
	e := newEstate(t)
	s, counts := e.countedNode()
	watched := watchRelay(t, s, "heir")
	watched.await(t, e.running("a", "dead", "heir"))
	e.succeed("dead", "heir")
	watched.await(t, get(t, e.Store, "a"))
	if r := get(t, s, "a"); r.Owner != "heir" || counts.pairCalls.Load() > 0 {
		t.Errorf("the room is on %s, after %d second calls", r.Owner, counts.pairCalls.Load())
	}

	e.running("later", "dead", "heir")
	e.succeed("other", "elsewhere")
	if r := get(t, s, "later"); r.Owner != "dead" {
		t.Errorf("a room that is newer than its succession is on %s", r.Owner)
	}
}

func TestAnEarlierNoticeHidesNoLaterSuccessionOfItsPair(t *testing.T) {
	e := newEstate(t)
	s, counts := e.countedNode()
	counts.holdTables.Lock()
	defer counts.holdTables.Unlock()
	watched := watchRelay(t, s, "second")
	watched.await(t, e.running("a", "dead", "heir", "second"))
	e.succeed("dead", "heir", "second")
	watched.await(t, get(t, e.Store, "a"))

	e.running("later", "dead", "heir")
	e.succeed("dead", "heir")
	if r := get(t, s, "later"); r.Owner != "heir" {
		t.Errorf("the room is on %s", r.Owner)
	}
}

func TestReadsThatShareACallShareTheSecondToo(t *testing.T) {
	e := newEstate(t)
	const crowd = 60
	owners := map[string]string{}
	for i := range crowd {
		id := fmt.Sprint("room-", i)
		owners[id] = e.running(id, "owner-of-"+id, "heir").Owner
		if i%2 == 1 {
			e.succeed(owners[id], "heir")
			owners[id] = "heir"
		}
	}
	s, counts := e.countedNode()
	counts.holdTables.Lock()
	defer counts.holdTables.Unlock()
	var all sync.WaitGroup
	for id, want := range owners {
		all.Go(func() {
			if r := get(t, s, id); r.Owner != want {
				t.Errorf("%s is on %s, want %s", id, r.Owner, want)
			}
		})
	}
	all.Wait()
	if stats := s.Stats(); stats.Unavailable == 0 && counts.pairCalls.Load() > counts.rooms.Load()+int64(stats.Hedges) { // a read that gives up may have tried twice
		t.Errorf("%d calls for rooms made %d for successions", counts.rooms.Load(), counts.pairCalls.Load())
	}
}

func TestAMemberThatLagsHidesNoSuccession(t *testing.T) {
	e, f := newEstate(t), &front{}
	f.staleAt.Store(e.running("a", "dead", "heir").Revision)
	s := external(t, f.serve(t, e.cluster))
	e.succeed("dead", "heir")
	if r := get(t, s, "a"); r.Owner != "heir" {
		t.Errorf("the room is on %s", r.Owner)
	}
}

func TestASuccessionAfterAReadDoesNotApplyToWhatItFound(t *testing.T) {
	e := newEstate(t)
	e.running("a", "dead", "replaced")
	e.succeed("other", "heir")
	r := e.interruptedGet("a", func(s *store.Store) {
		e.running("a", "dead", "heir")
		e.succeed("dead", "replaced")
		watchRelay(t, s, "replaced").await(t)
	})
	if r.Owner != "dead" {
		t.Errorf("the room is on %s, which never had it", r.Owner)
	}
}

func TestASweepAfterAReadDoesNotUndoItsSuccession(t *testing.T) {
	e := newEstate(t)
	put(t, e.Store, "a", "dead", "heir")
	e.succeed("dead", "heir")
	r := e.interruptedGet("a", func(s *store.Store) {
		patiently(t, func() (room.Room, error) { return e.Update(t.Context(), "a", room.Mend) })
		last := e.succeed("other", "heir")
		patiently(t, func() (_ bool, err error) { return true, e.Sweep(t.Context()) })
		eventually(t, "a table", func() bool { get(t, s, "a"); return s.HasTable(last) })
	})
	if r.Owner != "heir" {
		t.Errorf("the room is back on %s", r.Owner)
	}
}
