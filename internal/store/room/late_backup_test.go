package room

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestABackupBillsTheLateTimeOfALessonThatHasEnded(t *testing.T) {
	r := Room{ID: "maths", Attendance: Attendance{Stays: []Stay{{Member: "ann", Lesson: 1000, From: 1000, Until: 11000, Final: true, Bill: "1000_end"}}}}
	book := Entry{Room: r.ID, Hearing: Hearing{Spans: []Span{{Member: "ann", From: 1000, Until: 41000, Ended: true}}}}
	book.Own(1000, 41000)
	saved := r.ForBackup(Known{Entries: []Entry{book}, Events: true, Named: true})
	if stays := saved.Attendance.Stays; len(stays) != 2 {
		t.Fatalf("the backup has %+v", stays)
	}
	if got := saved.LastEvents().Events; len(got) != 3 || !got[2].Further || got[2].Lesson != 1000 || got[2].Stays[0].From != 11000 || got[2].At != 41000 {
		t.Errorf("a restore sends %+v of the second visit", got)
	}
}

// A lesson was billed to 100 s. A backup has some books, its store bills some and is lost, and the backup is restored.
func TestLateTimeIsBilledOnceIfABackupAndItsStoreGroupItDifferently(t *testing.T) {
	span := newClass().span
	short, long, bob := span("ann", 0, 130), span("ann", 0, 150), span("bob", 0, 130)
	for name, books := range map[string]struct {
		saved, billed [][]Span
		late, wrong   time.Duration
	}{
		"two books in another order":    {[][]Span{{short}, {long}}, [][]Span{{long}, {short}}, 50 * time.Second, 20 * time.Second},
		"a book that has grown":         {[][]Span{{bob}}, [][]Span{{short, bob}}, 60 * time.Second, 30 * time.Second},
		"a store that billed one book":  {[][]Span{{long}, {short}}, [][]Span{{short}}, 50 * time.Second, 20 * time.Second},
		"a store that billed one visit": {[][]Span{{short, bob}}, [][]Span{{short}}, 60 * time.Second, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClass()
			c.room.Attendance.Named = true
			c.join("ann/1")
			c.join("bob/1")
			c.pass(100)
			c.leave("ann/1")
			c.leave("bob/1")
			c.pass(60)
			c.room.Outbox.Events = nil
			known := Known{Events: true, Named: true}
			for _, spans := range books.saved {
				known.Entries = append(known.Entries, c.entry(Hearing{Spans: spans}))
			}
			saved := c.room.ForBackup(known)
			for _, spans := range books.billed {
				c.addLate(spans...)
			}
			for _, e := range saved.LastEvents().Events { // an application drops an ID that it has had
				if !slices.ContainsFunc(c.room.Outbox.Events, func(had Event) bool { return had.Name == e.Name }) {
					c.room.Outbox.Events = append(c.room.Outbox.Events, e)
				}
			}
			off := c.billed("ann") + c.billed("bob") - books.late
			t.Log("the bills are off by", off)
			knownbug.Over(t, "backup-groups-late-time-differently", "the error of the bills", off.Abs(), 0, books.wrong)
		})
	}
}
