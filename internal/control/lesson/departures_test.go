package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// succession is the lesson of a room on the relay "first", its first standby. Ann is its only client, and her session has ended.
type succession struct {
	*rig
	stored room.Room
	ann    *Channel
}

func newSuccession() *succession {
	s := &succession{rig: newRig("first", room.Room{}), stored: room.New("maths", dawn)}
	s.ann = &Channel{session: &Session{client: "ann/laptop", identity: s.stored.Identity, stage: ended}}
	s.write(func(r *room.Room) { r.Owner, r.Standby, r.Clients = "old", "first", []string{"ann/laptop"} })
	return s
}

func (s *succession) write(change func(*room.Room)) {
	change(&s.stored)
	s.stored.Revision++
	s.Apply(s.stored.Clone(), protocol.Route{})
}

func TestASwitchedThatComesBeforeItsRecordCounts(t *testing.T) {
	s := newSuccession()
	s.Receive(s.ann, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2})
	s.write(func(r *room.Room) { r.Promote("first", 2) })
	s.wait(mediaLifetime)
	if left := s.Presence().LeftBelow; left["ann/laptop"] != 2 {
		t.Errorf("clients have left %v", left)
	}
}

func TestADepartureThatThisRelayCannotStoreAsTheOwnerIsPassedOnOnceItIsInForce(t *testing.T) {
	takeOver := func(r *room.Room) { r.Promote("first", 2) }
	for name, test := range map[string]struct {
		then   func(*succession)
		passed bool
	}{
		"no takeover has come yet":  {func(*succession) {}, true},
		"the other standby took it": {func(s *succession) { s.write(func(r *room.Room) { r.Promote("second", 3) }) }, true},
		"the room has moved on":     {func(s *succession) { s.write(takeOver); s.Drop(9) }, true},
		"this relay owns it":        {func(s *succession) { s.write(takeOver) }, false},
		"the owner heard it too":    {func(s *succession) { s.write(func(r *room.Room) { r.Clients = nil }); s.Drop(9) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSuccession()
			passed := func(after time.Duration) []StoreDeparture {
				s.wait(after)
				return emitted[StoreDeparture](s.rig)
			}
			s.Receive(s.ann, protocol.Message{Type: protocol.TypeLeave})
			test.then(s)
			if early := passed(mediaLifetime - time.Millisecond); len(early) > 0 || test.passed && !s.HoldsDepartures() {
				t.Errorf("while a relay may hold her packets, it has passed on %v, or holds nothing", early)
			}
			if got := passed(time.Second); len(got) == 1 != test.passed || test.passed && !got[0].Matters(s.stored) {
				t.Errorf("it has passed on %v", got)
			}
		})
	}
}

func TestADepartureOnAnEarlierRoomOfTheSameIDDoesNotCount(t *testing.T) {
	s := newSuccession()
	departure := s.departure("ann/laptop", 2)
	s.write(func(r *room.Room) { r.Identity = "another"; r.Promote("first", 2) })
	s.Receive(s.ann, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2})
	if s.HoldsDepartures() || departure.Apply(&s.stored) {
		t.Errorf("it counts, and the former owners are %v", s.stored.Former)
	}
}
