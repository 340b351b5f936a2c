package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// crowdedNode is one of twenty, of which n0 carries the store. Its line is long, and never moves.
func crowdedNode(t *testing.T, name string, members *storetest.Cluster) *Cluster {
	c := New(Config{
		Self: store.Relay{Name: name}, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(time.Now), StoreMembers: []string{"n0"},
	})
	var relays []store.Relay
	for i := range 20 {
		relays = append(relays, store.Relay{Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % 3)})
	}
	c.planner.SetRelays(relays)
	c.planner.StoreProbed(c.now()+time.Hour, true)
	for _, relay := range relays {
		c.planner.Peers.Judge(c.now(), relay.Name)
		c.planner.Peers.Pong(c.now()+time.Hour, relay.Name, detect.Report{}, detect.Testimony{}) // so that it never lapses
	}
	c.line = line.New(func([]*line.Party[*joiner]) line.Outcome { <-t.Context().Done(); return line.Failed })
	for i := range leastCrowd {
		go func() { _ = c.line.Wait(t.Context(), fmt.Sprint(i), line.First, nil) }()
	}
	until(t.Context(), c.hasCrowd)
	return c
}

func TestDialsThatWriteNothingStayOutOfTheLine(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	s := members.Client()
	maths := upsert(t, s, func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) })
	ann := func(seen protocol.Seen) *joiner {
		return &joiner{claims: token.Claims{Room: "maths", Member: "ann", Incarnation: maths.Members[0].Incarnation}, client: "tab", seen: seen}
	}
	member, standby, stranger := crowdedNode(t, "n0", members), crowdedNode(t, "n2", members), crowdedNode(t, "n3", members)
	expect := func(what string, c *Cluster, j *joiner, want error) {
		t.Helper()
		if r, err := c.lookUp(t.Context(), j, c.rank(j)); !errors.Is(err, want) || err == nil && r.Revision != maths.Revision {
			t.Errorf("%s: got %v at revision %d", what, err, r.Revision)
		}
	}
	if member.Holds("maths", protocol.Join{}) || !stranger.Holds("maths", protocol.Join{}) {
		t.Error("the store's node holds a dial, or another does not")
	}
	expect("a new room at the store's node", member, ann(protocol.Seen{}), errSentOn)
	expect("a new room at another", stranger, ann(protocol.Seen{}), errForLine)

	maths = upsert(t, s, func(r *room.Room) error { r.Owner, r.Standby = "n1", "n2"; return nil })
	welcomed := protocol.Seen{Epoch: maths.Epoch, Revision: maths.Revision}
	told := protocol.Seen{Epoch: maths.Epoch, Revision: maths.Revision - 1, First: true}
	expect("a running room at the store's node", member, ann(protocol.Seen{}), nil)
	expect("a failover", stranger, ann(welcomed), nil)
	expect("a client that has seen more than the store has", stranger, ann(protocol.Seen{Epoch: maths.Epoch + 1, Revision: 1}), errForLine)

	standby.with(func(p *plan.Planner, now time.Duration) { p.Put(now, maths) })
	if _, route, ok := standby.repeatRoute(ann(told)); !ok || route.Owner.ID != "n1" || route.Revision != told.Revision {
		t.Errorf("a standby repeats %+v: %v", route, ok)
	}
	removed := ann(told)
	removed.claims.Incarnation = "earlier"
	for what, j := range map[string]*joiner{
		"a failover": ann(welcomed), "a first dial": ann(protocol.Seen{}), "a removed member": removed,
		"a client that knows more": ann(protocol.Seen{Epoch: maths.Epoch + 1, Revision: 1, First: true}),
	} {
		if _, _, ok := standby.repeatRoute(j); ok {
			t.Errorf("%s is answered without the store", what)
		}
	}
	upsert(t, s, func(r *room.Room) error { r.Members = nil; return nil })
	if _, err := stranger.lookUp(t.Context(), ann(welcomed), line.Passing); err == nil || errors.Is(err, errForLine) {
		t.Errorf("a removed member who fails over gets %v", err)
	}
}
