package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestOfTwoMembersThatAreStoppedAtOnceOneWaitsForTheOthersReturn(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 3, "--shards", "1", "--drain-timeout", (2 * patience).String())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	ended, errs := make(chan *harness.Node, 2), make(chan error, 2)
	for _, n := range c.Nodes[:2] {
		go func() { errs <- n.Terminate(ctx); ended <- n }()
	}
	first := <-ended
	select {
	case <-ended:
		t.Fatal("both have stopped")
	case <-time.After(2 * time.Second):
	}
	eventually(t, "change a room meanwhile", func(ctx context.Context) error {
		_, err := c.Nodes[2].API().PutRoom(ctx, "maths", api.RoomChange{})
		return err
	})
	if err := errors.Join(first.Restart(harness.KeptDisk), <-errs, <-errs); err != nil {
		t.Fatal(err)
	}
}
