package room

import (
	"testing"
	"time"
)

func TestAVisitIsBilledIfAWriteOvertakesItsFirstPacket(t *testing.T) {
	failJoin := func(c *class) { c.join("ann/1"); c.pass(4); c.leave("ann/1"); c.join("ann/2"); c.pass(2) }
	loseLink := func(c *class) { clear(c.silent); c.join("ann/2"); c.pass(4); c.silent["ann"] = true; c.pass(20) }
	for name, test := range map[string]struct {
		before func(*class)
		stays  int // seconds
		want   string
	}{
		"after a failed join":          {failJoin, 8, "ann joined 6, ann left 0, ann left 14, ended 14 [ann 0-0] [ann 6-14]"},
		"briefly, after a failed join": {failJoin, 1, "ann joined 6, ann left 0, ann left 7, ended 7 [ann 0-0] [ann 6-7]"},
		"after a long silence":         {loseLink, 8, "ann left 4, ended 4 [ann 0-4], started 24, ann joined 24, ann left 32, ended 32 [ann 24-32]"},
	} {
		c := newClass()
		observe := func() { c.write(func(r *Room) { r.Observe(c.presence(), c.now) }) }
		c.silent["ann"] = true
		test.before(c)
		first := MillisOf(c.now)
		c.now = c.now.Add(10 * time.Millisecond)
		observe()
		clear(c.silent)
		c.heard.Hear(Span{Member: "ann", From: first, Until: first, Listened: MillisOf(c.now)})
		for range test.stays { // as if someone else kept dialling
			c.pass(1)
			observe()
		}
		c.leave("ann/2")
		c.pass(20)
		if got, want := c.events(), "started 0, ann joined 0, "+test.want; got != want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, want)
		}
	}
}
