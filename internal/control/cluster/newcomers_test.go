package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestANewcomerBehindAFullNetworkIsAnsweredBeforeTheStoreAndRefusedAtItsNextDial(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	ann := upsert(t, members.Client(), func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) }).Members[0]
	// An admission waits for the party before it, which stands for a slow store.
	self, noon, queued := store.Relay{Name: "full"}, time.Now(), make(chan struct{})
	c := New(Config{Self: self, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(func() time.Time { return noon })})
	c.planner.SetRelays([]store.Relay{self})
	c.planner.StoreProbed(c.now()+time.Hour, true)
	c.parties.last["maths"] = &party{left: true, done: queued}
	dial := func(incarnation string) error {
		_, _, err := c.admitBriefly(t.Context(), &joiner{claims: token.Claims{Room: "maths", Member: ann.ID, Incarnation: incarnation}, client: "tab"})
		return err
	}
	isFull := func(err error) bool {
		refusal, ok := errors.AsType[*protocol.Error](err)
		return ok && refusal.Code == protocol.CodeFull
	}
	for range 2 {
		if err := dial(ann.Incarnation); !errors.Is(err, errNetworkFull) {
			t.Fatalf("while the store is awaited: %v", err)
		}
	}
	close(queued)
	for began := time.Now(); ; _ = dial(ann.Incarnation) {
		e, _ := c.enquiries.Load("maths")
		if <-e.(*enquiry).done; isFull(e.(*enquiry).err) {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal(e.(*enquiry).err)
		}
	}
	c.parties.last["maths"] = &party{left: true, done: make(chan struct{})}
	if err := dial(ann.Incarnation); !isFull(err) {
		t.Errorf("once the refusal is stored: %v", err)
	}
	if err := dial("another"); !errors.Is(err, errNetworkFull) {
		t.Errorf("a member whom that record lacks is told: %v", err)
	}
}
