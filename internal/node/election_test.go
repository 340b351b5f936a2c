package node

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// Raft alone waits 750 ms at least. Every try counts, unless plain writes just before or after it were slow too.
func TestTheStoreElectsALeaderAsSoonAsTheNodesFindTheOldOneDead(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	const needEarly, allowLate = 6, 1
	c := harnesstest.Start(t, 3, "--shards", "1")
	makeRoom(t, c.Nodes[0].API(), "maths", "ann")
	var early, late, unjudged []time.Duration
	for began := time.Now(); len(early) < needEarly; {
		switch took, fair := timeElection(t, c); {
		case took < 100*time.Millisecond: // it had just lost the lead
			unjudged = append(unjudged, took)
		case took < 700*time.Millisecond:
			early = append(early, took)
		case fair:
			late = append(late, took)
		default:
			unjudged = append(unjudged, took)
		}
		if len(late) > allowLate {
			timed.Missed(t, "the store answered after %v, and after %v", late, early)
			return
		}
		if time.Since(began) > patience {
			timed.Missed(t, "too few elections were early: early %v, late %v, and unjudged %v", early, late, unjudged)
			return
		}
	}
}

func timeElection(t *testing.T, c *harness.Cluster) (took time.Duration, fair bool) {
	var leader *harness.Node
	eventually(t, "find the leader", func(ctx context.Context) (err error) {
		if err = c.AwaitReady(ctx); err == nil {
			leader, err = c.StoreLeader(ctx)
		}
		return err
	})
	other := c.Nodes[leader.Peers()[0]].API()
	time.Sleep(500 * time.Millisecond)
	fair = writesPromptly(t, other, time.Second) // meanwhile the nodes come to trust each other as witnesses
	defer leader.Pause()()
	began := time.Now()
	eventually(t, "read", func(ctx context.Context) error { _, err := other.Room(ctx, "maths"); return err })
	took = time.Since(began)
	return took, writesPromptly(t, other, 300*time.Millisecond) && fair
}

// writesPromptly reports whether the processors and the disks keep up with one write after another.
func writesPromptly(t *testing.T, client *api.Client, lasts time.Duration) bool {
	prompt := true
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
		sent := time.Now()
		err := client.RemoveMember(t.Context(), "maths", "nobody")
		prompt = prompt && err == nil && time.Since(sent) < 30*time.Millisecond
	}
	return prompt
}
