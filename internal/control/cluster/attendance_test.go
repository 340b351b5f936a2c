package cluster

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAReadHasTheLessonBeforeOneThatIsNotStoredYet(t *testing.T) {
	r := room.Room{Members: []room.Member{{ID: "ann"}}}
	r.Attendance = room.Attendance{Observed: 25_000, Stays: []room.Stay{{Member: "ann", From: 1000, Until: 10_000, Final: true}}}
	back := room.Presence{Clients: []string{"ann/1"}, Hearing: room.Hearing{Spans: []room.Span{{Member: "ann", From: 30_000, Until: 31_000}}}}
	if stays := staysAt(r, back, time.UnixMilli(31_000)); len(stays) != 2 {
		t.Errorf("it has %+v", stays)
	}
}
