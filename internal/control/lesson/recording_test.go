package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestTheRecorderGetsOnlyThoseWhoConfirmThatTheyWereTold(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", "bob", room.RecorderID)
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &protocol.State{Told: true}})
	c.pass(announceEvery)
	for _, relay := range []*rig{c.a, c.b} {
		if !reaches(relay, "ann", room.RecorderID) || reaches(relay, "bob", room.RecorderID) || !reaches(relay, "bob", "ann") {
			t.Errorf("%s hides %v from the recorder", relay.config.Relay, peerOf(relay, room.RecorderID).access.Hidden)
		}
	}
	if c.enter("ann"); reaches(c.a, "ann", room.RecorderID) || c.a.Recording().Untold != 2 {
		t.Error("a new client counts as told")
	}
}

func TestTheRecorderGetsAMemberWhoConnectsAgain(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", room.RecorderID)
	first := c.channels["ann"]
	c.a.Receive(first, protocol.Message{Type: protocol.TypeState, State: &protocol.State{Told: true}})
	old, again := c.a.sessionOf("ann"), &Channel{Join: first.Join, Claims: first.Claims, Arrived: c.a.now}
	again.Join.Features.SaysAll = true
	c.a.Join(again)
	c.a.Admitted(again, Admission{Record: c.stored.Clone(), Route: c.route()})
	if c.a.sessionOf("ann") == old || !reaches(c.a, "ann", room.RecorderID) {
		t.Errorf("her session is %+v, and the recorder lacks %v", c.a.sessionOf("ann"), peerOf(c.a, room.RecorderID).access.Hidden)
	}
}

func TestALessonLacksARecorderThatHasFallenSilent(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann")
	before := c.a.Recording()
	c.enter(room.RecorderID)
	c.pass(2 * time.Second)
	during := c.a.Recording()
	peerOf(c.a, room.RecorderID).silence = recorderGoneAfter
	if after := c.a.Recording(); !before.LacksRecorder || during.LacksRecorder || !after.LacksRecorder {
		t.Error(before, during, after)
	}
}

func TestTheRecorderLearnsThatAMemberWasToldBeforeItGetsTheirMedia(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", room.RecorderID)
	confirm := func(told bool) {
		c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &protocol.State{Told: told}})
	}
	confirm(true)
	if ann := c.roster(room.RecorderID).People[0]; !reaches(c.a, "ann", room.RecorderID) || !ann.State.Told {
		t.Errorf("the recorder is shown %+v", ann)
	}
	rosters := func() int { return len(c.a.sent(c.channels[room.RecorderID], protocol.TypeRoster)) }
	before := rosters()
	for i := range 6 {
		confirm(i%2 == 1)
	}
	if more := rosters() - before; more != 0 {
		t.Errorf("a client's flood brought the recorder %d more rosters at once", more)
	}
}

func TestARecordersSessionEndsWithItsLesson(t *testing.T) {
	for _, started := range []room.Millis{5, 0, 9} {
		c := newClass(t, room.Rules{Record: true}, "ann", room.RecorderID)
		c.write(func(r *room.Room) { r.Attendance.Started = started })
		if stays := c.a.sessionOf(room.RecorderID) != nil; stays != (started == 5) || c.a.sessionOf("ann") == nil {
			t.Errorf("in the lesson %d, the recorder stays: %t", started, stays)
		}
	}
}

// Ann falls silent while Mum watches and the store is away. Whether her return begins a lesson is stored only later.
func TestARecorderLeavesALessonThatLapsesWithoutTheStore(t *testing.T) {
	const step = 10 * time.Millisecond
	for away, lapses := range map[time.Duration]bool{room.LeaveAfter - 10*step: false, room.LeaveAfter + 10*step: true} {
		c := newClass(t, room.Rules{Record: true}, "ann", "mum")
		c.write(func(r *room.Room) { r.Observe(c.a.Presence(), c.a.now) })
		lesson := c.stored.Attendance.Started
		c.a.Admitted(c.dialAsRecorder("laptop", int64(lesson)), Admission{Record: c.stored.Clone(), Route: c.route()})
		c.pass(4300 * time.Millisecond)
		again := c.dialAsRecorder("another", int64(lesson))
		for ann := peerOf(c.a, "ann"); ann.silence < away; ann.silence += step {
			c.a.wait(step)
		}
		c.enter("ann")
		if stays := c.a.sessionOf(room.RecorderID) != nil; stays == lapses {
			t.Errorf("when she is back after %v, the recorder is there: %t", away, stays)
		}
		c.pass(5 * time.Second)
		if lapses {
			c.a.Admitted(again, Admission{Record: c.stored.Clone(), Route: c.route()})
		}
		recorded := c.a.sessionOf(room.RecorderID) != nil
		if c.write(func(r *room.Room) { r.Observe(c.a.Presence(), c.a.now) }); recorded == lapses || (c.stored.Attendance.Started != lesson) != lapses {
			t.Errorf("after %v, the lesson %d goes on as %d, and is recorded: %t", away, lesson, c.stored.Attendance.Started, recorded)
		}
	}
}

// dialAsRecorder is a recorder whose claim named a lesson. The store has listed its client.
func (c *class) dialAsRecorder(client string, lesson int64) *Channel {
	member, _ := c.stored.Member(room.RecorderID)
	ch := c.channel(client, time.Minute)
	ch.Claims.Member, ch.Claims.Incarnation, ch.Claims.Lesson = member.ID, member.Incarnation, lesson
	c.a.Join(ch)
	c.write(func(r *room.Room) { r.AddClients([]string{ch.Client()}) })
	return ch
}

func TestARecorderEntersOnlyTheLessonOfItsToken(t *testing.T) {
	for _, running := range []room.Millis{5, 0, 9, 3} {
		c := newClass(t, room.Rules{Record: true}, "ann")
		c.write(func(r *room.Room) { r.Attendance.Started = 5 })
		ch := c.dialAsRecorder("laptop", 5)
		admission := Admission{Record: c.stored.Clone(), Route: c.route()}
		c.write(func(r *room.Room) { r.Attendance.Started = running }) // before the store's answer comes
		c.a.Admitted(ch, admission)
		refusal := Admissible(c.stored, ch.Claims, ch.Client(), protocol.Seen{})
		if entered := c.a.sessionOf(room.RecorderID) != nil; entered != (running == 5) || entered != (refusal == nil) {
			t.Errorf("in the lesson %d, it has entered: %t, and the store says %v", running, entered, refusal)
		}
	}
}

func TestAnHeirKeepsARecorderOnlyForTheLessonOfItsToken(t *testing.T) {
	for _, running := range []room.Millis{5, 9} {
		c := newClass(t, room.Rules{Record: true}, "ann")
		c.write(func(r *room.Room) { r.Attendance.Started = 5 })
		c.a.Admitted(c.dialAsRecorder("laptop", 5), Admission{Record: c.stored.Clone(), Route: c.route()})
		c.a.Connected(c.a.sessionOf(room.RecorderID))
		if c.mirror(); c.b.sessionOf(room.RecorderID) == nil {
			t.Fatal("the standby has no recorder")
		}
		c.write(func(r *room.Room) {
			r.Owner, r.Standby, r.Epoch, r.Attendance.Started = r.Standby, r.Owner, r.Epoch+1, running
		})
		if stays := c.b.sessionOf(room.RecorderID) != nil; stays != (running == 5) || c.b.sessionOf("ann") == nil {
			t.Errorf("in the lesson %d, the recorder stays: %t", running, stays)
		}
	}
}

func TestTheRecordersRosterSaysWhoIsNotBeingHeard(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, "ann", "bob")
	c.pass(4 * time.Second)
	expect := func(silence, wait time.Duration, wantMS int64) {
		t.Helper()
		peerOf(c.a, "ann").silence = silence
		c.pass(wait)
		if got := c.roster(room.RecorderID).People[0].UnheardMS; got != wantMS || c.roster("bob").People[0].UnheardMS != 0 {
			t.Errorf("after %v of silence it shows %d ms, want %d", silence, got, wantMS)
		}
	}
	peerOf(c.a, "ann").silence = time.Second
	c.enter(room.RecorderID)
	expect(time.Second, 0, 1000) // from before it came
	expect(0, reviewUnheardEvery, 0)
	c.pass(3 * time.Second)
	expect(2500*time.Millisecond, time.Second, 0)
	expect(3*time.Second, reviewUnheardEvery, 3000)
	expect(0, reviewUnheardEvery, 0)
}
