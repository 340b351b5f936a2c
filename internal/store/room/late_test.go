package room

import (
	"strings"
	"testing"
)

func (c *class) span(member string, from, until Millis) Span {
	return Span{Member: member, From: MillisOf(c.start) + 1000*from, Until: MillisOf(c.start) + 1000*until}
}

func (c *class) addLate(spans ...Span) (undecided []Span) {
	c.write(func(r *Room) { _, undecided = r.AddLate(spans, StaysIn(r.Attendance.NewPages)) })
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
