//go:build linux

package backlog

import (
	"testing"
	"time"
)

func TestALineThatWasOvertakenCountsAgainOnceTheSendersPacketsWait(t *testing.T) {
	const held = 100_000
	var s Sender
	look := func(now, sentAt time.Duration, unsent int) int {
		s.Look(now, sentAt, unsent)
		return s.view(queue{held: held, latest: mark{at: now}, lines: map[lineID]line{{}: {held: held, since: ms}}}).held
	}
	if got := look(100*ms, 99*ms, 0); got != 0 {
		t.Errorf("%d bytes count of a line that it has overtaken", got)
	}
	look(200*ms, 199*ms, 1000)
	if got := look(200*ms+longWait, 199*ms, 1000); got != held {
		t.Errorf("%d bytes count of a line in which it may wait", got)
	}
}
