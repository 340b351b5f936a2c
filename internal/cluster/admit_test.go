package cluster

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
	"github.com/brightbay/brightrelay/internal/token"
	"github.com/brightbay/brightrelay/internal/wallclock"
)

func upsert(t *testing.T, s *store.Store, change store.Change) room.Room {
	for began := time.Now(); ; {
		r, err := s.Upsert(t.Context(), "maths", change)
		if err == nil {
			return r
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// A change to a room without clients does not wait for its owner, which may have just lost the store.
func TestAnOwnerTurnsNobodyAwayByARecordThatTheStoreHasNotConfirmed(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	s := members.Client()
	owner := New(Config{Self: store.Relay{Name: "owner"}, Keys: members.Keys, Store: s})
	close(owner.joined)
	owner.planner.Put(0, upsert(t, s, func(r *room.Room) error { r.Owner = "owner"; return nil }))
	ann := upsert(t, s, func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) }).Members[0]
	members.Stop(0)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, _, err := owner.Admit(ctx, token.Claims{Room: "maths", Member: ann.ID, Incarnation: ann.Incarnation}, "tab")
	if refusal := new(protocol.Error); errors.As(err, &refusal) || !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a member is told: %v", err)
	}
}

func TestANodeThatWasPausedDoesNotRefuseALessonThatHasBegunMeanwhile(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	elsewhere := members.Client()
	ann := upsert(t, elsewhere, func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) }).Members[0]
	// Admission reads the clock once it has the record.
	pause := sync.OnceFunc(func() {
		upsert(t, elsewhere, func(r *room.Room) error { r.Owner, r.Clients = "other", []string{"tutor"}; return nil })
		time.Sleep(plan.ReportLag)
	})
	self := store.Relay{Name: "full"}
	c := New(Config{Self: self, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(func() time.Time { pause(); return time.Now() })})
	c.planner.SetRelays([]store.Relay{self})
	c.planner.StoreProbed(c.now()+time.Hour, true)

	j := &joiner{claims: token.Claims{Room: "maths", Member: ann.ID, Incarnation: ann.Incarnation}, client: "tab"}
	if r, err := c.join(t.Context(), []*joiner{j}, room.Room{}); err != nil || r.Owner != "other" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}
