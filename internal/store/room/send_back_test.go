package room

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestAReturnToTheWaitingRoomCountsAsADenialOfTheScreenAlone(t *testing.T) {
	for _, c := range []struct {
		waited, waits bool
		want          track.SourceSet
	}{{false, true, track.SetOf(track.Screen)}, {true, true, 0}, {true, false, 0}, {false, false, 0}} {
		before := Room{Members: []Member{{ID: "ann", Role: Student, Waiting: c.waited}}}
		after := Room{Members: []Member{{ID: "ann", Role: Student, Waiting: c.waits}}}
		after.CountDenials(before, time.Unix(1_800_000_000, 0))
		if got := after.Members[0].Denials.Above(track.Denials{}); got != c.want {
			t.Errorf("waiting went from %v to %v, and the counts rose for %v", c.waited, c.waits, got.List())
		}
	}
}
