package lesson

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (p *fakePeer) SendMessageValue(value []byte) { p.values = append(p.values, value) }

func (p *fakePeer) CancelMessageValues(prefix []byte) {
	p.values = slices.DeleteFunc(p.values, func(value []byte) bool { return bytes.HasPrefix(value, prefix) })
}

type uplink struct {
	relay   *rig
	session *Session
}

func (u uplink) Send(value []byte) bool { u.relay.ReceiveMessageValue(u.session, value); return true }

// chat is a class in which one message is sent.
type chat struct {
	*class
	used      *rig
	endpoints map[string]*message.Endpoint
	got       []string
	outcome   string
}

func newChat(t *testing.T) *chat {
	t.Helper()
	c := &chat{endpoints: map[string]*message.Endpoint{"ann": {}, "bob": {}, "mum": {}, "tom": {}}}
	c.class = newClass(t, room.Rules{NeedsTutor: true}, slices.Sorted(maps.Keys(c.endpoints))...)
	for id, end := range c.endpoints {
		end.OnMessage = func(string, message.Content) { c.got = append(c.got, id) }
	}
	c.used = c.a
	return c
}

func (c *chat) send(from string, to ...string) {
	c.outcome = "pending"
	c.endpoints[from].Send(c.used.since(dawn), to, message.Content{}, func(err *message.Error) {
		if c.outcome = "ok"; err != nil {
			c.outcome = strings.Join(append([]string{string(err.Code)}, err.Members...), " ")
		}
	})
	c.endpoints[from].Flush(c.used.since(dawn), uplink{c.used, c.used.sessionOf(from)})
}

func (c *chat) run(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		for _, s := range c.used.sessions {
			peer, end, link := s.media.(*fakePeer), c.endpoints[s.member()], uplink{c.used, s}
			for ; len(peer.values) > 0; peer.values = peer.values[1:] {
				end.Receive(c.used.since(dawn), link, 0, peer.values[0])
			}
			end.Flush(c.used.since(dawn), link)
		}
		c.used.Presence()
		c.a.wait(100 * time.Millisecond)
		c.b.wait(100 * time.Millisecond)
	}
}

func (c *chat) cutOff(ids ...string) {
	for _, id := range ids {
		c.used.end(c.used.sessionOf(id), nil)
	}
}

// dial gives a member a session that has yet to connect.
func (c *chat) dial(id string) {
	c.a.put(id, mirrored).features.Messages = true
	c.a.updateMessages()
}

func (c *chat) newPage(id string) *Channel {
	dial := &Channel{Join: c.channels[id].Join, Claims: c.channels[id].Claims, Arrived: c.a.now}
	dial.Join.Client, dial.Join.Age, dial.Join.Seen = "reloaded", 0, protocol.Seen{}
	return dial
}

func (c *chat) admit(dial *Channel) {
	c.write(func(r *room.Room) { r.AddClients([]string{dial.Client()}) })
	c.a.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
}

func (c *chat) comeAgain(ids ...string) {
	for _, id := range ids {
		dial := c.newPage(id)
		c.a.Join(dial)
		c.admit(dial)
		c.a.Connected(c.a.sessionOf(id))
	}
}

// restart gives the room to a new process, which the students reach first.
func (c *chat) restart() {
	c.a, c.calls = newRig("a", room.Room{}), 0
	c.used = c.a
	c.write(func(r *room.Room) { r.Clients, r.Attendance.Stays = nil, []room.Stay{{Member: "tom"}} })
	c.enter("ann")
	c.enter("bob")
}

func (c *chat) useStandby() {
	c.used = c.b
	for _, s := range c.b.sessions {
		c.b.Connected(s)
	}
}

// sendToADyingOwner sends while another member waits. The owner's last second reaches nobody.
func (c *chat) sendToADyingOwner(from, waiting string) {
	c.change(waiting, func(m *room.Member) { m.Waiting = true })
	c.send(from)
	c.b.wait(time.Second)
	c.useStandby()
}

// splitFor moves the room, and leaves Ann and Bob with the former owner for a time. Their stays ended so long before the move.
func (c *chat) splitFor(d, ended time.Duration) {
	until := room.MillisOf(c.b.config.TimeOfDay().Add(-ended))
	c.pass(time.Second)
	c.useStandby()
	c.cutOff("ann", "bob")
	c.write(func(r *room.Room) {
		r.Attendance.Stays = []room.Stay{{Member: "ann", Until: until, Final: true}, {Member: "bob", Until: until, Final: true}}
		r.Promote("b", 2)
	})
	c.run(d)
}

// follow brings a member's page from the former owner to the next.
func (c *chat) follow(id string) {
	dial := &Channel{Join: c.channels[id].Join, Claims: c.channels[id].Claims, Arrived: c.b.now}
	dial.Join.Age, dial.Join.Seen.Revision = time.Hour, c.stored.Revision
	c.b.Join(dial)
	c.b.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
	c.b.Connected(c.b.sessionOf(id))
}

// sendAheadOf has Ann follow and send, 3 s before another member follows.
func (c *chat) sendAheadOf(id string) {
	c.follow("ann")
	c.send("ann")
	c.run(3 * time.Second)
	c.follow(id)
}

// sendAheadOfReload moves the room, and has Ann send a second before a page of Bob's dials, which the store does not know.
func (c *chat) sendAheadOfReload(seen protocol.Seen) {
	c.pass(5 * time.Second)
	c.useStandby()
	c.cutOff("bob")
	c.write(func(r *room.Room) {
		r.Attendance.Stays = []room.Stay{{Member: "bob"}}
		r.Promote("b", 2)
	})
	c.send("ann")
	c.run(time.Second)
	dial := &Channel{Join: c.channels["bob"].Join, Claims: c.channels["bob"].Claims, Arrived: c.b.now}
	dial.Join.Client, dial.Join.Age, dial.Join.Seen = "reloaded", 3*time.Second, seen
	c.b.Join(dial)
	c.write(func(r *room.Room) { r.AddClients([]string{dial.Client()}) })
	c.b.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
	c.b.Connected(c.b.sessionOf("bob"))
}

func TestWhoGetsAMessageAndWhatItsSenderIsTold(t *testing.T) {
	wait := func(m *room.Member) { m.Waiting = true }
	promote := func(r *room.Room) { r.Promote("b", 2) }
	for _, test := range []struct {
		name, want string
		do         func(*chat)
	}{
		{"to the room", "[bob mum tom] ok", func(c *chat) { c.send("ann") }},
		{"to some", "[tom] ok", func(c *chat) { c.send("ann", "tom", "ann", "tom") }},
		{"to a stranger too", "[tom] undelivered zoe", func(c *chat) { c.send("ann", "zoe", "tom") }},
		{"from an observer", "[tom] ok", func(c *chat) { c.send("mum") }},
		{"from an observer to a student", "[tom] undelivered ann", func(c *chat) { c.send("mum", "ann", "tom") }},
		{"from one who then becomes an observer", "[tom] ok", func(c *chat) { c.send("ann"); c.change("ann", func(m *room.Member) { m.Role = room.Observer }) }},
		{"from an assistant", "[ann bob tom] ok", func(c *chat) { c.change("mum", func(m *room.Member) { m.Role = room.Assistant }); c.send("mum") }},
		{"from one who waits", "[] forbidden", func(c *chat) { c.change("ann", wait); c.send("ann") }},
		{"past one who waits", "[mum tom] ok", func(c *chat) { c.change("bob", wait); c.send("ann") }},
		{"to one who is then sent to wait", "[] undelivered bob", func(c *chat) { c.send("ann", "bob"); c.change("bob", wait) }},
		{"from one who is then sent to wait", "[] forbidden", func(c *chat) { c.send("ann"); c.change("ann", wait) }},
		{"from one who is then removed", "[] pending", func(c *chat) { c.send("ann"); c.write(func(r *room.Room) { r.RemoveMember("ann") }) }},
		{"from one who then leaves", "[bob mum tom] pending", func(c *chat) { c.send("ann"); c.a.Leave("ann", "ann/laptop") }},
		{"to one who then leaves", "[mum tom] ok", func(c *chat) { c.send("ann"); c.a.Leave("bob", "bob/laptop") }},
		{"past one who was away as the last lesson was ended", "[mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.write((*room.Room).EndLesson)
			c.comeAgain("tom", "ann", "mum")
			c.send("ann")
		}},
		{"past one who was away as the room shut", "[mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.write(func(r *room.Room) { r.Closes = c.a.now })
			c.write(func(r *room.Room) { r.Closes = time.Time{} })
			c.a.wait(time.Second)
			c.comeAgain("tom", "ann", "mum")
			c.send("ann")
		}},
		{"past one whose leave overtook their dial", "[mum tom] ok", func(c *chat) {
			c.a.Leave("bob", "bob/laptop")
			c.write(func(r *room.Room) { r.SetDevices(c.a.Presence().Devices) })
			c.a.forgetTenure()
			dial := c.newPage("bob")
			c.a.Join(dial)
			c.a.Leave("bob", dial.Client())
			c.admit(dial)
			c.send("ann")
		}},
		{"without the tutor", "[mum] ok", func(c *chat) { c.a.Leave("tom", "tom/laptop"); c.send("ann") }},
		{"into a short outage", "[bob mum tom] ok", func(c *chat) { c.cutOff("bob"); c.send("ann"); c.run(14 * time.Second); c.enter("bob") }},
		{"into the longest short one, and the time to connect again", "[bob mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.send("ann")
			c.run((15 + 3) * time.Second)
			c.enter("bob")
		}},
		{"into a short one, in which one who had long waited is let in", "[bob mum tom] ok", func(c *chat) {
			c.change("bob", wait)
			c.run(30 * time.Second)
			c.cutOff("bob")
			c.change("bob", func(m *room.Member) { m.Waiting = false })
			c.send("ann")
			c.run(14 * time.Second)
			c.enter("bob")
		}},
		{"into a long one", "[mum tom] undelivered bob", func(c *chat) { c.cutOff("bob"); c.send("ann"); c.run(23 * time.Second) }},
		{"into a short one, in which the tutor reloads", "[bob mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.send("ann")
			c.run(time.Second)
			c.a.Leave("tom", "tom/laptop")
			c.run(time.Second)
			c.reload("tom")
			c.enter("bob")
		}},
		{"just before the tutor reloads", "[bob mum] ok", func(c *chat) { c.send("ann"); c.a.Leave("tom", "tom/laptop"); c.run(time.Second); c.reload("tom") }},
		{"just before the tutor leaves", "[mum] undelivered bob", func(c *chat) { c.send("ann"); c.a.Leave("tom", "tom/laptop"); c.run(17 * time.Second) }},
		{"into a short one, in which the room moves while the tutor is away", "[mum] undelivered bob", func(c *chat) {
			c.cutOff("bob")
			c.send("ann")
			c.a.Leave("tom", "tom/laptop")
			c.mirror()
			c.write(func(r *room.Room) {
				r.Clients = slices.DeleteFunc(r.Clients, func(client string) bool { return client == "tom/laptop" })
				r.Attendance.Stays = []room.Stay{{Member: "bob"}}
				delete(r.Devices, "tom")
			})
			c.useStandby()
			c.write(promote)
			c.run(17 * time.Second)
		}},
		{"late in a long one, to one who is still on the roster", "[mum tom] undelivered bob", func(c *chat) {
			for silence := time.Second; silence < 25*time.Second; silence += time.Second {
				peerOf(c.a, "bob").silence, c.a.sessionOf("bob").detachedAt = silence, c.a.now // as while a socket stays open
				c.run(time.Second)
			}
			c.send("ann")
		}},
		{"to one who reloaded at the last owner, unknown to the store", "[bob mum tom] ok", func(c *chat) {
			c.run(5 * time.Second)
			c.cutOff("bob")
			c.send("ann")
			c.run(time.Second)
			dial := &Channel{Join: c.channels["bob"].Join, Claims: c.channels["bob"].Claims, Arrived: c.a.now}
			dial.Join.Client, dial.Join.Age, dial.Join.Seen.Revision = "reloaded", 3*time.Second, c.stored.Revision
			c.a.Join(dial)
			c.write(func(r *room.Room) { r.AddClients([]string{dial.Client()}) })
			c.a.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
			c.a.Connected(c.a.sessionOf("bob"))
		}},
		{"to one who reloaded at an owner that had no store", "[bob mum tom] ok", func(c *chat) { c.sendAheadOfReload(protocol.Seen{Epoch: 1}) }},
		{"to such a one who has had a hint of this owner", "[bob mum tom] ok", func(c *chat) { c.sendAheadOfReload(protocol.Seen{Epoch: 2}) }},
		{"past one who reloads here", "[mum tom] ok", func(c *chat) { c.sendAheadOfReload(protocol.Seen{}) }},
		{"past one who reloads and has only a hint of the last owner", "[mum tom] ok", func(c *chat) { c.sendAheadOfReload(protocol.Seen{Epoch: 1, First: true}) }},
		{"after it", "[mum tom] ok", func(c *chat) { c.cutOff("bob"); c.run(23 * time.Second); c.send("ann") }},
		{"after everybody's", "[bob mum tom] ok", func(c *chat) {
			c.cutOff("ann", "bob", "mum", "tom")
			c.run(20 * time.Second)
			c.enter("tom")
			c.enter("ann")
			c.send("ann")
			c.run(3 * time.Second)
			c.enter("bob")
			c.enter("mum")
		}},
		{"across a takeover", "[bob mum tom] ok", func(c *chat) { c.send("ann"); c.run(100 * time.Millisecond); c.useStandby(); c.write(promote) }},
		{"to a standby just before it", "[bob mum tom] ok", func(c *chat) { c.useStandby(); c.send("ann"); c.write(promote) }},
		{"to one who has not found the new owner", "[mum tom] pending", func(c *chat) {
			c.write(func(r *room.Room) { r.Attendance.Stays = []room.Stay{{Member: "bob", Opened: 1}} })
			c.useStandby()
			c.cutOff("bob")
			c.write(promote)
			c.send("ann")
		}},
		{"to one whose attendance ended just before the takeover", "[mum tom] pending", func(c *chat) {
			until := room.Millis(c.b.config.TimeOfDay().Add(-16 * time.Second).UnixMilli())
			c.write(func(r *room.Room) { r.Attendance.Stays = []room.Stay{{Member: "bob", Until: until, Final: true}} })
			c.useStandby()
			c.cutOff("bob")
			c.write(promote)
			c.send("ann")
		}},
		{"to one whose stay a new lesson has taken out of the record since the takeover", "[mum tom] pending", func(c *chat) {
			c.write(func(r *room.Room) { r.Attendance.Stays = []room.Stay{{Member: "bob", Opened: 1}} })
			c.useStandby()
			c.cutOff("bob")
			c.write(promote)
			c.write(func(r *room.Room) { r.Attendance.Stays = nil })
			c.send("ann")
		}},
		{"between two who were left with the former owner", "[bob mum tom] ok", func(c *chat) { c.splitFor(30*time.Second, 0); c.sendAheadOf("bob") }},
		{"between two who were left there for minutes", "[bob mum tom] ok", func(c *chat) { c.splitFor(2*time.Minute, 0); c.sendAheadOf("bob") }},
		{"between two who were left there until just before the wait ends", "[bob mum tom] ok", func(c *chat) { c.splitFor(19*time.Second, 0); c.sendAheadOf("bob") }},
		{"between two who were left there through an earlier move", "[bob mum tom] ok", func(c *chat) { c.splitFor(5*time.Second, time.Minute); c.sendAheadOf("bob") }},
		{"between two who were left there, from one who was let in meanwhile", "[bob mum tom] ok", func(c *chat) {
			c.splitFor(30*time.Second, 0)
			c.change("ann", wait)
			c.change("ann", func(m *room.Member) { m.Waiting = false })
			c.sendAheadOf("bob")
		}},
		{"to one who was left there too, and never follows", "[mum tom] undelivered bob", func(c *chat) {
			c.splitFor(30*time.Second, 0)
			c.follow("ann")
			c.send("ann")
			c.run(23 * time.Second)
		}},
		{"long after its sender followed", "[mum tom] ok", func(c *chat) {
			c.splitFor(30*time.Second, 0)
			c.follow("ann")
			c.run(23 * time.Second)
			c.send("ann")
		}},
		{"from one who moved at once, as one of those two follows", "[ann mum] ok", func(c *chat) { c.splitFor(30*time.Second, 0); c.follow("ann"); c.send("tom") }},
		{"from one who joins anew, past one who was left there", "[mum tom] ok", func(c *chat) {
			c.splitFor(30*time.Second, 0)
			c.a = c.b
			c.reload("ann")
			c.send("ann")
		}},
		{"across a takeover, past one who was let in since", "[mum] pending", func(c *chat) {
			c.change("bob", wait)
			c.cutOff("ann")
			c.send("tom")
			c.change("bob", func(m *room.Member) { m.Waiting = false })
			c.mirror()
			c.write(func(r *room.Room) { r.Attendance.Stays = []room.Stay{{Member: "ann"}} })
			c.useStandby()
			c.write(promote)
		}},
		{"across a death, past one who was let in after the takeover", "[mum tom] ok", func(c *chat) {
			c.sendToADyingOwner("ann", "bob")
			c.write(promote)
			c.change("bob", func(m *room.Member) { m.Waiting = false })
		}},
		{"across a death, past one who was let in before the takeover", "[mum tom] ok", func(c *chat) {
			c.sendToADyingOwner("ann", "bob")
			c.write(func(r *room.Room) {
				r.Attendance.Stays = []room.Stay{{Member: "bob", From: room.MillisOf(c.b.config.TimeOfDay())}}
			})
			c.change("bob", func(m *room.Member) { m.Waiting = false })
			c.write(promote)
		}},
		{"after a restart, before the tutor is back", "[bob tom] ok", func(c *chat) {
			c.restart()
			c.send("ann", "bob", "tom")
			c.run(5 * time.Second)
			c.enter("tom")
		}},
		{"after a restart, while the tutor may come back", "[] pending", func(c *chat) { c.restart(); c.send("ann", "bob") }},
		{"after a restart that the tutor does not outlast", "[] undelivered bob", func(c *chat) {
			c.restart()
			c.send("ann", "bob")
			c.run(tutorGrace + upkeepEvery)
		}},
		{"past one who keeps dialling and never connects", "[mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.run(23 * time.Second)
			c.dial("bob")
			c.cutOff("bob")
			c.dial("bob")
			c.send("ann")
		}},
		{"to one who is connecting again after a long outage", "[bob mum tom] ok", func(c *chat) {
			c.cutOff("bob")
			c.run(23 * time.Second)
			c.a.pathless["bob"] = true
			c.dial("bob")
			c.send("ann")
			c.a.Connected(c.a.sessionOf("bob"))
		}},
		{"to one whom an older owner has mirrored", "[bob mum tom] ok", func(c *chat) {
			c.useStandby()
			s := c.b.sessionOf("bob")
			s.features.Messages = false
			c.write(promote)
			dial := &Channel{Join: c.channels["bob"].Join, Claims: s.claims}
			dial.Join.Connection = s.id
			c.b.Resume(dial)
			c.send("ann")
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newChat(t)
			test.do(c)
			c.run(time.Second)
			if slices.Sort(c.got); fmt.Sprint(c.got, " ", c.outcome) != test.want {
				t.Errorf("got %v %s, want %s", c.got, c.outcome, test.want)
			}
		})
	}
}

func TestAClassThatSendsNoMessagesIsSentNoValues(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "tom")
	c.a.wait(10 * time.Second)
	sent := func(s *Session) bool { return len(s.media.(*fakePeer).values) > 0 }
	if c.a.exchange != nil || len(c.a.sessions) != 2 || slices.ContainsFunc(c.a.sessions, sent) {
		t.Errorf("the relay has done %+v", c.a.actions)
	}
}

func TestTheWriteThatAdmitsALeaversDialLeavesThemNoDevice(t *testing.T) {
	c := newChat(t)
	c.a.Leave("bob", "bob/laptop")
	c.write(func(r *room.Room) { r.SetDevices(c.a.Presence().Devices) })
	clear(c.a.devices)
	dial := c.newPage("bob")
	c.a.Join(dial)
	c.a.Leave("bob", dial.Client())
	c.admit(dial)
	if stored, known := c.stored.Devices["bob"].Client, c.a.device("bob").Client; stored != dial.Client() || known != "" {
		t.Errorf("the record names %q, and the owner %q", stored, known)
	}
}
