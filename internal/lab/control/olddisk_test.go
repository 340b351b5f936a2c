package control

import (
	"context"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// An external etcd that is restored from a snapshot goes back in the same way.
func TestALessonPlaysAgainAfterAStoreOfOneStartsFromAnOldDisk(t *testing.T) {
	s := startShell(t, 2)
	member, other := s.local.Nodes[0], s.local.Nodes[1]
	must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
		_, err := node.PutRoom(ctx, "lesson", api.RoomChange{Members: []api.Member{{ID: "tutor", Role: room.Tutor}, {ID: "pupil"}}})
		return err
	}))
	must(t, member.SaveDisk())
	lesson, err := startCall(t.Context(), s.target, "lesson")
	defer lesson.end()
	must(t, err)

	ownerOtherThan := func(name string) (owner string) {
		must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
			r, err := node.Room(ctx, "lesson")
			if owner = r.Owner; err == nil && (owner == name || owner == "") {
				err = notYet("the owner is %q", owner)
			}
			return err
		}))
		return owner
	}
	first := ownerOtherThan("")
	s.expect("relays drain "+first, "")
	ownerOtherThan(first)
	must(t, lesson.awaitAudio(t.Context()))

	other.Kill()
	must(t, member.Restart(harness.OldDisk))
	must(t, other.Restart(harness.KeptDisk))
	s.awaitReady()
	must(t, lesson.awaitAudio(t.Context()))
	must(t, lesson.removePupil(t.Context()))
}
