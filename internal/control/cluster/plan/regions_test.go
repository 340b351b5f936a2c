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

func TestAReadThroughAFarFollowerIsPrompt(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 120 * time.Millisecond, 300 * time.Millisecond, time.Minute} {
		f := newFixture(2)
		f.SetRelays([]store.Relay{{Name: "n0", Region: "eu"}, {Name: "n1", Region: "us"}})
		f.NoteRoundTrip("n1", roundTrip)
		read := 4*min(roundTrip, 300*time.Millisecond) + 50*time.Millisecond
		if prompt, limit := f.ProbeWithin(); read >= prompt || prompt > limit || limit >= storelessAfter {
			t.Errorf("at %v, a probe is prompt within %v and given up after %v", roundTrip, prompt, limit)
		}
	}
}
