package control

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
)

// As after a wrong firewall rule, the node keeps the store and its clients.
func TestANodeThatLosesItsPeerPortTakesNoRoomFromSoundRelays(t *testing.T) {
	needsOwnCluster(t)
	target := startTarget(t, 3, "--shards", "1")
	c, err := startCall(t.Context(), target, "lesson")
	defer c.end()
	must(t, err)
	var before api.Room
	must(t, target.insist(t.Context(), func(ctx context.Context, node *api.Client) (err error) {
		if before, err = node.Room(ctx, c.id); err == nil && before.Standby == "" {
			err = notYet("it has no standby")
		}
		return err
	}))

	victim := target.local.Named(before.Standby)
	in, out := victim.Routes(victim.Peers()...)
	defer target.local.CutPeerPort(append(in, out...)...)()
	time.Sleep(4 * time.Second) // several times what a verdict without witnesses takes
	must(t, c.awaitAudio(t.Context()))
	after, err := target.node(0).Room(t.Context(), c.id)
	if must(t, err); after.Epoch != before.Epoch {
		t.Errorf("the room moved from %s to %s, at epoch %d", before.Owner, after.Owner, after.Epoch)
	}
}
