package lesson

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAfterAMoveNoSendFailsForOneWhoJoinedSecondsLater(t *testing.T) {
	c := newChat(t)
	c.send("ann")
	c.b.wait(3 * time.Second)
	c.write(func(r *room.Room) {
		r.Attendance.Stays = []room.Stay{{Member: "bob", From: room.MillisOf(c.b.config.TimeOfDay())}}
	})
	c.b.wait(time.Second)
	c.useStandby()
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	c.run(time.Second)
	if slices.Sort(c.got); !slices.Equal(c.got, []string{"mum", "tom"}) {
		t.Fatalf("%v got it", c.got)
	}
	if c.outcome != "ok" {
		t.Errorf("the sender is told %s", c.outcome)
	}
}

// reload gives a member a new page at the owner.
func (c *chat) reload(id string) {
	c.a.Leave(id, id+"/laptop")
	dial := &Channel{Join: c.channels[id].Join, Claims: c.channels[id].Claims, Arrived: c.a.now}
	dial.Join.Client, dial.Join.Age = "reloaded", 10*time.Millisecond
	c.a.Join(dial)
	c.write(func(r *room.Room) { r.AddClients([]string{dial.Client()}) })
	c.a.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
	c.a.Connected(c.a.sessionOf(id))
}

// sendAround has Ann send, in an outage of hers, just before and just after Bob comes. Then the room moves.
func sendAround(t *testing.T, prepare, come func(*chat), mirrorTakes time.Duration) string {
	c := newChat(t)
	prepare(c)
	c.pass(time.Minute)
	var outcomes []string
	send := func() {
		c.endpoints["ann"].Send(c.a.since(dawn), nil, message.Content{}, func(err *message.Error) { outcomes = append(outcomes, fmt.Sprint(err)) })
	}
	wait := func(d time.Duration) { c.a.wait(d); c.b.wait(d) }
	c.endpoints["ann"].Flush(0, uplink{c.a, c.a.sessionOf("ann")})
	send()
	wait(50 * time.Millisecond)
	come(c)
	wait(50 * time.Millisecond)
	send()
	wait(mirrorTakes)
	c.pass(0)
	c.pass(time.Second)
	c.useStandby()
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	c.run(time.Second)
	slices.Sort(c.got)
	return fmt.Sprint(c.got, outcomes)
}

func TestAStandbyKnowsWhichMessagesAreFromBeforeSomeoneCame(t *testing.T) {
	const want = "[bob mum mum tom tom] [<nil> <nil>]"
	if got := sendAround(t, func(*chat) {}, func(c *chat) { c.reload("bob") }, 0); got != want {
		t.Errorf("around a reload: %s", got)
	}
	letIn := func(c *chat) {
		c.write(func(r *room.Room) {
			r.Attendance.Stays = []room.Stay{{Member: "bob", From: room.MillisOf(c.a.config.TimeOfDay())}}
		})
		c.change("bob", func(m *room.Member) { m.Waiting = false })
	}
	if got := sendAround(t, func(c *chat) { c.change("bob", func(m *room.Member) { m.Waiting = true }) }, letIn, 0); got != want {
		t.Errorf("around an admission: %s", got)
	}
}

func TestASlowMirrorMakesNoSendSucceedThatANewcomerHasMissed(t *testing.T) {
	got := sendAround(t, func(*chat) {}, func(c *chat) { c.reload("bob") }, 3*time.Second)
	if want := `[mum mum tom tom] [<nil> undelivered: the message may not have reached ["bob"]]`; got != want {
		t.Error(got)
	}
}

// Bob's dial says that his page is a second old. If it is older, the dial was slow, and he may have been owed the message.
func TestNoSendFailsForOneWhoReloadedAtAnOwnerThatToldNoStandby(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Second: "[mum tom] ok", 5 * time.Second: "[mum tom] undelivered bob"} {
		c := newChat(t)
		c.pass(time.Minute)
		c.send("ann")
		c.b.wait(3 * time.Second)
		c.reload("bob")
		c.b.Leave("bob", "bob/laptop")
		c.b.wait(time.Second)
		c.useStandby()
		c.write(func(r *room.Room) { r.Promote("b", 2) })
		c.endpoints["bob"].Began = c.b.since(dawn) - age
		dial := &Channel{Join: c.channels["bob"].Join, Claims: c.channels["bob"].Claims, Arrived: c.b.now}
		dial.Join.Client, dial.Join.Age, dial.Join.Seen.Revision = "reloaded", time.Second, c.stored.Revision
		c.b.Join(dial)
		c.b.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
		c.b.Connected(c.b.sessionOf("bob"))
		c.run(time.Second)
		if slices.Sort(c.got); c.b.sessionOf("bob").client != dial.Client() || fmt.Sprint(c.got, " ", c.outcome) != want {
			t.Errorf("a page of %v: %v %s, want %s", age, c.got, c.outcome, want)
		}
	}
}

// Bob reloaded at an owner that stored it and died, so the next has only the record and his new page's age.
func TestAMessageReachesNoPageThatLoadedLaterAtARelayThatDiedToo(t *testing.T) {
	for _, senderIsFirst := range []bool{false, true} {
		for age, want := range map[time.Duration]string{time.Second: "[mum tom] undelivered bob", 20 * time.Second: "[bob mum tom] ok"} {
			c := newChat(t)
			c.pass(time.Minute)
			c.send("ann")
			c.b.Leave("bob", "bob/laptop")
			c.b.wait(3 * time.Second)
			delete(c.b.devices, "bob")
			dial := &Channel{Join: c.channels["bob"].Join, Claims: c.channels["bob"].Claims, Arrived: c.b.now}
			dial.Join.Client, dial.Join.Age = "reloaded", age
			c.useStandby()
			c.write(func(r *room.Room) {
				r.AddClients([]string{dial.Client()})
				r.Attendance.Stays = []room.Stay{{Member: "bob", From: room.MillisOf(c.b.config.TimeOfDay().Add(-time.Minute))}}
				r.Devices = map[string]room.Device{"bob": {Client: dial.Client(), Confirmed: true, Since: r.Revision}}
				r.Promote("b", 2)
			})
			if senderIsFirst {
				c.run(500 * time.Millisecond)
			}
			dial.Join.Seen.Revision = c.stored.Revision
			c.b.Join(dial)
			c.b.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
			c.b.Connected(c.b.sessionOf("bob"))
			c.run(time.Second)
			if slices.Sort(c.got); fmt.Sprint(c.got, " ", c.outcome) != want {
				t.Errorf("a page of %v, sender first %v: %v %s, want %s", age, senderIsFirst, c.got, c.outcome, want)
			}
		}
	}
}

// Ann sends, Bob's second stay begins 2 s later, and the owner dies before it has passed anything on.
func TestWhoGetsAMessageDoesNotDependOnHowABillCutsStays(t *testing.T) {
	const gets, misses = "[bob mum tom] ok", "[mum tom] undelivered bob"
	for name, test := range map[string]struct {
		first func(cut room.Millis) room.Stay
		want  string
	}{
		"a change of role": {func(cut room.Millis) room.Stay { return room.Stay{Role: room.Observer, Until: cut - 900, Cut: cut} }, gets},
		"a late stay":      {func(cut room.Millis) room.Stay { return room.Stay{Role: room.Student, Until: cut} }, gets},
		"an absence":       {func(cut room.Millis) room.Stay { return room.Stay{Role: room.Student, Until: cut - 20_000} }, misses},
		"a wait": {func(cut room.Millis) room.Stay {
			return room.Stay{Role: room.Observer, Until: cut - 5000, Cut: cut - 5000, Back: cut}
		}, misses},
	} {
		c := newChat(t)
		c.pass(time.Minute)
		c.send("ann")
		c.b.wait(2 * time.Second)
		cut := room.MillisOf(c.b.config.TimeOfDay())
		first := test.first(cut)
		first.Member, first.From, first.Final = "bob", room.MillisOf(dawn), true
		c.b.wait(time.Second)
		c.useStandby()
		c.write(func(r *room.Room) {
			r.Attendance.Stays = []room.Stay{first, {Member: "bob", Role: room.Student, From: cut, Until: cut, Opened: cut}}
			r.Promote("b", 2)
		})
		c.run(time.Second)
		if slices.Sort(c.got); fmt.Sprint(c.got, " ", c.outcome) != test.want {
			t.Errorf("after %s: %v %s, want %s", name, c.got, c.outcome, test.want)
		}
	}
}
