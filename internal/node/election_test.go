package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

// Raft alone waits 750 ms at least. The quickest of several tries counts, since a busy machine only adds time.
func TestTheStoreElectsALeaderAsSoonAsTheNodesFindTheOldOneDead(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 3, "--shards", "1")
	makeRoom(t, c.Nodes[0].API(), "maths", "ann")
	eventually(t, "beat Raft's timeout", func(ctx context.Context) error {
		if err := c.AwaitReady(ctx); err != nil {
			return err
		}
		time.Sleep(time.Second) // for the nodes to trust each other as witnesses
		leader, err := c.StoreLeader(ctx)
		if err != nil {
			return err
		}
		defer leader.Pause()()
		began := time.Now()
		if _, err := c.Nodes[leader.Peers()[0]].API().Room(ctx, "maths"); err != nil {
			return err
		}
		if took := time.Since(began); took > 700*time.Millisecond || took < 100*time.Millisecond {
			return fmt.Errorf("the store answered after %v", took)
		}
		return nil
	})
}
