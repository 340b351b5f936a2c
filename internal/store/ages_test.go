package store

import (
	"testing"
	"time"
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
