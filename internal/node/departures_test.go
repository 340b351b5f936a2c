package node

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/signal"
)

func TestALeaveIsStoredThoughItsRelayStopsRightAfterIt(t *testing.T) {
	t.Parallel()
	l := startLessonOn(t, 6, true)
	l.owner.Kill()
	for member, s := range l.atStandby {
		l.switchOver(member)
		s.send(protocol.Message{Type: protocol.TypeLeave})
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := l.standby.Terminate(ctx); err != nil {
		t.Fatal(err)
	}
	eventually(t, "acknowledge", l.removeBob)
}

func TestALeaveWithAnExpiredTokenCountsForATakeoverThatComesLater(t *testing.T) {
	t.Parallel()
	l := startLesson(t, true)
	expired := l.joins["bob"]
	brief := must(l.other.API().Token(t.Context(), "maths", "bob", time.Second))
	expired.Token = brief.Token
	time.Sleep(time.Until(brief.Expires) + time.Second)
	refused := dial(t, l.other.URL, expired)
	refused.expectEnd(protocol.CodeBadToken)
	refused.send(protocol.Message{Type: protocol.TypeLeave})
	time.Sleep(signal.MediaLifetime + time.Second)

	l.owner.Kill()
	l.switchOver("ann")
	eventually(t, "acknowledge", l.removeBob)
}
