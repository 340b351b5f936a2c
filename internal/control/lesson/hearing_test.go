package lesson

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// spansAt shows what a relay has heard of a member, in seconds since dawn.
func spansAt(r *rig, member string) (text string) {
	for _, s := range r.Heard().Spans {
		if s.Member == member {
			text += fmt.Sprintf("[%s %v %v]", s.Role, s.From.Time().Sub(dawn).Seconds(), s.Until.Time().Sub(dawn).Seconds())
		}
	}
	return text
}

// reachOnlyTheStandby has Ann join, and connect there alone for 20 s.
func reachOnlyTheStandby(t *testing.T) *class {
	c := newClass(t, room.Rules{})
	c.join("laptop", time.Minute)
	c.mirror()
	c.b.Connected(c.b.sessionOf("ann"))
	c.run(20 * time.Second)
	return c
}

// run is pass with a Mirror whenever one is due.
func (c *class) run(d time.Duration) {
	for range d / time.Second {
		c.pass(time.Second)
	}
}

func TestAStandbyHearsOnlyThoseWhoHaveConnectedAtTheOwner(t *testing.T) {
	c := reachOnlyTheStandby(t)
	if got := spansAt(c.b, "ann"); got != "" {
		t.Errorf("before she has got in, it has %s", got)
	}
	c.a.Connected(c.a.sessionOf("ann"))
	c.run(upkeepEvery)
	c.b.wait(10 * time.Second) // the owner has died
	if got, want := spansAt(c.b, "ann"), "[student 20 32]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
}

func TestAnOwnerWithNoStoreNotesUntilWhenItHadEachClientsChannel(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	p.a.Connected(p.a.sessionOf("ann"))
	served := func(isolated bool) room.Millis {
		for range 5 {
			if isolated {
				p.a.Isolated()
			}
			p.a.wait(time.Second)
		}
		return p.a.Heard().Spans[0].Served
	}
	if at := served(false); at != 0 {
		t.Errorf("with the store, it is %d", at)
	}
	until := served(true)
	if until != room.MillisOf(p.a.config.TimeOfDay()) {
		t.Errorf("without, it is %d", until)
	}
	if watched := p.a.Heard().Watched; len(watched) != 2 || watched[0].Epoch != 0 || watched[1].Epoch != p.stored.Epoch {
		t.Errorf("it has watched %+v", watched)
	}
	if p.a.Closed(c); served(true) != until || p.a.Heard().Spans[0].Until <= until {
		t.Errorf("once she has moved, it has %+v", p.a.Heard().Spans)
	}
}

// The relay is held up past the bell, and reads a packet before it looks at the hours.
func TestAPacketAfterTheBellBridgesNoSilenceBeforeIt(t *testing.T) {
	c := newClass(t, room.Rules{Closes: dawn.Add(10 * time.Second)}, "ann")
	c.run(4 * time.Second)
	c.a.SetTime(c.a.now.Add(8 * time.Second))
	if got := spansAt(c.a, "ann"); got != "[student 0 4]" {
		t.Errorf("it has %s", got)
	}
}

func TestAnHeirHearsAGuestFromTheTakeoverOn(t *testing.T) {
	c := reachOnlyTheStandby(t)
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	c.b.wait(10 * time.Second)
	if got, want := spansAt(c.b, "ann"), "[student 20 30]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
}

// A short absence begins no span, so nothing else would make the owner call.
func TestAStandbyLearnsThatAGuestHasConnectedAgain(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann")
	c.b.Connected(c.b.sessionOf("ann"))
	c.run(4 * time.Second)
	c.a.sessionOf("ann").stage = confirmed
	c.a.Remirror()
	c.a.wait(0)
	_, _ = c.b.Host(emitted[CallStandby](c.a)[c.calls].Mirror)
	c.a.Mirrored("b", Hosted{Warm: true})
	c.calls++
	c.a.Connected(c.a.sessionOf("ann"))
	c.run(upkeepEvery)
	if c.b.wait(10 * time.Second); spansAt(c.b, "ann") != "[student 0 16]" {
		t.Errorf("it has %s", spansAt(c.b, "ann"))
	}
}

func TestNoSpanBridgesAnAbsenceInWhichItsMemberCeasedToCount(t *testing.T) {
	wait := func(c *class, waits bool) { c.change("ann", func(m *room.Member) { m.Waiting = waits }) }
	for name, test := range map[string]struct {
		change func(*class)
		want   string
	}{
		"nothing": {func(*class) {}, "[student 0 14]"},
		"an end":  {func(c *class) { c.write((*room.Room).EndLesson) }, "[student 0 4][student 10 14]"},
		"a wait":  {func(c *class) { wait(c, true); wait(c, false) }, "[student 0 4][student 10 14]"},
		"a role":  {func(c *class) { c.change("ann", func(m *room.Member) { m.Role = room.Tutor }) }, "[student 0 4][tutor 10 14]"},
	} {
		c := newClass(t, room.Rules{}, "ann")
		c.run(4 * time.Second)
		heard := c.a.Heard()
		c.a, c.calls = newRig("a", room.Room{}), 0 // it has her span from the owner before, and no session
		c.a.SetTime(c.b.now)
		c.a.Apply(c.stored.Clone(), protocol.Route{})
		c.a.hearing.Merge(heard)
		c.run(3 * time.Second)
		test.change(c)
		c.run(3 * time.Second)
		c.enter("ann")
		if c.run(4 * time.Second); spansAt(c.a, "ann") != test.want {
			t.Errorf("after %s it has %s, want %s", name, spansAt(c.a, "ann"), test.want)
		}
	}
}

func TestALaggingStandbyMergesNoSpanIntoOneOfAnotherRole(t *testing.T) {
	c := newClass(t, room.Rules{}, "mum")
	c.b.Connected(c.b.sessionOf("mum"))
	c.run(4 * time.Second)
	_ = c.stored.SetMember("mum", "", room.Tutor)
	c.stored.Revision++
	c.a.Apply(c.stored.Clone(), c.route())
	c.a.wait(4 * time.Second)
	c.b.wait(4 * time.Second)
	c.b.Apply(c.stored.Clone(), c.route())
	c.a.Remirror()
	if c.run(4 * time.Second); spansAt(c.b, "mum") != "[observer 0 8][tutor 6 12]" {
		t.Errorf("it has %s", spansAt(c.b, "mum"))
	}
}
