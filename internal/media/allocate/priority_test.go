package allocate

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// namedFlow adds its name to a list whenever it is paused or resumed.
type namedFlow struct {
	name    string
	changes *[]string
}

func (f namedFlow) OnRung(time.Duration, Rung) { *f.changes = append(*f.changes, f.name) }

func TestSmallTilesOfStudentsArePausedFirstAndTheTutorsScreenLast(t *testing.T) {
	var a Allocator
	var changes []string
	add := func(name string, of track.Source, tutor, small bool) {
		source, claim := NewSource(of, false, tutor), new(Claim)
		send(&source, UsualVideo, 1000)
		a.Add(claim, View{Top: &source, SmallTile: small}, namedFlow{name, &changes})
	}
	add("small student", track.Camera, false, true)
	add("student", track.Camera, false, false)
	add("small tutor", track.Camera, true, true)
	add("tutor's screen", track.Screen, true, false)
	add("student's screen", track.Screen, false, false)
	add("tutor", track.Camera, true, false)
	want := []string{"small student", "student", "student's screen", "small tutor", "tutor", "tutor's screen"}

	for usable := a.Demand(); usable > 0; usable -= 10 * unit.Kbps {
		a.Shed(time.Minute, Link{Usable: usable, Backlog: time.Second})
	}
	if !slices.Equal(changes, want) {
		t.Errorf("paused %q", changes)
	}
	changes = nil
	for range want {
		a.Raise(time.Hour, Link{})
	}
	if slices.Reverse(want); !slices.Equal(changes, want) {
		t.Errorf("resumed %q", changes)
	}
}
