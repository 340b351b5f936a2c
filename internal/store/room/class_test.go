package room

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// class runs one room as its owner and the store would, in steps of the owner's upkeep.
type class struct {
	room       Room
	start, now time.Time
	clients    []string        // connected to the owner
	silent     map[string]bool // members
	heard      Hearing
	truth      Hearing // all that any owner has heard
	forgot     bool    // some of it
	book       Hearing // of the owners that have gone, as the store has it
	kept       Hearing // the present owner's, likewise
	storeless  bool
	writes     int
}

func newClass() *class {
	start := time.Unix(1_900_000_000, 0)
	c := &class{room: New("maths", start), start: start, now: start, silent: map[string]bool{}}
	c.room.Members = []Member{{ID: "ann", Incarnation: "1"}, {ID: "bob", Incarnation: "1"}}
	c.room.Owner, c.room.Outbox.On = "r1", true
	return c
}

func (c *class) write(change func(*Room)) {
	before := c.room.Clone()
	c.room.Consult(c.known())
	change(&c.room)
	c.room.Track(&before, c.now)
	c.writes++
	c.listen()
}

func (c *class) entry(h Hearing) Entry {
	return Entry{Room: c.room.ID, Identity: c.room.Identity, Created: c.room.Created, Hearing: h.Clone(), Owned: []Span{{Until: never}}}
}

func (c *class) known() Known { return Known{Entries: []Entry{c.entry(c.book), c.entry(c.kept)}} }

// backup has the owner's book too.
func (c *class) backup(earlier ...Stay) Room {
	r := c.room.Clone()
	r.Attendance.NewPages = nil
	return r.ForBackup(Known{Entries: []Entry{c.entry(c.book), c.entry(c.heard)}, Stays: earlier})
}

func (c *class) join(client string) {
	c.clients = append(c.clients, client)
	c.write(func(r *Room) { r.AddClients([]string{client}) })
}

func (c *class) leave(client string) {
	c.hear(memberOf(client), true)
	c.clients = slices.DeleteFunc(c.clients, func(other string) bool { return other == client })
}

// move gives the room an owner that knows nothing of the past. The last one's book is in the store, unless that is down.
func (c *class) move() {
	if !c.storeless {
		c.book.Merge(c.heard)
	}
	c.heard, c.forgot = Hearing{}, true
}

// failOver gives it one that has heard the same clients, and nothing from the last owner.
func (c *class) failOver() { c.heard.Watched = nil }

func (c *class) hear(member string, ends bool) {
	now := MillisOf(c.now)
	last := Span{Member: member}
	for _, s := range c.heard.Spans {
		if s.Member == member && !s.Ended {
			last = s
		}
	}
	if !c.silent[member] && c.room.HasLetIn(member) {
		last.Role, last.From, last.Until = c.room.roleOf(member), now, now
	}
	if last.Listened, last.Ended = now, ends || !c.room.HasLetIn(member); last.From != 0 {
		c.heard.Hear(last)
		c.truth.Hear(last)
	}
}

func (c *class) listen() {
	for _, client := range c.clients {
		c.hear(memberOf(client), false)
	}
}

func (c *class) presence() Presence {
	c.listen()
	c.heard.Watch(MillisOf(c.now.Add(-time.Second/4)), MillisOf(c.now))
	c.heard.DropStored(c.room.Attendance)
	return Presence{Clients: c.clients, Hearing: c.heard}
}

// quiet lets time pass in which a member is not heard.
func (c *class) quiet(member string, seconds int) {
	c.silent[member] = true
	c.pass(seconds)
	clear(c.silent)
}

func (c *class) pass(seconds int) {
	for range 4 * seconds {
		c.now = c.now.Add(time.Second / 4)
		p := c.presence()
		if !c.storeless && c.now.Sub(c.start)%(10*time.Second) == 0 {
			c.kept = c.heard.Clone()
		}
		if !c.storeless && (!slices.Equal(c.room.Clients, c.clients) || c.room.NeedsObserving(p, c.now)) {
			c.write(func(r *Room) { r.Observe(p, c.now); r.Clients = slices.Clone(c.clients) })
		}
	}
}

// events gives times in seconds, and marks an estimate with a tilde.
func (c *class) events() string {
	second := func(m Millis) int { return int(m.Time().Sub(c.start).Seconds()) }
	var all []string
	for events := c.room.Outbox.Events; len(events) > 0; events = events[1:] {
		e := events[0]
		if e.Type == LessonEnded && !e.Further { // each is followed by its report
			if events = events[1:]; len(events) == 0 || events[0].Type != ReportReady || events[0].Started != e.Started || events[0].At != e.At {
				return "a lesson has no report.ready"
			}
		}
		_, verb, _ := strings.Cut(string(e.Type), ".")
		if e.Further {
			verb = "further"
		}
		text := strings.TrimSpace(fmt.Sprint(e.Member, " ", verb, " ", second(e.At)))
		for _, s := range e.Stays {
			if e.Type == LessonEnded {
				text += fmt.Sprintf(" [%s %d-%d%s]", s.Member, second(s.From), second(s.Until), map[bool]string{true: "~"}[s.Estimated])
			}
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}
