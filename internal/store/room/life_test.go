package room

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// endLife makes a change, and returns what that leaves.
func (c *class) endLife(change func(*Room)) *Remains {
	c.write(change)
	return c.room.Attendance.Remains
}

func lengthBilled(b Batch) (total Millis) {
	for _, e := range b.Events {
		for _, s := range e.Stays {
			if e.Type == LessonEnded {
				total += s.Until - s.From
			}
		}
	}
	return total
}

// The owner is cut off at 10 s, and serves Ann until 100 s. The room is deleted, and comes back at 30 s.
func TestTimeAfterALifesEndIsBilledToThatLife(t *testing.T) {
	for name, next := range map[string]func(r *Room, now time.Time){
		"remade":   (*Room).Reopen,
		"restored": func(r *Room, now time.Time) { r.Restore(Room{Created: r.Created}, now, 0) },
	} {
		c := newClass()
		c.join("ann/1")
		c.pass(10)
		e := NewEntry(c.room)
		e.Spans, e.Owned = []Span{c.span("ann", 0, 100)}, []Span{c.span("", 0, 100)}
		c.write((*Room).Close)
		c.now = c.start.Add(30 * time.Second)
		m := c.endLife(func(r *Room) { next(r, c.now) })
		if m == nil || e.IsOf(c.room) {
			t.Fatalf("%s: it leaves %+v, and the entry is the next life's: %t", name, m, e.IsOf(c.room))
		}
		late, rest := m.AddLate(e)
		again, _ := m.AddLate(e)
		last := slices.MaxFunc(m.Stays, func(a, b Stay) int { return int(a.Until - b.Until) })
		if last.Until != e.Spans[0].Until || lengthBilled(late) < 75_000 || len(rest)+len(again.Events) > 0 {
			t.Errorf("%s: it has %+v, leaves %+v, and then sends %+v", name, m.Stays, rest, again.Events)
		}
	}
}

func TestRemainsReturnWhatIsOlderThanTheirVisits(t *testing.T) {
	c := newClass()
	e, at := NewEntry(c.room), c.span("ann", 40, 100)
	e.Spans = []Span{c.span("ann", 0, 100)}
	m := Remains{Room: c.room.ID, Life: c.room.Life(), From: at.From, Until: at.Until}
	if late, rest := m.AddLate(e); lengthBilled(late) != 60_000 || len(rest) != 1 || rest[0].From != e.Spans[0].From || rest[0].Until != m.From {
		t.Errorf("it bills %+v, and leaves %+v", late.Events, rest)
	}
}

func TestOnlyALifeThatEndsInDoubtLeavesRemains(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Room)
		leaves bool
	}{
		"after an undisturbed lesson": {func(*Room) {}, false},
		"with a client":               {func(r *Room) { r.Clients = []string{"stranger/1"} }, true},
		"with a former owner":         {func(r *Room) { r.Former = []Former{{Relay: "lost"}} }, true},
	} {
		for _, isDropped := range []bool{false, true} {
			c := newClass()
			c.join("ann/1")
			c.pass(10)
			c.leave("ann/1")
			c.pass(30)
			if c.write(test.change); isDropped {
				c.write(func(r *Room) { r.Former = nil })
			}
			if m := c.endLife((*Room).Delete); m != nil != test.leaves {
				t.Errorf("%s, former owners dropped %t: it leaves %+v", name, isDropped, m)
			}
		}
	}
}

func TestEvidenceOfRelease07CountsFromALifesStart(t *testing.T) {
	c := newClass()
	saved := c.room.Clone()
	c.room.Close()
	c.room.Restore(saved, c.start.Add(30*time.Second), 0)
	heard := []Span{c.span("bob", 0, 20), c.span("ann", 0, 50)}
	h := Hearing{Life: c.room.Life()}
	if h.Merge(Hearing{Life: saved.Life(), Spans: heard}); len(h.Spans) > 0 {
		t.Errorf("it takes an earlier life's %+v", h.Spans)
	}
	if h.Merge(Hearing{Spans: heard}); !c.room.Life().Takes(Life{}) || !slices.Equal(h.Spans, []Span{c.span("ann", 30, 50)}) {
		t.Errorf("it takes %+v", h.Spans)
	}
}

// Release 0.7 restores a room with its earlier Identity and Created, and notes no Began.
func TestARestoreByRelease07BillsNothingAgain(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.pass(40)
	saved := c.backup()
	c.pass(60)
	c.write(func(r *Room) { r.Closed, r.Members = true, nil })
	c.leave("ann/1")
	c.pass(1)
	c.write(func(r *Room) { r.Restore(saved, c.now, 0) })
	c.room.Began = 0
	c.pass(30)
	c.addLate(c.span("ann", 0, 100))
	knownbug.Expect(t, "restore-beside-release-0.7-bills-twice", func(t testing.TB) {
		if c.billed("ann") != 100*time.Second {
			t.Error(c.events())
		}
	})
}
