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
	c.write(func(r *Room) { undecided, _ = r.AddLate(c.entry(Hearing{Spans: spans})) })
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

// The owner has heard Ann until 100 s, and from 116 s.
func TestAGapThatOnlyAnotherBookShowsToBeShortIsBilledWhole(t *testing.T) {
	for name, other := range map[string]struct {
		spans  [][2]Millis
		billed bool
	}{
		"a later packet before it": {[][2]Millis{{0, 102}}, true},
		"a whole visit":            {[][2]Millis{{0, 130}}, true},
		"an earlier return":        {[][2]Millis{{114, 130}}, true},
		"the same packets":         {[][2]Millis{{0, 100}, {116, 130}}, false},
	} {
		c := newClass()
		c.room.Attendance.Named = true
		c.join("bob/1")
		c.join("ann/1")
		c.pass(100)
		c.quiet("ann", 16)
		c.pass(14)
		c.leave("ann/1")
		c.pass(20)
		for _, s := range other.spans {
			c.addLate(c.span("ann", s[0], s[1]))
		}
		c.leave("bob/1")
		c.pass(60)
		want := map[bool]string{true: "[ann 0-100] [ann 100-116] [ann 116-130]", false: "[ann 0-100] [ann 116-130]"}[other.billed]
		if !strings.HasSuffix(c.events(), want) {
			t.Errorf("%s: %s", name, c.events())
		}
	}
}

// Ann's visit ends at 100 s for all that the store knows, and she is sent to wait at 110 s. One book has her until 108 s, and another until 118 s.
func TestALateVisitBeforeABarLeavesThatBarInForce(t *testing.T) {
	c := newClass()
	c.join("bob/1")
	c.join("ann/1")
	c.pass(100)
	c.silent["ann"] = true
	c.pass(10)
	c.write(func(r *Room) { r.Members[0].Waiting = true })
	c.pass(30)
	c.addLate(c.span("ann", 0, 104))
	c.addLate(c.span("ann", 0, 118))
	c.leave("bob/1")
	if c.pass(60); !strings.HasSuffix(c.events(), "[ann 0-100] [ann 100-104] [ann 104-110]") {
		t.Error(c.events())
	}
}

// A relay that was cut off heard Ann until 50 s, and the next owner from 60 s.
func TestAShortGapAfterALateVisitIsBilled(t *testing.T) {
	for _, running := range []bool{true, false} {
		c := newClass()
		c.room.Attendance.Named = true
		c.join("bob/1")
		c.pass(60)
		c.join("ann/1")
		c.pass(40)
		c.leave("ann/1")
		if !running {
			c.leave("bob/1")
		}
		c.pass(30)
		c.addLate(c.span("ann", 0, 50))
		c.leave("bob/1")
		if c.pass(60); c.billed("ann") != 100*time.Second {
			t.Errorf("running %v: %s", running, c.events())
		}
	}
}

// The record outlasts a deletion until its relays have let go. A restore then gives it the same identity and date, so their books still seem to be of it.
func TestARestoreOfADeletedRoomBillsNothingAgain(t *testing.T) {
	for _, backupAt := range []int{0, 40} {
		c := newClass()
		c.room.Attendance.Named = true
		saved := c.backup()
		c.join("ann/1")
		if c.pass(backupAt); backupAt > 0 {
			saved = c.backup()
		}
		c.pass(100 - backupAt)
		c.write(func(r *Room) { r.Closed, r.Members = true, nil })
		c.leave("ann/1")
		c.pass(1)
		c.write(func(r *Room) { r.Restore(saved, c.now, 0) })
		c.pass(30)
		if c.addLate(c.span("ann", 0, 100)); c.billed("ann") != 100*time.Second {
			t.Errorf("backup at %d s: %s", backupAt, c.events())
		}
	}
}

// billed adds up a member's visits in all bills.
func (c *class) billed(member string) (total time.Duration) {
	for _, e := range c.room.Outbox.Events {
		for _, s := range e.Stays {
			if e.Type == LessonEnded && s.Member == member {
				total += s.Until.Time().Sub(s.From.Time())
			}
		}
	}
	return total
}

// A backend sends Ann to wait and lets her in, again and again, so a book has one span for all of it. The room's writes wait while that is judged.
func TestASpanOfThousandsOfVisitsIsJudgedInFewSteps(t *testing.T) {
	const visits = 1000
	c := newClass()
	c.room.Attendance.Named = true
	var stays []Stay
	for i := range Millis(visits) {
		s := c.span("ann", i, i)
		stays = append(stays, Stay{Member: "ann", Lesson: MillisOf(c.start), From: s.From, Until: s.From + 500, Cut: s.From + 500, Back: s.From + 1000, Final: true})
	}
	c.room.Attendance.addPage(stays)
	c.now = c.now.Add(2 * visits * time.Second)
	if made := testing.AllocsPerRun(1, func() { c.addLate(c.span("ann", 0, visits+20)) }); made > visits || c.billed("ann") != 20*time.Second {
		t.Errorf("it allocated %v times for %s", made, c.events())
	}
}

// A relay that was cut off heard Ann until 50 s. The next owner had her in the waiting room until 60 s, and no visit to cut.
func TestAWaitAfterALateVisitIsNoShortGap(t *testing.T) {
	for _, alone := range []bool{false, true} {
		c := newClass()
		c.room.Attendance.Named, c.room.Members[0].Waiting = true, true
		if !alone {
			c.join("bob/1")
		}
		c.pass(50)
		c.join("ann/1")
		c.pass(10)
		c.write(func(r *Room) { r.Members[0].Waiting = false })
		c.pass(40)
		c.leave("ann/1")
		c.pass(30)
		c.addLate(c.span("ann", 0, 50))
		c.leave("bob/1")
		if c.pass(60); c.billed("ann") != 90*time.Second {
			t.Errorf("alone %v: %s", alone, c.events())
		}
	}
}

// Ann waits from 50 s to 60 s. The version is raised at 80 s, and then a book still has her first visit.
func TestAWaitUnderTheEarlierReleaseIsNoShortGap(t *testing.T) {
	c := newClass()
	c.join("bob/1")
	c.join("ann/1")
	c.pass(50)
	c.write(func(r *Room) { r.Members[0].Waiting = true })
	c.pass(10)
	c.write(func(r *Room) { r.Members[0].Waiting = false })
	c.pass(20)
	for i := range c.room.Attendance.Stays { // release 0.6 drops these
		s := &c.room.Attendance.Stays[i]
		s.Cut, s.Back, s.Admitted = 0, 0, false
	}
	c.write(func(r *Room) { r.Attendance.NameLessons() })
	c.pass(20)
	c.leave("ann/1")
	c.pass(20)
	c.addLate(c.span("ann", 0, 50))
	c.leave("bob/1")
	if c.pass(60); c.billed("ann") != 90*time.Second {
		t.Error(c.events())
	}
}

// Ann is sent to wait and let in again, and her next owner never hears her. The one before has gone on serving her.
func TestALateVisitDoesNotBeginWithAnEmptyOne(t *testing.T) {
	for _, running := range []bool{true, false} {
		c := newClass()
		c.room.Attendance.Named = true
		c.join("bob/1")
		c.join("ann/1")
		c.pass(100)
		c.silent["ann"] = true
		for _, waits := range []bool{true, false} {
			c.write(func(r *Room) { r.Members[0].Waiting = waits })
			c.pass(2)
		}
		if c.pass(20); !running {
			c.leave("bob/1")
		}
		c.pass(20)
		c.addLate(c.span("ann", 0, 112))
		c.leave("bob/1")
		c.pass(60)
		joins := map[Millis]bool{}
		for _, e := range c.room.Outbox.Events {
			if e.Type == MemberJoined && e.Member == "ann" {
				joins[e.At] = true
			}
		}
		if len(joins) != 3 || c.billed("ann").Round(time.Second) != 110*time.Second {
			t.Errorf("running %v: %s", running, c.events())
		}
	}
}

// The owner hears Ann until 102 s, and fails. Its heir has only her check at 100 s, and hears her again at 116 s.
func TestAGapOfUnder15SecondsInAFailoverEndsNoVisit(t *testing.T) {
	check := func(t testing.TB, bookIsStored bool) {
		c := newClass()
		c.room.Attendance.Named = true
		c.join("bob/1")
		c.join("ann/1")
		c.pass(100)
		c.silent["ann"] = true
		c.pass(2)
		heard := c.span("ann", 0, 102)
		if heard.Ended = false; bookIsStored {
			c.book.Hear(heard)
		}
		c.write(func(r *Room) { r.Promote("r2", r.Epoch+1) })
		c.failOver()
		c.quiet("ann", 14)
		c.pass(14)
		c.leave("ann/1")
		c.pass(20)
		c.addLate(heard)
		c.leave("bob/1")
		if c.pass(60); !strings.HasSuffix(c.events(), "[ann 0-130]") {
			t.Error(c.events())
		}
	}
	check(t, true)
	knownbug.Expect(t, "gap-in-a-failover", func(t testing.TB) { check(t, false) })
}
