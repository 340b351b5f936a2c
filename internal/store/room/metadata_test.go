package room

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// bookings returns the metadata of each bill, as the store would spill it and a node send it.
func (c *class) bookings() (all []string) {
	b := c.room.batch("", c.room.Outbox.Events)
	for _, e := range b.Events {
		if e.Type == LessonEnded {
			all = append(all, b.PastMetadata.Of(e, b.Metadata))
		}
	}
	return all
}

func (c *class) label(text string) { c.write(func(r *Room) { r.Metadata = text }) }

func TestABillHasTheMetadataOfItsLessonsEnd(t *testing.T) {
	for name, end := range map[string]func(*class){
		"a leave":               func(c *class) { c.leave("ann/1"); c.pass(3) },
		"a laptop that is shut": func(c *class) { c.silent["ann"] = true; c.pass(3) },
		"a call":                func(c *class) { c.room.Revision++; c.write((*Room).EndLesson) },
		"a call, on a clock that is ahead": func(c *class) {
			c.room.Revision++
			c.write((*Room).EndLesson)
			c.now = c.now.Add(-time.Second)
		},
	} {
		c := newClass()
		c.room.Attendance.Named = true
		c.label("early")
		c.join("ann/1")
		c.pass(50)
		c.label("first")
		c.pass(50)
		end(c)
		c.label("")
		c.label("second")
		c.clients, c.silent = nil, map[string]bool{}
		c.pass(30)
		c.join("bob/1")
		c.pass(50)
		c.leave("bob/1")
		c.pass(30)
		c.addLate(c.span("bob", 20, 40))
		if got := c.bookings(); !slices.Equal(got, []string{"first", "second", "early"}) {
			t.Errorf("%s: %q for %s", name, got, c.events())
		}
	}
}

func TestForgottenMetadataIsLeftOutAndTheRecordStaysSmall(t *testing.T) {
	for name, forget := range map[string]func(*class){
		"by age": func(c *class) { c.label("second"); c.now = c.now.Add(2 * pastKeptFor) },
		"by size": func(c *class) {
			for i := range 10 {
				c.pass(1)
				c.label(fmt.Sprint(i, strings.Repeat(" ", MaxMetadataBytes-1)))
			}
		},
	} {
		c := newClass()
		c.label("first")
		c.join("ann/1")
		c.pass(50)
		c.leave("ann/1")
		c.pass(30)
		forget(c)
		c.room.Outbox.Events = nil
		if c.addLate(c.span("bob", 20, 40)); !slices.Equal(c.bookings(), []string{""}) || c.room.PastMetadata.bytes() > maxPastBytes+pastEntryBytes {
			t.Errorf("%s: %q, with %d bytes", name, c.bookings(), c.room.PastMetadata.bytes())
		}
	}
}

// labels gives each event with its metadata.
func (b Batch) labels() (all []string) {
	for _, e := range b.Events {
		all = append(all, strings.TrimSpace(fmt.Sprint(e.Member, " ", e.Type, " ", b.PastMetadata.Of(e, b.Metadata))))
	}
	return all
}

func (c *class) wantLabels(t *testing.T, want ...string) {
	t.Helper()
	got := c.room.batch("", c.room.Outbox.Events).labels()
	if slices.ContainsFunc(want, func(label string) bool { return !slices.Contains(got, label) }) {
		t.Errorf("the events are %q, which lacks one of %q", got, want)
	}
}

func TestAChangeEndsVisitsUnderTheOldBookingAndBeginsThemUnderTheNew(t *testing.T) {
	c := newLesson(Student)
	c.room.Metadata, c.room.Members[1].Waiting = "first", true
	c.join("ann/1")
	c.join("bob/1")
	c.pass(10)
	before := c.room.Clone()
	c.write(func(r *Room) { r.Metadata, r.Members[0].Waiting, r.Members[1].Waiting = "second", true, false })
	if spilled := c.room.Spill(&before, nil); len(spilled.Events) > 0 { // which would repeat those that the owner has delivered
		t.Errorf("the backlog gets %q", spilled.labels())
	}
	c.pass(1)
	c.wantLabels(t, "lesson.started first", "ann member.joined first", "ann member.left first", "bob member.joined second")
}

func TestAJoinByAClockThatIsBehindHasThePresentBooking(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(10)
	c.finishAll()
	c.label("second")
	c.now, c.room.Outbox.Events, c.silent["bob"] = c.now.Add(-time.Second/2), nil, true
	c.join("bob/1")
	c.finishAll()
	c.wantLabels(t, "lesson.started second", "bob member.joined second", "bob member.left second", "lesson.ended second")
}

func TestAStartThatIsStoredLateHasTheBookingOfItsTime(t *testing.T) {
	c := newLesson(Student)
	c.room.Metadata, c.room.Members[1].Waiting = "first", true
	c.join("bob/1")
	c.pass(10)
	c.write(func(r *Room) { r.Members[1].Waiting = false })
	c.now = c.now.Add(100 * time.Millisecond)
	c.label("second")
	c.pass(1)
	c.wantLabels(t, "lesson.started first", "bob member.joined first")
}

func TestAFurtherBillKeepsTheBookingThatItsFirstHasReplaced(t *testing.T) {
	c := newLesson(Student)
	c.room.Metadata = "first"
	c.join("ann/1")
	c.pass(10)
	c.finishAll()
	c.label("second")
	c.pass(60)
	if c.addLate(c.spanAs(Tutor, "ann", 0, 100)); !slices.Equal(c.bookings(), []string{"first", "first"}) {
		t.Error(c.bookings())
	}
}

func TestAnEventLeavesTheRecordBeforeItsMetadataDoes(t *testing.T) {
	c := newLesson(Student)
	large := func(name string) string { return name + strings.Repeat(".", MaxMetadataBytes-1) }
	c.room.Metadata = large("a")
	c.join("ann/1")
	for name, spilled := range []int{0, 0, 2} {
		c.pass(1)
		before := c.room.Clone()
		c.label(large(fmt.Sprint(name)))
		if got := c.room.Spill(&before, nil).labels(); len(got) != spilled || spilled > 0 && got[0] != "lesson.started "+large("a") {
			t.Errorf("change %d spills %.20q", name, got)
		}
	}
}

// Ann waits on a relay that is cut off, so the room has no visit yet. That relay begins a lesson, which is billed after the next booking.
func TestALessonOfAFormerOwnerAloneKeepsItsBooking(t *testing.T) {
	c := newLesson(Student)
	c.room.Metadata, c.room.Former = "first", []Former{{Relay: "r0", Clients: []string{"ann/1"}}}
	c.pass(60)
	c.write(func(r *Room) { r.Metadata = "next" })
	c.addLate(c.spanAs(Tutor, "ann", 10, 50))
	for _, e := range c.room.Outbox.Events {
		if got := c.room.PastMetadata.Of(e, c.room.Metadata); got != "first" {
			t.Errorf("%s has %q", e.Type, got)
		}
	}
	if len(c.room.Outbox.Events) == 0 {
		t.Error("it is not billed")
	}
}
