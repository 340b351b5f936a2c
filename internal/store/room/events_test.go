package room

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// act does something that a member, a backend or a fault might, and names it.
func (c *class) act(g *rand.Rand) string {
	member := []string{"ann", "bob"}[g.IntN(2)]
	hangUp := func(members ...string) {
		for _, client := range slices.Clone(c.clients) {
			if slices.Contains(members, memberOf(client)) {
				c.leave(client)
			}
		}
	}
	acts := []string{"join", "join", "join", "leave", "silence", "waiting", "removal", "closes", "open", "move", "failover", "outage", "release", "late"}
	act := acts[g.IntN(len(acts))]
	switch act {
	case "join":
		if hangUp(member); !c.room.ClosedBy(c.now) {
			c.join(fmt.Sprint(member, "/", c.writes))
		}
	case "leave":
		hangUp(member)
	case "silence":
		c.silent[member] = !c.silent[member]
	case "waiting":
		c.write(func(r *Room) { r.Members[r.indexOf(member)].Waiting = r.HasLetIn(member) })
	case "removal":
		c.write(func(r *Room) { r.RemoveMember(member) })
		hangUp(member)
		c.write(func(r *Room) { _ = r.SetMember(member, "", Student) })
	case "closes":
		c.write(func(r *Room) { r.Closes = c.now.Add(-time.Duration(g.IntN(30)) * time.Second) })
		hangUp("ann", "bob")
		c.forgot = c.forgot || c.storeless // a visit that is not stored yet does not count if it began after that time
	case "open":
		c.write(func(r *Room) { r.Closes = time.Time{} })
	case "move":
		c.move()
	case "failover":
		c.failOver()
	case "outage":
		c.storeless = !c.storeless
	case "release":
		hangUp("ann", "bob")
		c.move()
		c.write(func(r *Room) { r.Release() })
		c.write(func(r *Room) { r.Owner = "r1" })
	case "late":
		heard := []Span{{Member: member, From: MillisOf(c.now.Add(-time.Minute)), Until: MillisOf(c.now.Add(-time.Second))}}
		c.truth.Hear(heard[0])
		c.forgot = true // an open stay is left to its owner
		c.addLate(heard...)
	}
	return fmt.Sprint(c.now.Sub(c.start).Seconds(), " ", act, " ", member, ";")
}

// checkEvents is for a room in which nobody has been for a while.
func (c *class) checkEvents() error {
	counts, names := map[EventType]int{}, map[string]bool{}
	var billed []Stay
	for _, e := range c.room.Outbox.Events {
		if e.Further {
			counts[LessonEnded]--
		}
		if counts[e.Type]++; e.Name != "" && names[e.Name] {
			return fmt.Errorf("two events are named %s", e.Name)
		}
		if names[e.Name] = true; e.Type == LessonEnded {
			if billed = append(billed, e.Stays...); len(e.Stays) == 0 {
				return fmt.Errorf("nobody attended the lesson of %d", e.Started)
			}
		}
	}
	kept := len(StaysIn(c.room.Attendance.NewPages)) + len(c.room.Attendance.Stays)
	if counts[LessonStarted] != counts[LessonEnded] || counts[MemberJoined] != kept || counts[MemberLeft] != kept || len(billed) != kept {
		return fmt.Errorf("%d visits are kept and %d billed, with the events %v", kept, len(billed), counts)
	}
	return c.checkBills(billed)
}

func (c *class) checkBills(billed []Stay) error {
	for _, span := range c.truth.Spans {
		for _, part := range unbilled(span, billed) {
			if !c.forgot && part.Until > part.From.add(accuracy) {
				return fmt.Errorf("%+v is not billed", part)
			}
		}
	}
	for i, s := range billed {
		unheard, last := []Span{{From: s.From, Until: s.Until}}, s.From
		for _, span := range c.truth.Spans {
			if span.Member == s.Member && span.From <= s.Until {
				unheard, last = cut(unheard, span.From, span.Until), max(last, span.Until)
			}
		}
		isLeave := func(gap Span) bool { return gap.Until > gap.From.add(LeaveAfter) }
		if s.Until > last.add(accuracy) || slices.ContainsFunc(unheard, isLeave) {
			return fmt.Errorf("%+v bills %+v", s, unheard)
		}
		for _, other := range billed[:i] {
			if s.Member == other.Member && min(s.Until, other.Until) > max(s.From, other.From).add(accuracy) {
				return fmt.Errorf("%+v and %+v bill the same time", s, other)
			}
		}
	}
	return nil
}

func TestEveryLessonEndsAndEveryVisitIsBilledOnce(t *testing.T) {
	for seed := range uint64(500) {
		c, g := newClass(), rand.New(rand.NewPCG(seed, 0))
		c.room.Attendance.Named = seed%2 == 0
		c.join("ann/0")
		var acts []string
		for range 2 + seed%20 {
			c.pass([]int{0, 0, 1, 5, 20}[g.IntN(5)])
			c.now = c.now.Add(time.Millisecond)
			acts = append(acts, c.act(g))
		}
		c.clients, c.storeless = nil, false
		c.pass(40)
		if err := c.checkEvents(); err != nil {
			t.Fatalf("seed %d: %v\nafter %v\ncame %s", seed, err, acts, c.events())
		}
	}
}
