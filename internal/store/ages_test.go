package store

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/platform/hostclock"
)

func TestAnAgeIsNeverTooHighAndAYearOfThemStaysSmall(t *testing.T) {
	const hours = 365 * 24
	var record ages
	for revision := range int64(hours) {
		record.Marks = advanced(record.Marks, time.Hour, revision)
	}
	for revision := range int64(hours + 1) {
		want := time.Duration(max(0, hours-1-revision)) * time.Hour
		if got := record.of(revision); got > want || got < want-want/10 {
			t.Fatalf("an age of %v is given as %v", want, got)
		}
	}
	if len(record.Marks) > 200 {
		t.Errorf("it has %d marks", len(record.Marks))
	}
}

func TestAClockThatWasSetForwardProvesNothingForASpan(t *testing.T) {
	const day = 24 * time.Hour
	truth, ahead := time.Unix(1e9, 0), time.Duration(0)
	s, seen := &Store{now: func() time.Time { return truth.Add(ahead) }}, seenAges{at: time.Now()}
	for days := range int64(50) {
		if truth = truth.Add(day); days == 5 {
			ahead = 365 * day
		}
		seen.Marks = advanced(seen.Marks, day, days)
		seen.Marks[len(seen.Marks)-1].Made = s.now().Unix()
		s.ages.Store(&seen)
		if lead := s.ProvenTime(30 * day).Sub(truth).Round(day); days <= 35 && lead != 0 || days > 40 && lead != ahead {
			t.Errorf("on day %d it is %v ahead", days, lead)
		}
	}
}

// lagAfterAStop has a lone node stop for ten days, and return in a boot with its clock ahead by some time. It returns how far the proven time is behind the truth.
func lagAfterAStop(boot string, ahead time.Duration) time.Duration {
	const day = 24 * time.Hour
	began := time.Unix(1e9, 0)
	seen := seenAges{at: time.Now(), ages: ages{Marks: []ageMark{{Made: began.Unix()}}, Written: hostclock.Uptime{Boot: "first", Lasted: time.Hour}}}
	seen.noteStop(hostclock.Uptime{Boot: boot, Lasted: time.Hour + 11*day}, day)
	seen.Marks = advanced(seen.Marks, day, 1)
	s := &Store{now: func() time.Time { return began.Add(11*day + ahead) }}
	s.ages.Store(&seen)
	return began.Add(11 * day).Sub(s.ProvenTime(30 * day)).Round(time.Hour)
}

func TestALoneNodesStopCountsWhileItsMachineRuns(t *testing.T) {
	for _, ahead := range []time.Duration{0, 9000 * time.Hour} {
		if lag := lagAfterAStop("first", ahead); lag != 0 {
			t.Errorf("with a clock that is %v ahead, it lags by %v", ahead, lag)
		}
		if lag := lagAfterAStop("second", ahead); lag < 0 {
			t.Errorf("after a reboot with a clock that is %v ahead, it leads by %v", ahead, -lag)
		}
	}
}

func TestALoneNodeWithNoTimeServiceDeletesOnTimeAfterItsMachineWasOff(t *testing.T) {
	lag := lagAfterAStop("second", 0)
	knownbug.Expect(t, "lone-node-keeps-too-long", func(t testing.TB) {
		if lag > 0 {
			t.Errorf("it deletes %v late", lag)
		}
	})
}
