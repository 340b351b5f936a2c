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
