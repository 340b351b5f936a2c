package cluster

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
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

func partyOf(j *joiner) *line.Party[*joiner] { return &line.Party[*joiner]{Dials: []*joiner{j}} }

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
	_, _, err := owner.Admit(ctx, token.Claims{Room: "maths", Member: ann.ID, Incarnation: ann.Incarnation}, "tab", protocol.Seen{})
	if refusal := new(protocol.Error); errors.As(err, &refusal) || !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a member is told: %v", err)
	}
}

func TestADialThatResumesASessionWritesNothingAtItsNewOwner(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	owner := New(Config{Self: store.Relay{Name: "owner"}, Keys: members.Keys, Store: members.Client(), Clock: wallclock.New(time.Now)})
	maths := room.Room{ID: "maths", Owner: "owner", Clients: []string{"ann/tab"}, Members: []room.Member{{ID: "ann"}}}
	after, ann := maths.Clone(), &joiner{claims: token.Claims{Room: "maths", Member: "ann"}, client: "ann/tab", resumes: true}
	if err := owner.join(partyOf(ann), &after); err != nil || ann.refusal != nil || !reflect.DeepEqual(after, maths) {
		t.Errorf("it got %v and %v, and made %+v", err, ann.refusal, after)
	}
}

func TestANodeThatIsStartingDoesNotBlameTheStore(t *testing.T) {
	c := nodeBeside(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, unadmitted := c.Admit(ctx, token.Claims{}, "tab", protocol.Seen{})
	_, unsigned := c.SignToken(ctx, token.Claims{})
	for _, err := range []error{unadmitted, unsigned} {
		if !errors.Is(err, store.ErrUnavailable) || strings.Contains(err.Error(), "quorum") {
			t.Errorf("a caller is told: %v", err)
		}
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
	go every(t.Context(), plan.ReportLag, func(context.Context) {
		c.line.Review(func(line.Memory) bool { return true })
	})
	if r, err := c.wait(t.Context(), j, line.Unread); err != nil || r.Owner != "other" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}

func TestOnlyAClientThatHasBeenWelcomedPassesTheLine(t *testing.T) {
	c := nodeBeside(t)
	c.name = "self" // or it would own every room that has no owner
	for seen, want := range map[protocol.Seen]line.Rank{
		{}: line.Unread, {Epoch: 1, Revision: 1, First: true}: line.Unread, {Epoch: 1, Revision: 1}: line.Passing,
	} {
		if got := c.rank(&joiner{claims: token.Claims{Room: "maths"}, seen: seen}); got != want {
			t.Errorf("one that has seen %+v has rank %d, and not %d", seen, got, want)
		}
	}
}

// nodeBeside returns a node that has just started, in a cluster with these relays.
func nodeBeside(t *testing.T, others ...store.Relay) *Cluster {
	keys, err := pki.Generate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Keys: keys, Clock: wallclock.New(time.Now)})
	c.planner.SetRelays(others)
	return c
}

func expectRelease(t *testing.T, c *Cluster, r room.Room, seen protocol.Seen) room.Room {
	t.Helper()
	r, owner := r.Clone(), r.Owner
	if refusal := c.outrun(&r, seen); refusal != nil || r.Epoch <= seen.Epoch || r.Owner != "" || !r.IsFormer(owner) {
		t.Errorf("%v: got %v, and %+v", seen, refusal, r)
	}
	return r
}

func expectRetry(t *testing.T, c *Cluster, stored room.Room, seen protocol.Seen) {
	t.Helper()
	r := stored.Clone()
	if refusal := c.outrun(&r, seen); refusal == nil || refusal.Final || !reflect.DeepEqual(r, stored) {
		t.Errorf("%v: got %v, and %+v", seen, refusal, r)
	}
}

var playing = room.Room{Epoch: 5, Revision: 50, Owner: "owner", Clients: []string{"tab"}}

func TestARoomOutrunsARouteAboveItsRecordOnceInANodesRun(t *testing.T) {
	c := nodeBeside(t)
	for _, seen := range []protocol.Seen{{}, {Epoch: 4, Revision: 99}, {Epoch: 5, Revision: 50}} {
		if r := playing.Clone(); c.outrun(&r, seen) != nil || r.Tenure() != playing.Tenure() {
			t.Errorf("%v has moved the room, or was refused", seen)
		}
	}
	for _, seen := range []protocol.Seen{{Epoch: 5, Revision: 51}, {Epoch: 900, Revision: 1}} {
		r := expectRelease(t, c, playing, seen)
		r.Owner, r.Clients = "next", playing.Clients
		again := protocol.Seen{Epoch: r.Epoch, Revision: 51}
		expectRetry(t, c, r, again)
		expectRelease(t, nodeBeside(t), r, again)
	}
	expectRetry(t, c, playing, protocol.Seen{Epoch: 1 << 60})
}

func TestARoomThatWasRestoredInANodesRunStillOutrunsARoute(t *testing.T) {
	c := nodeBeside(t)
	for _, ahead := range []time.Duration{0, time.Hour} { // of the clock
		r, now := playing.Clone(), time.Now()
		r.Restore(playing, now, uint64(now.Add(ahead).UnixMilli()))
		r.Owner, r.Clients = playing.Owner, playing.Clients
		expectRelease(t, c, r, protocol.Seen{Epoch: r.Epoch, Revision: r.Revision + 1})
	}
}
