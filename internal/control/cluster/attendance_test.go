package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// Its disk may be the first to show that the store has gone back.
func TestAStartingNodeTellsNoVisitsBeforeItHasComparedItsDiskWithTheStore(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	c := New(Config{Self: store.Relay{Name: "self"}, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(time.Now)})
	idle := upsert(t, c.config.Store, func(*room.Room) error { return nil })
	_, err := c.Stays(t.Context(), idle)
	if !errors.Is(err, api.ErrStaysUnknown) {
		t.Fatalf("before that, it answers with the error %v", err)
	}
	c.planner.StoreProbed(c.now()+time.Hour, true)
	for began := time.Now(); err != nil; _, err = c.Stays(t.Context(), idle) {
		if c.bills.Start(t.Context()); time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// A restore would take over a closed record's identity, and a relay of release 0.7 would then bill its book against the restored visits.
func TestADeletionInMidLessonLeavesNoRecordOnceItsOwnerHasBilled(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	c := New(Config{Self: store.Relay{Name: "self"}, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(time.Now)})
	upsert(t, c.config.Store, func(r *room.Room) error {
		r.Owner = "other"
		r.AddClients([]string{"ann/1"})
		return r.SetMember("ann", "", room.Student)
	})
	closed := upsert(t, c.config.Store, func(r *room.Room) error { r.Close(); return nil })
	var err error
	for began := time.Now(); !errors.Is(err, store.ErrNotFound); _, err = c.config.Store.Get(t.Context(), "maths") {
		_, _ = c.config.Store.Update(t.Context(), "maths", func(r *room.Room) error { // the owner's write
			r.Observe(room.Presence{}, time.Now())
			r.Clients = nil
			return nil
		})
		if c.awaitBill(t.Context(), closed); time.Since(began) > time.Minute {
			t.Fatal("the record is still there:", err)
		}
	}
}
