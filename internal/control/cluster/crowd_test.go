package cluster

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func addAnn(r *room.Room) error { return r.SetMember("ann", "Ann", room.Student) }

func annIn(r room.Room) *joiner {
	return &joiner{claims: token.Claims{Room: r.ID, Member: "ann", Incarnation: r.Members[0].Incarnation}, client: "ann/tab", cameAt: time.Now()}
}

func runningOn(owner string) store.Change {
	return func(r *room.Room) error {
		r.Owner, r.Standby, r.Clients = owner, "n2", []string{"tom/tab"}
		return addAnn(r)
	}
}

// withCrowd gives a node a real line, in which new lessons wait whose writes never get their turn.
func withCrowd(t *testing.T, c *Cluster) *Cluster {
	c.line = line.New(func(parties []*line.Party[*joiner]) line.Outcome {
		if parties[0].Dials[0] != nil {
			return c.admitParties(parties)
		}
		time.Sleep(100 * time.Millisecond)
		for _, p := range parties {
			p.Next(line.First)
		}
		return line.Failed
	})
	for i := range 4 * leastCrowd {
		go func() { _ = c.line.Wait(t.Context(), fmt.Sprint(i), line.First, nil) }()
	}
	until(t.Context(), func() bool { return c.Waiting() == 4*leastCrowd })
	close(c.joined)
	return c
}

func TestAReloadInARunningLessonWaitsBehindNoCrowd(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	ann := annIn(upsert(t, members.Client(), runningOn("n1")))
	stranger := withCrowd(t, crowdedNode(t, "n3", members))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if r, err := stranger.wait(ctx, ann, stranger.rank(ann)); err != nil || r.Owner != "n1" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}

func TestADialThatWaitsWhenTheQuorumGoesIsSentToItsRunningLesson(t *testing.T) {
	members := storetest.NewCluster(t, 3)
	maths := upsert(t, members.Stores[0], runningOn("n1"))
	stranger := withCrowd(t, crowdedNode(t, "n3", members))
	until(t.Context(), func() bool { r, _ := members.Stores[0].Peek(t.Context(), "maths"); return r.Owner != "" })
	members.Stop(1)
	members.Stop(2)
	relays := stranger.planner.Relays()
	stranger.with(func(*plan.Planner, time.Duration) {
		stranger.planner = plan.New(0, stranger.config.Self) // it has had no store since
		stranger.planner.SetRelays(relays)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ann := annIn(maths)
	if _, err := stranger.wait(ctx, ann, line.Unread); !errors.Is(err, errGuessed) || ann.guess.Owner.ID != "n1" {
		t.Errorf("got %v, and %+v", err, ann.guess)
	}

	maths.Owner = "n3"
	stranger.with(func(p *plan.Planner, now time.Duration) { p.Put(now, maths) })
	if stranger.Holds("maths", protocol.Join{}) || !stranger.Holds("new", protocol.Join{}) {
		t.Error("the owner holds a dial that it may let in without the store, or does not hold a newcomer's")
	}
}

func TestALessonThatWaitsForSpaceCostsNoCallUntilItHasAnAnswer(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	ann, c := annIn(upsert(t, members.Client(), addAnn)), crowdedNode(t, "n3", members)
	answered := make(chan bool, 100)
	c.line = line.New(func(parties []*line.Party[*joiner]) line.Outcome {
		outcome := c.admitParties(parties)
		if outcome != line.Failed {
			answered <- parties[0].Reads
		}
		return outcome
	})
	placed := make(chan room.Room)
	go func() { r, _ := c.wait(t.Context(), ann, c.rank(ann)); placed <- r }()
	reads := <-answered
	for range 20 {
		c.reviewSpace(t.Context())
		time.Sleep(time.Millisecond)
	}
	calls := len(answered)
	c.with(func(p *plan.Planner, now time.Duration) {
		p.Peers.Pong(now+time.Hour, "n5", detect.Report{Limit: 100, Cores: 1}, detect.Testimony{})
	})
	go every(t.Context(), time.Millisecond, c.reviewSpace)
	if r := <-placed; !reads || calls > 0 || r.Owner != "n5" || <-answered {
		t.Errorf("it made %d calls meanwhile, and went to %q", calls, r.Owner)
	}
}

func TestARefusalHoldsForARoommateWhoWaitedLong(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	maths, c := upsert(t, members.Client(), addAnn), crowdedNode(t, "n3", members)
	c.planner.Peers.Pong(c.now()+time.Hour, "n5", detect.Report{Limit: 100, Cores: 1}, detect.Testimony{})
	maths.Refused = time.Now().Add(-time.Minute)
	for waited, want := range map[time.Duration]error{50 * time.Second: plan.ErrFull, 0: nil} {
		ann := annIn(maths)
		ann.cameAt = ann.cameAt.Add(-waited)
		if err := c.join(partyOf(ann), new(maths.Clone())); !errors.Is(err, want) {
			t.Errorf("after %v: got %v", waited, err)
		}
	}
}

func TestTimeAtTheDoorCountsAsAWaitForSpace(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	ann, c := annIn(upsert(t, members.Client(), addAnn)), crowdedNode(t, "n3", members)
	ann.atDoor = time.Minute
	waited := make(chan time.Duration, 1)
	c.line = line.New(func(parties []*line.Party[*joiner]) line.Outcome {
		if parties[0].Reads {
			return c.admitParties(parties)
		}
		waited <- parties[0].Waited
		return line.Failed
	})
	go func() { _, _ = c.wait(t.Context(), ann, line.Unread) }()
	go every(t.Context(), time.Millisecond, func(context.Context) { c.line.Review(func(line.Memory) bool { return true }) })
	if got := <-waited; got < plan.SpaceWithin-leastWait || got >= time.Minute {
		t.Errorf("it has waited %v", got)
	}
}
