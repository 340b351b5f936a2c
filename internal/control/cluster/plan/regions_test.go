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

func TestARelayIsNotIsolatedWhileItReadsThroughAFarFollower(t *testing.T) {
	const ms = time.Millisecond
	apart := func(roundTrip time.Duration) *fixture {
		f := newFixture(2)
		f.SetRelays([]store.Relay{{Name: "n0", Region: "eu"}, {Name: "n1", Region: "us"}})
		f.NoteRoundTrip("n1", roundTrip)
		f.StoreProbed(f.now, true)
		return f
	}
	for roundTrip, c := range map[time.Duration]struct{ sound, isolated time.Duration }{
		0:           {800 * ms, 801 * ms},
		40 * ms:     {800 * ms, 801 * ms},
		220 * ms:    {400*ms + 4*220*ms, 1400 * ms},
		time.Minute: {1500 * ms, 1501 * ms},
	} {
		f := apart(roundTrip)
		if early, late := f.Isolated(f.now+c.sound), f.Isolated(f.now+c.isolated); early || !late {
			t.Errorf("at %v, isolated is %v after %v, and %v after %v", roundTrip, early, c.sound, late, c.isolated)
		}
	}
	for roundTrip := time.Duration(0); roundTrip <= longestRoundTrip; roundTrip += 10 * ms {
		if f := apart(roundTrip); !f.StoreIsFar() && f.Isolated(f.now+400*ms+4*roundTrip) || f.StoreIsFar() && roundTrip < 250*ms {
			t.Errorf("at %v, probes overlap: %v", roundTrip, f.StoreIsFar())
		}
	}
}
