package store_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestAMissingRoomsCallsAreKeptUntilASweep(t *testing.T) {
	t.Parallel()
	s := storetest.NewCluster(t, 1).Stores[0]
	const rooms = 130 // more than a step of the sweep
	for i := range rooms {
		made, err := s.Upsert(t.Context(), fmt.Sprint("r", i), func(r *room.Room) error {
			r.Calls.Note(room.Call{ID: "made", Sent: time.Now()}, time.Now())
			return nil
		})
		must(t, errors.Join(err, s.Delete(t.Context(), made.ID, func(room.Room) bool { return true })))
	}
	remembered := func() (count int) {
		for i := range rooms {
			looked := errors.New("only looked")
			var known bool
			_, err := s.Upsert(t.Context(), fmt.Sprint("r", i), func(r *room.Room) error {
				known = r.Calls.Has("made")
				return looked
			})
			if !errors.Is(err, looked) {
				t.Fatal(err)
			}
			if known {
				count++
			}
		}
		return count
	}
	if _, err := s.Get(t.Context(), "r0"); !errors.Is(err, store.ErrNotFound) || remembered() != rooms {
		t.Fatalf("a deleted room gives %v, and %d are remembered", err, remembered())
	}
	if must(t, s.Sweep(t.Context())); remembered() != 0 {
		t.Errorf("%d are left after a sweep", remembered())
	}
}

func TestClosingARoomDeletesItAtOnceUnlessARelayMayCarryIt(t *testing.T) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	clients := []string{room.ClientKey("tutor", "laptop")}
	for id, lists := range map[string]room.Room{
		"empty": {}, "running": {Clients: clients}, "moved": {Former: []room.Former{{Relay: "c", Clients: clients}}},
	} {
		made, err := s.Upsert(ctx, id, func(r *room.Room) error {
			r.Owner, r.Standby, r.Clients, r.Former = id, "b", lists.Clients, lists.Former
			return nil
		})
		must(t, err)
		closed, err := s.Upsert(ctx, id, func(r *room.Room) error { r.Close(); return nil })
		if must(t, err); !closed.Closed || closed.Revision <= made.Revision {
			t.Errorf("closing gave %+v", closed)
		}
		expect := func(when string, gone bool) {
			_, err := s.Get(ctx, id)
			copies := patiently(t, func() ([]room.Room, error) { return s.Assigned(ctx, id) })
			if errors.Is(err, store.ErrNotFound) != gone || (len(copies) == 0) != gone {
				t.Errorf("room %s, %s: %v, and %d copies", id, when, err, len(copies))
			}
		}
		expect("once it is closed", id == "empty")
		must(t, s.DeleteClosed(ctx, closed))
		expect("in the end", true)
	}
}

func TestOnlyARoomInDoubtLeavesRemainsAndThoseGoInTime(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	ctx := t.Context()
	registerUpgraded(t, s, "n0")
	must(t, s.RaiseVersion(ctx, compat.Newest))
	for id, former := range map[string][]room.Former{"calm": nil, "moved": {{Relay: "n1"}}, "served": nil} {
		patiently(t, func() (room.Room, error) {
			return s.Upsert(ctx, id, func(r *room.Room) error {
				r.Members, r.Owner, r.Former, r.Outbox.On = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}}, "n0", former, true
				r.AddClients([]string{"ann/1"})
				return nil
			})
		})
		patiently(t, func() (room.Room, error) {
			return s.Update(ctx, id, func(r *room.Room) error {
				r.Observe(room.Presence{Hearing: room.Hearing{Watched: []room.Span{{Until: math.MaxInt64}}}}, time.Now())
				if id != "served" {
					r.Clients = nil
				}
				return nil
			})
		})
		patiently(t, func() (any, error) { return nil, s.Delete(ctx, id, func(room.Room) bool { return true }) })
	}
	for i, age := range []time.Duration{room.EvidenceLasts - time.Hour, room.EvidenceLasts} {
		s.SetAge(age)
		must(t, s.Sweep(ctx))
		left, err := raw.kv.Range(ctx, &pb.RangeRequest{Key: []byte("brightrelay/remains/"), RangeEnd: []byte("brightrelay/remains0")})
		if err != nil || len(left.Kvs) != 2*(1-i) || strings.Contains(left.String(), "remains/calm") {
			t.Errorf("after %v it has %v, %v", age, left, err)
		}
	}
}
