package room

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAfterAStopEachVisitEndsWhenItsMemberWasLastSeen(t *testing.T) {
	began := time.Unix(1_000_000, 0)
	at := func(seconds int) Millis { return MillisOf(began.Add(time.Duration(seconds) * time.Second)) }
	for name, c := range map[string]struct{ seen, want int }{
		"left early": {12, 12}, "stayed on": {70, 70}, "an earlier outage": {-50, 8}, "a later outage": {950, 8},
	} {
		r := New("maths", began)
		for _, member := range []string{"ann", "bob"} {
			_ = r.SetMember(member, "", Student)
			r.Attendance.Stays = append(r.Attendance.Stays, Stay{Member: member, From: at(0), Until: at(5), Opened: at(0)})
		}
		r.Attendance.Started, r.Attendance.Observed = at(0), at(5)
		r.Observe(Presence{Stop: Span{From: at(8), Until: at(100)}, RanOn: LastSeen{"ann": at(c.seen), "bob": at(80)}}, at(101).Time())
		if s := r.Attendance.Stays; s[0].Until != at(c.want) || s[1].Until != at(80) || !s[0].Estimated {
			t.Errorf("%s: the visits are %+v", name, s)
		}
	}
}

func TestAShortStopAddsNothingToTheVisitOfSomeoneWhoHadLeft(t *testing.T) {
	began := time.Unix(1_000_000, 0)
	at := func(seconds Millis) Millis { return MillisOf(began) + 1000*seconds }
	r := New("maths", began)
	_ = r.SetMember("ann", "", Student)
	r.Attendance = Attendance{Started: at(0), Observed: at(5), Stays: []Stay{{Member: "ann", From: at(0), Until: at(5), Opened: at(0)}}}
	r.Observe(Presence{Stop: Span{From: at(8), Until: at(60)}, RanOn: LastSeen{"ann": at(48)}}, at(61).Time())
	knownbug.Expect(t, "absence-in-an-outage-is-billed", func(t testing.TB) {
		if s := r.Attendance.Stays[0]; s.Until != at(48) {
			t.Errorf("she left after 48 s, and her visit lasts %d ms", s.Until-s.From)
		}
	})
}
