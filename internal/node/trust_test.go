package node

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// The promise assumes that one of a cut-off relay's clients is honest. This is all that they gain if none is.
func TestClientsThatAllLieKeepOnlyTheirSessionsOnTheCutOffRelayAndOnlyWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	heal := l.cutOffOwner()
	l.switchOver("bob")
	l.expectRemovalPending() // one honest client is enough
	l.switchOver("ann")
	eventually(t, "acknowledge", l.removeBob)
	l.atStandby["bob"].expectEnd(protocol.CodeRemoved)
	dial(t, l.other.URL, l.joins["bob"]).expectEnd(protocol.CodeRemoved)
	again := l.joins["bob"]
	again.Client += "-again"
	if m := dial(t, l.owner.URL, again).next(protocol.TypeWelcome); m.Error == nil {
		t.Error("the cut-off relay let in another client of his")
	}
	t.Run("the removal waits for that relay", func(t *testing.T) {
		knownbug.Tolerate(t, "removal-beside-liars-or-a-copy", func(t testing.TB) {
			if l.removeBob(t.Context()) == nil {
				t.Error("it is acknowledged while he has a session there")
			}
		})
	})
	heal()
	l.atOwner["bob"].next(protocol.TypeError)
}

func TestAMembersFalseWordMovesNoRoom(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	lie := joinAs(makeRoom(t, l.other.API(), "maths", "ann", "bob", "liar")["liar"])
	lie.Unreached = l.owner.Name
	dial(t, l.standby.URL, lie).next(protocol.TypeRoute)
	time.Sleep(time.Second)
	var epoch uint64
	eventually(t, "read the room", func(ctx context.Context) error {
		r, err := l.other.API().Room(ctx, "maths")
		epoch = r.Epoch
		return err
	})
	knownbug.Tolerate(t, "false-complaint", func(t testing.TB) {
		if epoch != l.epoch {
			t.Error("the room has left a sound relay")
		}
	})
}
