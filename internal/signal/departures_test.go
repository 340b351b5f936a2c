package signal

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
)

// words is a Directory that keeps what it is passed.
type words struct {
	Directory
	passed []room.Departure
}

func (w *words) Left(d room.Departure, _ time.Duration) { w.passed = append(w.passed, d) }

// succession is the lesson of a room on the relay "first", its first standby. Ann is its only client.
type succession struct {
	*lesson
	words
	stored room.Room
	ann    *session
}

func newSuccession() *succession {
	s := &succession{stored: room.New("maths", time.Now())}
	s.lesson = newLesson(&Hub{config: Config{Relay: "first"}, Directory: &s.words}, "maths")
	s.hub.lessons = map[string]*lesson{"maths": s.lesson}
	s.ann = &session{client: "ann/laptop", identity: s.stored.Identity, lesson: s.lesson, ended: true}
	s.write(func(r *room.Room) { r.Owner, r.Standby, r.Clients = "old", "first", []string{s.ann.client} })
	return s
}

func (s *succession) write(change func(*room.Room)) {
	change(&s.stored)
	s.stored.Revision++
	s.hub.Apply(s.stored.Clone(), protocol.Route{})
}

func TestASwitchedThatComesBeforeItsRecordCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSuccession()
		s.ann.handle(nil, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2})
		s.write(func(r *room.Room) { r.Promote("first", 2) })
		time.Sleep(MediaLifetime)
		if left := s.hub.Presence("maths").LeftBelow; left[s.ann.client] != 2 {
			t.Errorf("clients have left %v", left)
		}
	})
}

func TestAWordThatThisRelayCannotStoreAsTheOwnerIsPassedOnOnceItIsInForce(t *testing.T) {
	takeOver := func(r *room.Room) { r.Promote("first", 2) }
	for name, test := range map[string]struct {
		then   func(*succession)
		passed bool
	}{
		"no takeover has come yet":  {func(*succession) {}, true},
		"the other standby took it": {func(s *succession) { s.write(func(r *room.Room) { r.Promote("second", 3) }) }, true},
		"the room has moved on":     {func(s *succession) { s.write(takeOver); s.hub.Drop("maths", 9) }, true},
		"this relay owns it":        {func(s *succession) { s.write(takeOver) }, false},
		"the owner heard it too":    {func(s *succession) { s.write(func(r *room.Room) { r.Clients = nil }); s.hub.Drop("maths", 9) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSuccession()
				passed := func(after time.Duration) (list []room.Departure) {
					time.Sleep(after)
					s.hub.with("maths", func(*lesson) { list = slices.Clone(s.passed) })
					return list
				}
				s.ann.handle(nil, protocol.Message{Type: protocol.TypeLeave})
				test.then(s)
				if early := passed(MediaLifetime - time.Millisecond); len(early) > 0 || test.passed && !s.hub.HoldsDepartures() {
					t.Errorf("while a relay may hold her packets, it has passed on %v, or holds nothing", early)
				}
				if got := passed(time.Second); len(got) == 1 != test.passed || test.passed && !got[0].Matters(s.stored) {
					t.Errorf("it has passed on %v", got)
				}
			})
		})
	}
}

func TestAWordOnAnEarlierRoomOfTheSameIDDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSuccession()
		word := s.word(s.ann.client, 2)
		s.write(func(r *room.Room) { r.Identity = "another"; r.Promote("first", 2) })
		s.ann.handle(nil, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2})
		if s.hub.HoldsDepartures() || word.Apply(&s.stored) {
			t.Errorf("it counts, and the former owners are %v", s.stored.Former)
		}
	})
}
