package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// An owner that has been cut off can reach its peers before the store tells it that the room is gone.
func TestAStandbyTakesNothingFromTheOwnerOfAFormerRoom(t *testing.T) {
	for name, recordGoes := range map[string]bool{"a new record": true, "a reopened one": false} {
		t.Run(name, func(t *testing.T) {
			s := newSchool(t, 0)
			s.attend(5 * time.Second)
			cutOff := s.owner
			s.owner, s.now = s.relay("none"), s.now.Add(9*time.Second)
			s.standby.SetTime(s.now)
			s.deliver()
			s.write((*room.Room).Close)
			if revision := s.stored.Revision; recordGoes {
				s.standby.Drop(revision)
				s.stored = room.New("maths", s.now)
				s.stored.Owner, s.stored.Standby, s.stored.Outbox.On, s.stored.Revision = "c", "b", true, revision
			} else {
				s.write(func(r *room.Room) { r.Reopen(s.now); r.Clients = nil })
			}
			s.write(func(r *room.Room) { _ = r.SetMember("ann", "", room.Student) })
			s.owner = newRig(s.stored.Owner, room.Room{})
			s.owner.mirroring.run++ // every rig draws the same
			s.owner.SetTime(s.now)
			s.owner.Apply(s.stored.Clone(), protocol.Route{})
			remade := room.MillisOf(s.now)
			s.attend(time.Second)

			guests := slices.Clone(s.standby.sessions)
			cutOff.SetTime(s.now)
			peerOf(cutOff, "ann").silence = 10 * time.Second
			if _, err := s.standby.Host(cutOff.mirrorFor("b", nil)); err == nil || len(guests) != 1 || !slices.Equal(guests, s.standby.sessions) {
				t.Errorf("its list got the error %v, and the standby's sessions went from %v to %v", err, guests, s.standby.sessions)
			}
			s.attend(5 * time.Second)
			s.write(func(r *room.Room) { r.Observe(s.owner.Presence(), s.now); r.Delete() })

			s.stored.AddLate(room.Entry{Hearing: s.standby.Heard()})
			var billed []room.Stay
			for _, e := range s.stored.Outbox.Events {
				if e.Type == room.LessonEnded && e.At > remade-1000 {
					billed = append(billed, e.Stays...)
				}
			}
			if len(billed) != 1 || billed[0].From < remade {
				t.Errorf("the room that was made at %v bills%s", remade.Time().Sub(dawn), showStays(billed))
			}
		})
	}
}
