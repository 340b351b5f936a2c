package plan

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// drainOnly has an operator drain these relays, and undrain the others.
func (f *fixture) drainOnly(names ...string) {
	relays := slices.Clone(f.Relays())
	for i := range relays {
		name := relays[i].Name
		relays[i].Draining = slices.Contains(names, name)
		if r, ok := f.reports[name]; ok {
			r.Draining = relays[i].Draining
			f.reports[name] = r
		}
	}
	f.SetRelays(relays)
	f.run(time.Second)
}

func TestDrainedRelaysStandByOnlyWhileNoOtherCan(t *testing.T) {
	f := newFixture(3)
	f.write(running("a", 2, "n0", "n1", "n2"))
	expect := func(when string, want ...string) {
		t.Helper()
		for range 12 {
			f.upkeep()
		}
		if r := f.room("a"); !slices.Equal(slices.Sorted(slices.Values(r.Standbys())), want) {
			t.Errorf("%s, the standbys are %v", when, r.Standbys())
		}
	}
	f.drainOnly("n1")
	expect("with one drained", "n2")
	f.drainOnly("n1", "n2")
	expect("with both drained", "n1", "n2")
	f.reports["n2"] = detect.Report{Draining: true, Stopping: true}
	expect("with one of those stopping", "n1")
	if f.Stop(f.now); f.Drained(f.now, 0) {
		t.Error("the owner may exit, though a drained relay can take its room")
	}
}

func TestADrainedRelayTakesRoomsOnlyFromAnOwnerThatCannotKeepThem(t *testing.T) {
	for name, c := range map[string]struct {
		owner detect.Report
		want  Cause
	}{
		"drained too": {detect.Report{Draining: true}, ""},
		"stopping":    {detect.Report{Draining: true, Stopping: true}, Draining},
		"unfit":       {detect.Report{Draining: true, Unfit: "a closed port"}, Draining},
		"storeless":   {detect.Report{Storeless: time.Minute}, Storeless},
	} {
		f := newFixture(2)
		f.write(running("a", 2, "n1", "n0"))
		f.drainOnly("n0")
		f.reports["n1"] = c.owner
		f.run(2 * storelessAfter)
		if got := f.Troubled(f.now)["a"]; got != c.want {
			t.Errorf("from an owner that is %s: %q", name, got)
		}
	}
}

func TestDrainedRelaysTakeALessonThatHasBegunAndNoNewOne(t *testing.T) {
	f := newFixture(2)
	f.drainOnly("n0", "n1")
	r := running("a", 2, "")
	r.Clients = nil
	if err := f.Admit(f.now, noon, &r, []string{"ann"}, false); !errors.Is(err, store.ErrUnavailable) || strings.Contains(err.Error(), "quorum") {
		t.Errorf("a new lesson: %v", err)
	}
	r.Attend(noon)
	if err := f.Admit(f.now, noon, &r, []string{"ann"}, false); err != nil || r.Owner == "" {
		t.Errorf("a lesson that has begun is on %q: %v", r.Owner, err)
	}
}

func TestDrainedRelaysStandByForAStoppingOwnerWhoseClientsReachNoOther(t *testing.T) {
	for _, cold := range [][]string{nil, {"n1"}} {
		f, r := newFixture(3), running("a", 2, "n0", "n1")
		f.write(r)
		f.drainOnly("n2")
		f.Stop(f.now)
		for range 12 {
			f.upkeepWith(map[string]room.Presence{"a": {Epoch: r.Epoch, Clients: r.Clients, Ready: r.Clients, Cold: cold}}, false)
		}
		if want := [][]string{{"n1"}, {"n2", "n1"}}[len(cold)]; !slices.Equal(f.room("a").Standbys(), want) {
			t.Errorf("with %v cold, the standbys are %v", cold, f.room("a").Standbys())
		}
	}
}
