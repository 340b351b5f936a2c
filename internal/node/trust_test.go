package node

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/protocol"
)

func TestARemovalReachesTwoClientsThatLieAboutLeavingACutOffRelay(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	defer l.owner.Isolate()()
	l.switchOver("ann")
	l.switchOver("bob")
	eventually(t, "acknowledge", l.removeBob)
	l.atOwner["bob"].send(protocol.Message{Type: protocol.TypePing, ID: 1})
	answer := l.atOwner["bob"].next(protocol.TypePong)
	knownbug.Expect(t, "two-liars", func(t testing.TB) {
		if answer.Error == nil {
			t.Error("the old relay still has his session after his removal was acknowledged")
		}
	})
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
