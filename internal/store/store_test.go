package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// patiently repeats a call through elections, which a busy machine can cause at any time.
func patiently[T any](t *testing.T, call func() (T, error)) T {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		value, err := call()
		if err == nil {
			return value
		}
		if !errors.Is(err, store.ErrUnavailable) || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func put(t *testing.T, s *store.Store, id, owner, standby string) room.Room {
	t.Helper()
	return patiently(t, func() (room.Room, error) {
		return s.Upsert(t.Context(), id, func(r *room.Room) error {
			r.Owner, r.Standby = owner, standby
			return nil
		})
	})
}

func get(t *testing.T, s *store.Store, id string) room.Room {
	t.Helper()
	return patiently(t, func() (room.Room, error) { return s.Get(t.Context(), id) })
}

func idsOf(rooms []room.Room) (ids []string) {
	for _, r := range rooms {
		ids = append(ids, r.ID)
	}
	return ids
}

// mirror is what a relay knows from its watch.
type mirror struct {
	mu    sync.Mutex
	rooms map[string]room.Room
}

func watchRelay(t *testing.T, s *store.Store, relay string) *mirror {
	m := &mirror{}
	ctx, cancel := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	t.Cleanup(func() { cancel(); watching.Wait() })
	var last int64
	watching.Go(func() {
		s.WatchAssigned(ctx, relay, func(b store.Batch[room.Room]) {
			m.mu.Lock()
			defer m.mu.Unlock()
			if b.Reset {
				m.rooms = map[string]room.Room{}
			} else if b.Revision <= last {
				t.Errorf("revision %d came after %d", b.Revision, last)
			}
			last = b.Revision
			for _, r := range b.Put {
				m.rooms[r.ID] = r
			}
			for _, id := range b.Gone {
				delete(m.rooms, id)
			}
		})
	})
	return m
}

// await waits until the mirror holds exactly these records.
func (m *mirror) await(t *testing.T, want ...room.Room) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		m.mu.Lock()
		done := m.rooms != nil && len(m.rooms) == len(want) &&
			!slices.ContainsFunc(want, func(r room.Room) bool { return m.rooms[r.ID].Revision != r.Revision })
		held := fmt.Sprint(m.rooms)
		m.mu.Unlock()
		if done {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the watch holds %s, want %v", held, want)
		}
	}
}

// behaviours must hold on every kind of store. They share one, so each uses its own IDs.
var behaviours = map[string]func(*testing.T, *store.Store){
	"a missing room is not found":                     missingRoomIsNotFound,
	"a change that fails or does nothing is no write": idleChangeIsNoWrite,
	"concurrent changes each count once":              concurrentChangesCountOnce,
	"a relay sees only its own rooms":                 relaySeesOnlyItsRooms,
	"a takeover moves the rooms that it may":          takeoverMovesRooms,
	"pages of one revision ignore later writes":       pagesIgnoreLaterWrites,
	"the registry keeps relays":                       registryKeepsRelays,
}

func testBehaviours(t *testing.T, s *store.Store) {
	for name, behaviour := range behaviours {
		t.Run(name, func(t *testing.T) { behaviour(t, s) })
	}
}

func TestOneMember(t *testing.T) {
	t.Parallel()
	testBehaviours(t, storetest.New(t))
}

func TestThreeMembersFromANodeThatEmbedsNone(t *testing.T) {
	t.Parallel()
	testBehaviours(t, storetest.NewCluster(t, 3).Client())
}

func missingRoomIsNotFound(t *testing.T, s *store.Store) {
	put(t, s, "brief", "", "")
	patiently(t, func() (any, error) { return nil, s.Delete(t.Context(), "brief", func(room.Room) bool { return false }) })
	get(t, s, "brief")
	patiently(t, func() (any, error) { return nil, s.Delete(t.Context(), "brief", func(room.Room) bool { return true }) })
	_, getErr := s.Get(t.Context(), "brief")
	_, updateErr := s.Update(t.Context(), "brief", func(*room.Room) error { return nil })
	if !errors.Is(getErr, store.ErrNotFound) || !errors.Is(updateErr, store.ErrNotFound) {
		t.Errorf("Get: %v; Update: %v", getErr, updateErr)
	}
}

func idleChangeIsNoWrite(t *testing.T, s *store.Store) {
	first := put(t, s, "idle", "x", "")
	patiently(t, func() (room.Room, error) { return s.Update(t.Context(), "idle", func(*room.Room) error { return nil }) })
	for name, change := range map[string]store.Change{
		"an error":      func(r *room.Room) error { r.Owner = "y"; return errors.New("no") },
		"a lower epoch": func(r *room.Room) error { r.Epoch--; return nil },
		"a bad relay":   func(r *room.Room) error { r.Owner = "x/y"; return nil },
	} {
		if _, err := s.Update(t.Context(), "idle", change); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if now := get(t, s, "idle"); now.Revision != first.Revision {
		t.Errorf("the room was rewritten: %+v", now)
	}
}

func concurrentChangesCountOnce(t *testing.T, s *store.Store) {
	const writers, each = 6, 15
	first := put(t, s, "contended", "", "")
	var mu sync.Mutex
	epochs, unknown := map[uint64]bool{}, 0
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for range each {
				r, err := s.Update(t.Context(), "contended", func(r *room.Room) error { r.Epoch++; return nil })
				mu.Lock()
				if err != nil {
					unknown++
				} else if epochs[r.Epoch] {
					t.Errorf("epoch %d was given twice", r.Epoch)
				}
				epochs[r.Epoch] = true
				mu.Unlock()
			}
		})
	}
	all.Wait()
	if unknown == writers*each {
		t.Fatal("no change was answered")
	}
	if rise := int(get(t, s, "contended").Epoch - first.Epoch); rise > writers*each || rise < writers*each-unknown {
		t.Errorf("%d changes, %d of them unanswered, raised the epoch by %d", writers*each, unknown, rise)
	}
}

func relaySeesOnlyItsRooms(t *testing.T, s *store.Store) {
	owned := put(t, s, "owned", "r1", "r2")
	put(t, s, "foreign", "r10", "r2")
	m := watchRelay(t, s, "r1")
	m.await(t, owned)
	spare := put(t, s, "spare", "r2", "r1")
	m.await(t, owned, spare)
	put(t, s, "owned", "r2", "r10")
	m.await(t, spare)
	patiently(t, func() (any, error) { return nil, s.Delete(t.Context(), "spare", func(room.Room) bool { return true }) })
	m.await(t)
}

func takeoverMovesRooms(t *testing.T, s *store.Store) {
	var ids []string
	for i := range 60 {
		ids = append(ids, put(t, s, fmt.Sprintf("many-%02d", i), "dead", "heir").ID)
	}
	refusal := errors.New("not this one")
	results := patiently(t, func() ([]store.Result, error) {
		results := s.UpdateMany(t.Context(), append(ids, "many-missing"), func(r *room.Room) error {
			if r.ID == ids[7] {
				return refusal
			}
			// So many relays that a full batch has more writes than a plain transaction takes.
			r.Owner, r.Standby, r.Former = "heir", "next", []room.Former{{Relay: "f1"}, {Relay: "f2"}, {Relay: "f3"}}
			return nil
		})
		if slices.ContainsFunc(results, func(r store.Result) bool { return errors.Is(r.Err, store.ErrUnavailable) }) {
			return nil, store.ErrUnavailable
		}
		return results, nil
	})
	for i, id := range ids {
		stored, got := get(t, s, id), results[i]
		if (i == 7) != errors.Is(got.Err, refusal) || got.Room.Revision != stored.Revision || (i == 7) != (stored.Owner == "dead") {
			t.Errorf("%s: got %+v, stored %+v", id, got, stored)
		}
	}
	left := patiently(t, func() ([]room.Room, error) { return s.Assigned(t.Context(), "dead") })
	if !errors.Is(results[60].Err, store.ErrNotFound) || !slices.Equal(idsOf(left), ids[7:8]) {
		t.Errorf("the missing room gave %v, and the dead relay keeps %v", results[60].Err, idsOf(left))
	}
}

func pagesIgnoreLaterWrites(t *testing.T, s *store.Store) {
	for _, id := range []string{"z", "z-1", "z.2", "z3"} {
		put(t, s, id, "", "")
	}
	first := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "z", 2, 0) })
	put(t, s, "z4", "", "")
	second := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "z.2", 2, first.Revision) })
	if got := idsOf(append(first.Rooms, second.Rooms...)); !first.More || second.More || !slices.Equal(got, []string{"z-1", "z.2", "z3"}) {
		t.Errorf("got %v, with more: %v, %v", got, first.More, second.More)
	}
}

func registryKeepsRelays(t *testing.T, s *store.Store) {
	for _, name := range []string{"b", "a", "c", "a"} {
		patiently(t, func() (store.Relay, error) {
			return s.UpdateRelay(t.Context(), name, func(r *store.Relay) error { r.Zone = "zone-" + name; return nil })
		})
	}
	patiently(t, func() (any, error) { return nil, s.DeleteRelay(t.Context(), "c") })
	relays := patiently(t, func() ([]store.Relay, error) { return s.Relays(t.Context()) })
	if len(relays) != 2 || relays[0].Name != "a" || relays[1].Zone != "zone-b" {
		t.Errorf("got %+v", relays)
	}
}
