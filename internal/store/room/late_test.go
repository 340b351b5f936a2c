package room

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func (c *class) span(member string, from, until Millis) Span {
	return Span{Member: member, From: MillisOf(c.start) + 1000*from, Until: MillisOf(c.start) + 1000*until, Ended: true}
}

func (c *class) addLate(spans ...Span) (undecided []Span) {
	c.write(func(r *Room) { undecided = r.AddLate(c.entry(Hearing{Spans: spans})) })
	return undecided
}

func TestAFormerOwnersLastSecondsAreBilled(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(100)
	c.silent["ann"] = true
	c.pass(13)
	undecided := c.addLate(c.span("ann", 0, 112))
	c.pass(60)
	if left := c.addLate(undecided...); len(left) > 0 || !strings.HasSuffix(c.events(), "[ann 0-100], started 100, ann joined 100, ann left 112, ended 112 [ann 100-112]") {
		t.Errorf("%v is left after %s", left, c.events())
	}
}

func TestAFormerOwnerBillsNothingThatTheNextOneHeard(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(100)
	undecided := c.addLate(c.span("ann", 0, 102))
	c.leave("ann/1")
	c.pass(60)
	if left := c.addLate(undecided...); len(left) > 0 || !strings.HasSuffix(c.events(), "[ann 0-100]") {
		t.Errorf("%v is left after %s", left, c.events())
	}
}

func TestAFurtherBillRepeatsNoMembersTime(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.join("bob/1")
	c.pass(100)
	c.leave("ann/1")
	c.leave("bob/1")
	c.pass(60)
	if c.addLate(c.span("ann", 0, 150), c.span("bob", 0, 150)); !strings.HasSuffix(c.events(), "ended 150 [ann 100-150] [bob 100-150]") {
		t.Error(c.events())
	}
}

func TestAFormerOwnerBillsNoTimeInTheWaitingRoom(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.join("bob/1")
	c.pass(100)
	c.silent["bob"] = true // his connection to the last owner goes on
	for _, waits := range []bool{true, false, true, false} {
		c.write(func(r *Room) { r.Members[1].Waiting = waits })
		c.pass(map[bool]int{true: 8, false: 2}[waits])
	}
	c.pass(20)
	before := c.events()
	if c.addLate(c.span("bob", 0, 119)); c.events() != before {
		t.Error(c.events())
	}
}

func TestAStandbyAddsOnlyToAVisitWhoseEndNobodySaw(t *testing.T) {
	for seen, want := range map[bool]string{true: "ended 100 [ann 0-100]", false: "further 130 [ann 100-130]"} {
		c := newClass()
		c.room.Attendance.Named = true
		c.join("ann/1")
		if c.pass(100); seen {
			c.leave("ann/1")
		}
		c.move()
		c.clients, c.now = nil, c.now.Add(time.Minute)
		c.pass(1)
		c.write(func(r *Room) { r.AddLate(Entry{Hearing: Hearing{Spans: []Span{c.span("ann", 0, 130)}}}) })
		if !strings.HasSuffix(c.events(), want) {
			t.Error(c.events())
		}
	}
}

func TestLateTimeIsNotBilledPastADamagedPage(t *testing.T) {
	c := newClass()
	c.room.Attendance.Pages = 1
	for _, damaged := range []bool{true, false} {
		c.write(func(r *Room) {
			r.Consult(Known{Damaged: damaged})
			r.AddLate(c.entry(Hearing{Spans: []Span{c.span("ann", 0, 130)}}))
		})
		if billed := c.events() != ""; billed == damaged {
			t.Errorf("damaged: %t, and the events are %q", damaged, c.events())
		}
	}
}

func TestABackupBillsWhatABookHasLateUnderTheIDsThatItsClusterUses(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.pass(100)
	c.leave("ann/1")
	c.pass(60)
	c.room.Outbox.Events, c.book = nil, Hearing{Spans: []Span{c.span("ann", 0, 130)}}
	saved := c.backup()
	c.addLate(c.book.Spans...)
	if got := saved.LastEvents().Events; len(got) != 3 || !reflect.DeepEqual(got, c.room.Outbox.Events) || len(saved.Attendance.Stays) != 2 {
		t.Errorf("it has %+v and %+v, and the room %+v", saved.Attendance, got, c.room.Outbox.Events)
	}
}

func TestASpanThatBridgesAStopBeginsNoVisitJustBeforeAJoin(t *testing.T) {
	c := newClass()
	at := func(seconds Millis) Millis { return c.span("", seconds, 0).From }
	c.room.Attendance = Attendance{Started: at(113), Observed: at(114) - 1, Stays: []Stay{
		{Member: "ann", From: at(0), Until: at(100), Final: true}, {Member: "ann", From: at(114), Until: at(114), Opened: at(114)},
	}}
	p := Presence{Clients: []string{"ann/1"}, Hearing: Hearing{Spans: []Span{{Member: "ann", From: at(0), Until: at(115)}}}}
	if stays := c.room.StaysAt(p, at(115).Time()); len(stays) != 2 {
		t.Errorf("it has %+v", stays)
	}
}

func TestABackupHasTheVisitsThatBeganWithoutTheStore(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.storeless = true
	for range 2 {
		c.pass(30)
		c.quiet("ann", 20)
	}
	c.pass(30)
	c.room.Outbox.Events = c.backup().LastEvents().Events
	if !strings.HasSuffix(c.events(), "ended 130 [ann 0-30] [ann 50-80] [ann 100-130~]") || strings.Count(c.events(), "ended") != 1 {
		t.Error(c.events())
	}
}

func TestALessonRemembersItsOwnersAfterTheirClientsHaveLeftThem(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	for _, next := range []string{"r2", "r3"} {
		c.write(func(r *Room) { r.Promote(next, r.Epoch+1) })
		c.write(func(r *Room) { r.Former = nil })
	}
	if got := c.room.Bookkeepers(); !reflect.DeepEqual(got, []string{"r1", "r2", "r3"}) {
		t.Errorf("it would read the books of %q", got)
	}
	c.leave("ann/1")
	if c.pass(20); len(c.room.Bookkeepers()) != 1 {
		t.Errorf("after the lesson it has %q", c.room.Bookkeepers())
	}
}

func TestAGapThatOnlyAFormerOwnerKnowsToBeShortIsNoVisitOfItsOwn(t *testing.T) {
	c := newClass()
	c.join("bob/1")
	c.join("ann/1")
	c.pass(100)
	c.quiet("ann", 16)
	c.pass(14)
	c.addLate(c.span("ann", 0, 130)) // it heard her until 102
	c.leave("ann/1")
	c.leave("bob/1")
	c.pass(60)
	visits := strings.Count(c.events(), "[ann ")
	if visits == 0 || visits > 3 {
		t.Fatal(c.events())
	}
	knownbug.Expect(t, "gap-near-the-limit-splits-a-visit", func(t testing.TB) {
		if visits > 1 {
			t.Error(c.events())
		}
	})
}
