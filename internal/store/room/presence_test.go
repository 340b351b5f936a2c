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

// billedAfter returns the end of a visit that was stored after 5 s. The store was away from 8 s to 60 s, and then the relay starts.
func billedAfter(ranOn LastSeen) time.Duration { return billedAt(ranOn, 61_000) }

func billedAt(ranOn LastSeen, at Millis) time.Duration {
	r := New("maths", Millis(0).Time())
	_ = r.SetMember("ann", "", Student)
	r.Attendance = Attendance{Started: 1, Observed: 5000, Stays: []Stay{{Member: "ann", From: 1, Until: 5000, Opened: 1}}}
	r.Observe(Presence{Stop: Span{From: 8000, Until: 60_000}, RanOn: ranOn}, at.Time())
	return time.Duration(r.Attendance.Stays[0].Until) * time.Millisecond
}

func TestAShortStopAddsNothingToTheVisitOfSomeoneWhoHadLeft(t *testing.T) {
	ranOn := LastSeen{}
	ranOn.Note([]string{"ann/1"}, 48_000)
	if until := billedAfter(ranOn); until != 61*time.Second {
		t.Errorf("she was there when her relay stopped, and may be back, but her visit ends at %v", until)
	}
	ranOn.Note(nil, 56_000)
	if until := billedAfter(ranOn); until != 48*time.Second {
		t.Errorf("she left after 48 s, and her visit ends at %v", until)
	}
}

func TestAStopThatAMemberHasOutlastedEndsNoVisit(t *testing.T) {
	ranOn := LastSeen{}
	ranOn.Note([]string{"ann/1"}, 60_500)
	if until := billedAfter(ranOn); until != 61*time.Second {
		t.Errorf("her visit ends at %v", until)
	}
}

func TestAStopEndsNoVisitWhoseRelaysWereLostLongAfterIt(t *testing.T) {
	if until := billedAt(nil, 600_000); until != 10*time.Minute {
		t.Errorf("her visit ends at %v", until)
	}
}

func TestAStopEndsNoVisitWhoseRelaysWereLostTwoMinutesAfterIt(t *testing.T) {
	until := billedAt(nil, 180_000)
	knownbug.Expect(t, "standby-bills-lost-quorum", func(t testing.TB) {
		if until != 3*time.Minute {
			t.Errorf("her visit ends at %v", until)
		}
	})
}

func TestALeaveInARelaysLastSecondsEndsTheVisit(t *testing.T) {
	ranOn := LastSeen{}
	ranOn.Note([]string{"ann/1"}, 48_000) // she leaves at 49 s, and the relay dies before its next note
	until := billedAfter(ranOn)
	knownbug.Expect(t, "absence-in-an-outage-is-billed", func(t testing.TB) {
		if until > 49*time.Second+accuracy {
			t.Errorf("her visit ends at %v", until)
		}
	})
}

func TestAVisitThatRanOnWithNoStoreAndNoDiskIsBilled(t *testing.T) {
	until := billedAfter(nil) // she stays until the relay dies at 40 s
	knownbug.Expect(t, "stop-ends-a-visit-as-exact", func(t testing.TB) {
		if until < 40*time.Second-accuracy {
			t.Errorf("her visit ends at %v", until)
		}
	})
}

func TestANewcomerEndsNoLessonAtAStopThatItHasOutlasted(t *testing.T) {
	for name, c := range map[string]struct {
		stay Stay
		ends bool
	}{
		"heard before the stop": {Stay{Until: 5000}, true},
		"only estimated since":  {Stay{Until: 61_000, Estimated: true}, true},
		"heard since":           {Stay{Until: 61_000}, false},
		"heard as it ended":     {Stay{Until: 59_000}, false},
		"estimated, then heard": {Stay{Until: 61_000, Estimated: true, EndHeard: true}, false},
	} {
		r := New("maths", Millis(0).Time())
		c.stay.Member, c.stay.From, c.stay.Opened = "ann", 1, 1
		r.Attendance = Attendance{Started: 1, Observed: c.stay.Until, Stays: []Stay{c.stay}}
		r.EndStoppedLesson(r.Clone(), Presence{}, []string{"ann/reloaded"}, Millis(60_000).Time())
		if ended := r.Attendance.Started == 0; ended != c.ends {
			t.Errorf("%s: the attendance is %+v", name, r.Attendance)
		}
	}
}
