package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
	"github.com/brightbay/brightrelay/internal/token"
)

// A change to a room without clients does not wait for its owner, which may have just lost the store.
func TestAnOwnerTurnsNobodyAwayByARecordThatTheStoreHasNotConfirmed(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	s := members.Client()
	upsert := func(change store.Change) room.Room {
		for began := time.Now(); ; {
			r, err := s.Upsert(t.Context(), "maths", change)
			if err == nil {
				return r
			} else if time.Since(began) > time.Minute {
				t.Fatal(err)
			}
		}
	}
	owner := New(Config{Self: store.Relay{Name: "owner"}, Keys: members.Keys, Store: s})
	close(owner.joined)
	owner.planner.Put(0, upsert(func(r *room.Room) error { r.Owner = "owner"; return nil }))
	ann := upsert(func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) }).Members[0]
	members.Stop(0)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, _, err := owner.Admit(ctx, token.Claims{Room: "maths", Member: ann.ID, Incarnation: ann.Incarnation}, "tab")
	if refusal := new(protocol.Error); errors.As(err, &refusal) || !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a member is told: %v", err)
	}
}
