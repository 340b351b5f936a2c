package report

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestALessonsErasureTakesTheEntriesOfItsTimeThatNameNoLesson(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, time.Hour} { // in memory, and in files
		for _, shared := range []archive.Archive{nil, directory(t)} {
			for member, want := range map[string]string{"": "earlier later", "refused": "earlier later waited"} {
				synctest.Test(t, func(t *testing.T) {
					if shared != nil {
						shared = directory(t)
					}
					a, b, c := startRelays(t, shared, nil)
					note := func(member string, kind quality.EventType) room.Millis {
						time.Sleep(time.Second)
						b.Add(quality.Entry{Room: "maths", Person: quality.Person{ID: member}, Event: &quality.Event{Type: kind, Reason: "full"}})
						return room.MillisOf(time.Now())
					}
					j := room.Job{Member: member, From: note("earlier", quality.Refused) + 1}
					j.Lesson, j.Until = note("waited", quality.Joined)+1, note("refused", quality.Refused)
					note("later", quality.Refused)
					time.Sleep(wait)
					a.erase(t, j)
					for range 2 {
						var left []string
						for _, m := range a.latest().Members {
							left = append(left, m.ID)
						}
						if got := strings.Join(left, " "); got != want || strings.Contains(stored(a, b, c), `"id":"refused"`) {
							t.Errorf("after %+v and %v, it shows %q, and has %s", j, wait, got, stored(a, b, c))
						}
						time.Sleep(time.Hour)
					}
				})
			}
		}
	}
}

func TestALessonsErasureTakesWaitsAndRefusalsThatNameTheLessonBefore(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		first := a.hold(10*time.Second, "ann.lee")
		j := room.Job{From: room.MillisOf(time.Now())}
		add := func(member string, e quality.Entry) {
			time.Sleep(time.Second)
			e.Room, e.Lesson, e.Person = "maths", int64(first.Started), quality.Person{ID: member}
			a.Add(e)
		}
		add("ann.lee", quality.Entry{Event: &quality.Event{Type: quality.Left}})
		add("ben.ray", quality.Entry{Event: &quality.Event{Type: quality.Joined}})
		add("ben.ray", quality.Entry{Sample: &quality.Sample{DurationMS: 1000, Waiting: true}})
		add("cy.poe", quality.Entry{Event: &quality.Event{Type: quality.Refused, Reason: "not_open"}})
		j.Lesson = a.hold(10*time.Second, "ben.ray", "cy.poe").Started
		j.Until = room.MillisOf(time.Now())
		c.erase(t, j)
		time.Sleep(time.Hour)
		all := stored(a, b, c)
		if got := c.secondsIn(first); got != "[ann.lee 10][tutor 10]" || strings.Contains(all, "ben.ray") || strings.Contains(all, "cy.poe") || !strings.Contains(all, `"left"`) {
			t.Errorf("the first lesson has %q, and the files %s", got, all)
		}
	})
}

// A deleted room's visits are gone, so its lesson's job reaches back over the lessons before.
func TestALessonsErasureInADeletedRoomSparesWhatWasWithinAnEarlierLesson(t *testing.T) {
	began := time.Now().UTC().Truncate(time.Second)
	k, from := &Keeper{open: map[source]*part{}}, source{room: "maths", relay: "a", lesson: room.MillisOf(began)}
	add := func(member string, e quality.Entry) {
		e.Room, e.Erasure, e.Person = "maths", 1, quality.Person{ID: member}
		k.add(from, e)
	}
	add("during", quality.Entry{Event: &quality.Event{Type: quality.Refused, Time: began.Add(time.Second)}})
	add("tutor", quality.Entry{Sample: &quality.Sample{Time: began.Add(2 * time.Second), DurationMS: 2000}})
	add("afterwards", quality.Entry{Event: &quality.Event{Type: quality.Refused, Time: began.Add(3 * time.Second)}})
	a, first, next := directory(t), k.open[from].file(), began.Add(time.Hour)
	must(0, a.Create(t.Context(), first.name, first.data))
	j := room.Job{Number: 2, Room: "maths", Lesson: room.MillisOf(next), From: room.MillisOf(next.Add(-quality.MaxPeriod)), Until: room.MillisOf(next)}
	if must(0, Apply(t.Context(), a, j)); membersIn(t, a) != "during tutor" {
		t.Errorf("the first lesson has %q", membersIn(t, a))
	}
}
