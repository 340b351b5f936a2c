package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAChangeOfRegionAppliesToTheNextLessonHoweverSoonItFollows(t *testing.T) {
	for started, want := range map[room.Millis]string{0: "n1", 1: "n0"} {
		f := newFixture(2)
		f.SetRelays([]store.Relay{{Name: "n0", Region: "eu"}, {Name: "n1", Region: "us"}})
		f.run(time.Second)
		r := running("maths", 2, "n0")
		r.Clients, r.Region, r.Attended = nil, "us", noon.Add(-20*time.Second)
		r.Attendance = room.Attendance{Started: started, Stays: make([]room.Stay, 2)}
		if err := f.Admit(f.now, noon, &r, []string{"ann/1"}, true); err != nil || r.Owner != want {
			t.Errorf("with a lesson started at %d, it went to %q: %v", started, r.Owner, err)
		}
	}
}
