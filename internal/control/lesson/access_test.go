package lesson

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// class is a pair with the students Ann and Bob, the tutor Tom and the observer Mum.
type class struct {
	*pair
	channels map[string]*Channel
}

func newClass(t *testing.T, rules room.Rules, present ...string) *class {
	c := &class{newPair(t), map[string]*Channel{}}
	c.write(func(r *room.Room) {
		r.Rules = rules
		_, _, _ = r.SetMember("bob", "", room.Student), r.SetMember("tom", "", room.Tutor), r.SetMember("mum", "", room.Observer)
	})
	for _, id := range present {
		c.enter(id)
	}
	return c
}

// enter joins a member who plays every format, unless they wait.
func (c *class) enter(id string) {
	member, _ := c.stored.Member(id)
	ch := c.channel("laptop", time.Minute)
	ch.Claims.Member, ch.Claims.Incarnation, ch.Join.Tracks = id, member.Incarnation, track.Plain
	ch.Join.Features.RED, ch.Join.Features.AV1 = !member.Waiting, !member.Waiting
	ch.Join.Features.Messages = true
	c.channels[id] = ch
	if id == room.RecorderID { // it comes only to a lesson
		c.write(func(r *room.Room) { r.Attendance.Started = cmp.Or(r.Attendance.Started, 5) })
	}
	c.a.Join(ch)
	c.write(func(r *room.Room) { r.AddClients([]string{ch.Client()}) })
	c.a.Admitted(ch, Admission{Record: c.stored.Clone(), Route: c.route()})
	if s := c.a.sessionOf(id); s != nil {
		c.a.Connected(s)
	}
	c.mirror()
}

func (c *class) change(id string, change func(*room.Member)) {
	c.write(func(r *room.Room) {
		member, _ := r.Member(id)
		change(&member)
		_ = r.PutMember(member)
	})
}

func (c *class) roster(id string) protocol.Message {
	rosters := c.a.sent(c.channels[id], protocol.TypeRoster)
	return rosters[len(rosters)-1]
}

// pass lets time pass on both relays.
func (c *class) pass(d time.Duration) {
	c.a.wait(d)
	c.b.wait(d)
	c.mirror()
}

func peerOf(r *rig, id string) *fakePeer { return r.sessionOf(id).media.(*fakePeer) }

func reaches(r *rig, from, to string) bool {
	return !slices.Contains(peerOf(r, to).access.Hidden, from)
}

func idsOf(people []protocol.Person) (ids []string) {
	for _, person := range people {
		ids = append(ids, person.Member)
	}
	return ids
}

func TestAMuteBindsOnBothRelaysWhateverTheClientSays(t *testing.T) {
	c, denied := newClass(t, room.Rules{}, "ann", "bob"), track.SetOf(track.Microphone, track.Screen)
	c.change("ann", func(m *room.Member) { m.Denied = denied })
	if ann := c.roster("bob").People[0]; peerOf(c.a, "ann").access.Denied != denied || peerOf(c.b, "ann").access.Denied != denied ||
		ann.Denied != denied || ann.State != (protocol.State{AudioMuted: true}) {
		t.Errorf("the owner has %+v, and Bob is shown %+v", peerOf(c.a, "ann").access, ann)
	}
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &protocol.State{Screen: true}})
	if got := peerOf(c.a, "ann").access.Denied; got != track.AllSources {
		t.Errorf("with a screen in her camera's place, only %v is denied", got.List())
	}
	if c.enter("ann"); peerOf(c.a, "ann").access.Denied != denied {
		t.Error("a new session is not muted")
	}
}

func TestAnAssistantIsShownAndOnlyItsVoiceIsOffered(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "mum")
	c.change("mum", func(m *room.Member) { m.Role = room.Assistant })
	if access := peerOf(c.a, "mum").access; access.Denied != track.AllSources&^track.SetOf(track.Microphone) || !access.Watcher {
		t.Errorf("it has %+v", access)
	}
	if offered := c.a.publishersFor(c.a.sessionOf("ann")); !slices.Contains(offered, "mum") || c.roster("ann").People[1].Role != "assistant" {
		t.Errorf("Ann is offered %v, and shown %+v", offered, c.roster("ann").People)
	}
	c.a.sessionOf("mum").recent = protocol.RecentLoss{Down: 0.2, Up: 0.1}
	if links := c.a.otherLinks(c.a.sessionOf("ann")); links["mum"].Recent != (protocol.RecentLoss{Up: 0.1}) {
		t.Errorf("Ann is told of %+v", links)
	}
}

func TestOnlyAnAssistantIsToldWhoCannotHearYet(t *testing.T) {
	c := newClass(t, room.Rules{}, "bob", "mum", "ann")
	c.change("mum", func(m *room.Member) { m.Role = room.Assistant })
	ann := c.a.sessionOf("ann")
	ann.stage = confirmed
	if c.a.sendRoster(); !c.roster("mum").People[0].Connecting || c.roster("bob").People[0].Connecting {
		t.Errorf("the assistant is shown %+v, and Bob %+v", c.roster("mum").People[0], c.roster("bob").People[0])
	}
	if c.a.Connected(ann); c.roster("mum").People[0].Connecting {
		t.Error("the assistant is not told once she can")
	}
}

func TestOneWhoWaitsIsShownOnlyToTutorsAndGetsNothing(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", "bob", "tom", "mum", room.RecorderID)
	c.change("ann", func(m *room.Member) { m.Waiting = true })
	for id, want := range map[string]string{"ann": "[ann] []", "bob": "[bob tom mum] []", "mum": "[bob tom mum] []", "tom": "[bob tom mum] [ann]"} {
		if got := fmt.Sprint(idsOf(c.roster(id).People), idsOf(c.roster(id).Waiting)); got != want || !c.roster(id).Lesson.Recording {
			t.Errorf("%s is shown %s, want %s", id, got, want)
		}
	}
	ann := c.a.sessionOf("ann")
	if reaches(c.a, "tom", "ann") || reaches(c.a, "ann", room.RecorderID) || len(c.a.publishersFor(ann))+len(c.a.otherLinks(ann)) > 0 ||
		!slices.Equal(c.a.publishersFor(c.a.sessionOf("mum")), []string{"bob", "tom"}) {
		t.Errorf("she has %+v", ann.access)
	}
	c.change("ann", func(m *room.Member) { m.Waiting = false })
	if !reaches(c.a, "tom", "ann") || !reaches(c.a, "ann", "bob") || ann.access.Denied != 0 || len(c.roster("ann").People) != 4 {
		t.Errorf("once admitted she has %+v", ann.access)
	}
}

func TestNobodyAdaptsToTheLinkOfOneWhoOnlyWatches(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", "tom", "mum", room.RecorderID)
	if links := c.a.otherLinks(c.a.sessionOf("ann")); len(links) != 1 {
		t.Errorf("Ann is told of %+v", links)
	}
	for _, id := range []string{"mum", room.RecorderID} {
		if access := peerOf(c.a, id).access; !access.Watcher || access.Denied != track.AllSources || id == "mum" && access.Hidden != nil {
			t.Errorf("%s has %+v", id, access)
		}
	}
}

func TestAnObserverWhoLacksREDHearsTheClass(t *testing.T) {
	c := newClass(t, room.Rules{}, "tom", "mum")
	before := c.a.allowedFormats()
	if c.a.sessionOf("mum").features.RED = false; !before.RED || c.a.allowedFormats().RED {
		t.Errorf("the room had %+v, and has %+v", before, c.a.allowedFormats())
	}
}

func TestAClassChangesItsFormatsOnlyWhenItLetsSomeoneIn(t *testing.T) {
	c := newClass(t, room.Rules{}, "tom")
	c.change("ann", func(m *room.Member) { m.Waiting = true })
	c.enter("ann")
	before := c.a.allowedFormats()
	if c.change("ann", func(m *room.Member) { m.Waiting = false }); !before.AV1 || c.a.offers.Allow(negotiate.Formats{}) {
		t.Errorf("while she waited the room had %+v", before)
	}
}

func TestTheOwnerAloneEndsTheLessonAtItsClosingTime(t *testing.T) {
	c := newClass(t, room.Rules{Closes: dawn.Add(time.Second)}, "ann")
	c.write(func(r *room.Room) { r.Closes = dawn.Add(4500 * time.Millisecond) })
	if c.pass(4499 * time.Millisecond); c.a.verdict(c.channels["ann"]) != "accepted" {
		t.Fatal("it ended early")
	}
	c.a.wait(time.Millisecond)
	if c.b.wait(time.Second); c.a.verdict(c.channels["ann"]) != protocol.CodeClosed || c.a.media != nil || len(c.b.sessions) != 1 {
		t.Fatalf("the owner says %q, and the standby has %d sessions", c.a.verdict(c.channels["ann"]), len(c.b.sessions))
	}
	if c.write(func(r *room.Room) { r.Promote("b", 2) }); slices.Contains(roles(c.b), Active) {
		t.Error("a takeover began the lesson again")
	}
}

func TestAJoinThatRacesAChangeOfHoursIsRefused(t *testing.T) {
	c := newClass(t, room.Rules{Opens: dawn.Add(time.Minute)}, "ann")
	if got := c.a.verdict(c.channels["ann"]); got != protocol.CodeNotOpen {
		t.Errorf("got %q", got)
	}
}

func TestStudentsReachEachOtherOnlyWithATutor(t *testing.T) {
	for name, goes := range map[string]func(*class){
		"leaves": func(c *class) { c.a.Receive(c.channels["tom"], protocol.Message{Type: protocol.TypeLeave}) },
		"leaves once his session has ended": func(c *class) {
			c.a.end(c.a.sessionOf("tom"), nil)
			c.a.Leave("tom", "tom/laptop")
		},
		"is removed":   func(c *class) { c.write(func(r *room.Room) { r.RemoveMember("tom") }) },
		"only watches": func(c *class) { c.change("tom", func(m *room.Member) { m.Role = room.Observer }) },
		"waits":        func(c *class) { c.change("tom", func(m *room.Member) { m.Waiting = true }) },
	} {
		c := newClass(t, room.Rules{NeedsTutor: true}, "ann", "bob", "mum")
		expect := func(when string, together bool) {
			if reaches(c.a, "ann", "bob") != together || !reaches(c.a, "ann", "mum") || c.roster("bob").Lesson.AwaitsTutor == together {
				t.Errorf("when the tutor %s, Bob has %+v", when, peerOf(c.a, "bob").access)
			}
		}
		expect("is still to come", false)
		c.enter("tom")
		expect("has come", true)
		goes(c)
		expect(name, false)
	}
}

func TestNeitherAShortOutageNorAFailoverIsAnAbsence(t *testing.T) {
	c := newClass(t, room.Rules{NeedsTutor: true}, "ann", "bob", "tom")
	c.a.end(c.a.sessionOf("tom"), nil)
	if c.pass(tutorGrace - time.Second); !reaches(c.a, "ann", "bob") {
		t.Fatal("a short outage parted the students")
	}
	c.write(func(r *room.Room) { r.Clients = r.Clients[:2]; r.Promote("b", 2) })
	if c.b.wait(tutorGrace - time.Second); !reaches(c.b, "ann", "bob") {
		t.Fatal("the failover parted them")
	}
	if c.b.wait(time.Second + upkeepEvery); reaches(c.b, "ann", "bob") {
		t.Error("they are still together")
	}
}

func TestAFailoverDoesNotBringBackASilentTutor(t *testing.T) {
	c := newClass(t, room.Rules{NeedsTutor: true}, "ann", "bob", "tom")
	peerOf(c.a, "tom").silence, peerOf(c.b, "tom").silence = time.Hour, time.Hour
	c.pass(tutorGrace + upkeepEvery)
	apart := !reaches(c.a, "ann", "bob")
	if c.write(func(r *room.Room) { r.Promote("b", 2) }); !apart || reaches(c.b, "ann", "bob") {
		t.Errorf("before the failover they were apart: %v", apart)
	}
}

func TestAStandbyForwardsOnlyALeaveThatTheOwnerHasMissed(t *testing.T) {
	for _, ownerHears := range []bool{false, true} {
		c, leave := newClass(t, room.Rules{NeedsTutor: true}, "ann", "tom"), protocol.Message{Type: protocol.TypeLeave}
		c.b.Receive(&Channel{session: c.b.sessionOf("tom")}, leave)
		if ownerHears {
			c.a.Receive(c.channels["tom"], leave)
			c.mirror()
		}
		if c.b.wait(time.Second); (len(emitted[ForwardLeave](c.b)) == 0) != ownerHears {
			t.Errorf("the owner has heard: %v, and the standby forwards %v", ownerHears, emitted[ForwardLeave](c.b))
		}
	}
}

func TestARemovedMemberIsToldWhyWhileTheirConnectionIsOpen(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann")
	peer, told := peerOf(c.a, "ann"), false
	c.a.config.Emit = func(a Action) {
		if end, ok := a.(HangUp); ok {
			told = end.Reason.Code == protocol.CodeRemoved && !peer.closed
		}
	}
	if c.write(func(r *room.Room) { r.RemoveMember("ann") }); !told || !peer.closed || !peer.final {
		t.Errorf("told in time: %v, closed: %v, and for good: %v", told, peer.closed, peer.final)
	}
}
