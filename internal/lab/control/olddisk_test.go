package control

import (
	"context"
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// An external etcd that is restored from a snapshot goes back in the same way.
func TestALessonPlaysAgainAfterAStoreOfOneStartsFromAnOldDisk(t *testing.T) {
	s := startShell(t, 1)
	node := s.local.Nodes[0]
	lesson, err := startCall(t.Context(), s.target, "lesson")
	defer lesson.end()
	must(t, err)
	must(t, node.SaveDisk())
	for i := range 400 { // more than the clients' dials could make up for
		must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
			_, err := node.PutRoom(ctx, fmt.Sprint("other", i), api.RoomChange{})
			return err
		}))
	}
	// After the first restart, the clients have a route of a later revision.
	for _, disk := range []harness.Disk{harness.KeptDisk, harness.OldDisk} {
		must(t, node.Restart(disk))
		must(t, node.AwaitReady(t.Context()))
		must(t, lesson.awaitAudio(t.Context()))
	}
	must(t, lesson.removePupil(t.Context()))
}
