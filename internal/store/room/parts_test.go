package room

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// restoredRoom keeps its pages as the store would.
type restoredRoom struct {
	Room
	pages  []Page
	events []Event
	isOwn  bool
}

func (r *restoredRoom) take(t *testing.T, parts ...Room) {
	t.Helper()
	for _, part := range parts {
		before := r.Clone()
		if r.Created.IsZero() {
			r.Restore(part, part.Created, 1)
		} else if err := r.AddPart(part, r.isOwn, func() (pages []Page, _ error) {
			for _, page := range r.pages {
				pages = append(pages, Page{slices.Clone(page.Stays), page.Before})
			}
			return pages, nil
		}); err != nil {
			t.Fatal(err)
		}
		r.Track(&before, part.Created)
		a := &r.Attendance
		for number, page := range a.Mended {
			r.pages[number] = page
		}
		r.pages, r.events = append(r.pages, a.NewPages...), append(r.events, r.Outbox.Restored.Events...)
		a.NewPages, a.Mended, r.Outbox.Restored = nil, nil, Batch{}
	}
}

func (r *restoredRoom) expect(t *testing.T, saved Room) {
	t.Helper()
	if got := StaysIn(r.pages); r.Restoring.Done > 0 || !slices.Equal(got, toRestore(saved.Attendance.Stays)) {
		t.Fatalf("it has %d stays for %d, beginning %+v, and is at %+v", len(got), len(saved.Attendance.Stays), got[0], r.Restoring)
	}
}

func TestARestoreThatStopsAnywhereShowsItAndAnyLaterBackupCompletesIt(t *testing.T) {
	later := New("busy", time.Unix(1e9, 0))
	for i := range Millis(12_000) {
		later.Attendance.Stays = append(later.Attendance.Stays, Stay{Member: fmt.Sprintf("%040d", i%8), From: 1e12 + i, Until: 2e12, Final: true})
	}
	earlier := later
	earlier.Attendance.Stays = later.Attendance.Stays[:10_000]
	parts := earlier.Parts()
	if len(parts) < 3 || slices.ContainsFunc(parts, func(part Room) bool { return part.BillBytes() > RestoreBytes }) {
		t.Fatalf("it has %d parts, or one is too large", len(parts))
	}
	for stop := 1; stop < len(parts); stop++ {
		for _, second := range []Room{earlier, later} {
			var r restoredRoom
			if r.take(t, parts[:stop]...); r.Restoring.Done == 0 {
				t.Errorf("%d parts pass for the whole", stop)
			}
			for _, part := range second.Parts() {
				r.take(t, part, part) // as after a lost answer
			}
			r.expect(t, second)
		}
	}
}

// guessedBackup is of a room whose owner runs release 0.6, so its open stays are estimated up to now.
func (c *class) guessedBackup() Room { return c.room.ForBackup(Known{Pulse: MillisOf(c.now)}) }

func TestBackupsOfOneLessonGiveItsTrueVisitsInAnyOrder(t *testing.T) {
	c := newClass()
	var backups []Room
	backUp := func(after int) {
		c.pass(after)
		backups = append(backups, c.guessedBackup())
	}
	c.join("ann/1")
	backUp(5)
	c.leave("ann/1")
	backUp(5)
	c.join("ann/2")
	c.join("bob/1")
	c.pass(30)
	c.silent["bob"] = true
	backUp(10) // it overestimates bob's visit
	c.leave("ann/2")
	c.leave("bob/1")
	backUp(30)
	for _, order := range [][]int{{0, 3}, {3, 0}, {1, 2}, {2, 1}, {2, 3}, {3, 2}, {1, 3, 1}} {
		r := restoredRoom{isOwn: true} // which must not count, as the room was deleted
		for _, i := range order {
			r.take(t, backups[i])
		}
		r.expect(t, backups[slices.Max(order)])
		if !slices.ContainsFunc(r.events, func(e Event) bool { return e.Type == MemberLeft && e.Member == "bob" }) {
			t.Errorf("in the order %v, the later visit has no event", order)
		}
	}
}

func TestAStoresOwnBackupLengthensNoVisitWhoseEndTheRoomSaw(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(30)
	c.room.Attendance.Stays[0].Estimated, c.silent["ann"] = true, true
	c.pass(10)
	saved := c.guessedBackup()
	c.leave("ann/1")
	c.pass(30)
	r := restoredRoom{Room: c.room.Clone(), isOwn: true}
	if r.take(t, saved); !slices.Equal(r.Attendance.Stays, c.room.Attendance.Stays) || len(r.pages) > 0 {
		t.Errorf("%+v became %+v and %+v", c.room.Attendance.Stays, r.Attendance.Stays, r.pages)
	}
}

func TestAnUnrecognisedBackupLengthensNoVisit(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(20)
	c.room.Attendance.Stays[0].Estimated = true // as that release left it after a cold move
	c.pass(10)
	c.quiet("ann", 10)
	guessed := c.guessedBackup()
	c.quiet("ann", 30)
	r := restoredRoom{Room: c.room.Clone()}
	if r.take(t, guessed); !slices.Equal(r.Attendance.Stays, c.room.Attendance.Stays) || !strings.HasSuffix(c.events(), "[ann 0-30~]") {
		t.Errorf("%s became %+v", c.events(), r.Attendance.Stays)
	}
	final := c.backup()
	for _, order := range [][]Room{{guessed, final}, {final, guessed}} {
		var rebuilt restoredRoom
		rebuilt.take(t, order...)
		rebuilt.expect(t, final)
	}
}

func TestAStopEndsALessonOnlyByItsLength(t *testing.T) {
	for _, first := range []string{"ann/1", "ann/2", "bob/1"} {
		for seconds, bills := range map[int]int{2: 1, 14: 1, 16: 2} {
			c := newClass()
			c.join("ann/1")
			c.pass(10)
			c.now, c.clients = c.now.Add(time.Duration(seconds)*time.Second), nil
			c.move()
			c.write(func(r *Room) { r.Observe(Presence{}, c.now) })
			c.join(first)
			c.pass(10)
			c.finishAll()
			names := map[string]bool{}
			for _, e := range c.room.Outbox.Events {
				if strings.HasSuffix(e.Name, "_end") {
					names[e.Name] = true
				}
			}
			if len(names) != bills {
				t.Errorf("with %s back after %d s, the bills have %d IDs: %s", first, seconds, len(names), c.events())
			}
		}
	}
}

func TestARestoreRepeatsABillAsItWas(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(5)
	repeated := c.backup().LastEvents().Events
	c.pass(25)
	c.leave("ann/1")
	c.pass(20)
	knownbug.Expect(t, "restore-shortens-bill", func(t testing.TB) {
		if sent := c.room.Outbox.Events; repeated[len(repeated)-1].At != sent[len(sent)-1].At {
			t.Errorf("%+v is repeated as %+v", sent, repeated)
		}
	})
}

func TestASavedRoomKeepsItsEventsIDsUnderAnotherID(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	saved := c.backup()
	saved.ID = "maths-saved"
	if got := saved.LastEvents(); got.Outbox != c.room.OutboxName() || got.Validate() != nil {
		t.Errorf("%+v: %v", got, got.Validate())
	}
}
