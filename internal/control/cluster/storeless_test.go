package cluster

import (
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARelaysOwnPulseEndsForEachMemberWhenTheyLeave(t *testing.T) {
	dir, pulse := t.TempDir(), ownPulse{}
	if got := readOwnPulse(dir); got != nil {
		t.Errorf("with no outage it is %v", got)
	}
	for i, clients := range [][]string{{"ann/1", "bob/1"}, {"ann/2"}, nil} {
		pulse.note("maths", room.Presence{Clients: []string{"ann/1", "bob/1"}, Ready: clients}, time.Unix(int64(1+i), 0))
		pulse.note("art", room.Presence{Ready: []string{"bob/2"}}, time.Unix(int64(1+i), 0))
		pulse.write(dir)
	}
	if got, want := readOwnPulse(dir), (ownPulse{"maths": {"": 3000, "ann": 2000, "bob": 1000}, "art": {"": 3000, "bob": 3000}}); !reflect.DeepEqual(got, want) {
		t.Errorf("it is %v, want %v", got, want)
	}
}

func TestAnOwnersPulseCoversNoAbsence(t *testing.T) {
	pulse := ownPulse{}
	pulse.note("maths", room.Presence{Ready: []string{"ann/1", "bob/1"}}, time.Unix(48, 0), []room.Span{
		{Member: "ann", From: 38_000, Until: 48_000}, {Member: "ann", From: 1000, Until: 14_000},
		{Member: "bob", From: 1000, Until: 14_000}, {Member: "bob", From: 24_000, Until: 48_000},
	}...)
	if got, want := pulse["maths"], (room.LastSeen{"": 48_000, "ann": 14_000, "bob": 48_000}); !reflect.DeepEqual(got, want) {
		t.Errorf("it is %v, want %v", got, want)
	}
}

func TestAStandbyThatOutlivesItsOwnerAndTheQuorumBillsOnlyWhatItHeard(t *testing.T) {
	billed := func(takeover room.Millis) room.Millis {
		r, pulse := room.New("maths", time.Unix(0, 0)), ownPulse{}
		_ = r.SetMember("ann", "", room.Student)
		r.Attendance = room.Attendance{Started: 1, Observed: 5000, Stays: []room.Stay{{Member: "ann", From: 1, Until: 5000, Opened: 1}}}
		heard := room.Span{Member: "ann", From: 1, Until: 30_000, Listened: 30_000}
		present := room.Presence{Hearing: room.Hearing{Spans: []room.Span{heard}, Watched: []room.Span{{From: 1, Until: 5000}}}}
		pulse.note("maths", present, time.Unix(90, 0), heard)
		pulse.outage(80*time.Second, time.Unix(90, 0)).bound("maths", &present, takeover.Time())
		r.Observe(present, takeover.Time())
		return r.Attendance.Stays[0].Until
	}
	if until := billed(92_000); until != 30_000 {
		t.Errorf("she was last heard after 30 s, and is billed %d ms", until)
	}
	if until := billed(200_000); until != 200_000 {
		t.Errorf("an owner that outlasted the outage was lost after 200 s, and she is billed %d ms", until)
	}
}

func TestWhatAStandbyHasSavedWaitsForTheOwnersWord(t *testing.T) {
	c, spans := &Cluster{config: Config{DataDir: t.TempDir()}, origin: time.Now()}, []room.Span{{Member: "ann", From: 1, Until: 20_000}}
	if err := writeOwn(c.config.DataDir, unbilledFile, []lateVisits{{Room: "maths", Spans: spans, Standby: true}}); err != nil {
		t.Fatal(err)
	}
	c.recallUnbilled()
	c.billLate(t.Context()) // it has no store to write to
	var kept []lateVisits
	for late := range c.unbilled.Range {
		kept = append(kept, *late.(*lateVisits))
	}
	if len(kept) != 1 || kept[0].Standby || kept[0].due < room.LeaveAfter || !reflect.DeepEqual(kept[0].Spans, spans) {
		t.Errorf("it keeps %+v", kept)
	}
}
