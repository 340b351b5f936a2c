package room

import (
	"strings"
	"testing"
)

// Ann's relay is cut off at 30 s and serves her until 40 s. The lesson is ended at 33 s, and she joins the next at 42 s.
func TestTimeFromBeforeAnEndIsNotBilledInTheNextLesson(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.pass(30)
	cutOff := c.span("ann", 0, 40)
	cutOff.Term = c.room.Term()
	c.leave("ann/1")
	c.pass(3)
	c.room.Revision = 7
	c.write((*Room).EndLesson)
	c.pass(9)
	c.heard.Hear(cutOff)
	c.clients = []string{"ann/2"}
	c.pass(20)
	c.leave("ann/2")
	c.pass(30)
	if !strings.Contains(c.events(), "started 42") {
		t.Error(c.events())
	}
}
