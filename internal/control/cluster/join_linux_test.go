package cluster

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestANewcomerBehindFullNetworksIsRefusedAtOnceAndSoIsARoommateWhoWaitedLong(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	s := members.Client()
	c := New(Config{Self: store.Relay{Name: "here"}, Keys: members.Keys, Store: s, Clock: wallclock.New(time.Now)})
	c.line = line.New(func([]*line.Party[*joiner]) bool { <-t.Context().Done(); return false })
	c.planner.SetRelays([]store.Relay{{Name: "choked"}})
	maths := upsert(t, s, func(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) })
	report := detect.Report{Reserved: 100, Choked: true}
	expect := func(when string, waited time.Duration, want error) {
		t.Helper()
		c.planner.Peers.Judge(c.now(), "choked")
		c.planner.Peers.Pong(c.now()+time.Minute, "choked", report, detect.Testimony{}) // so that it never lapses
		ann := &joiner{claims: token.Claims{Room: "maths", Member: "ann", Incarnation: maths.Members[0].Incarnation}, client: "tab", cameAt: time.Now().Add(-waited)}
		if err := c.join([]*joiner{ann}, new(maths.Clone())); !errors.Is(err, want) {
			t.Errorf("%s: got %v, and not %v", when, err, want)
		}
	}
	member := members.Stores[0].Stats().PID
	for !s.Busy() {
		_ = syscall.Kill(member, syscall.SIGSTOP)
		time.AfterFunc(600*time.Millisecond, func() { _ = syscall.Kill(member, syscall.SIGCONT) })
		_, _ = s.Get(context.Background(), "maths")
	}
	expect("with no crowd", 0, plan.ErrFull)
	for i := range leastCrowd {
		go func() { _ = c.line.Wait(t.Context(), fmt.Sprint(i), line.First, nil) }()
	}
	until(t.Context(), c.hasCrowd)
	expect("in a rush", 0, plan.ErrFull)
	report, maths.Refused = detect.Report{Limit: 100, Cores: 1}, time.Now().Add(-20*time.Second)
	expect("with space, after a wait that began beside a roommate's refusal", 10*time.Second, plan.ErrFull)
	expect("with space, on a later dial", 0, nil)
}
