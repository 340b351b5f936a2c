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
