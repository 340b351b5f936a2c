package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestWhatWasKnownOfARoomDoesNotCountForTheNextOfItsID(t *testing.T) {
	moved := func(revision int64) room.Room {
		r := room.New("maths", dawn)
		_ = r.SetMember("ann", "", room.Student)
		r.Revision, r.Owner, r.Clients = revision, "old", []string{"ann/laptop"}
		r.Promote("new", 2)
		return r
	}
	for name, test := range map[string]struct {
		next                  func(*rig, room.Room)
		departures, histories int
	}{
		"the same room": {func(l *rig, r room.Room) { r.Revision++; l.Apply(r, protocol.Route{}) }, 1, 1},
		"another room":  {func(l *rig, _ room.Room) { l.Apply(moved(2), protocol.Route{}) }, 0, 0},
		"another room, after the deletion": {func(l *rig, _ room.Room) {
			l.Drop(2)
			l.Apply(moved(3), protocol.Route{})
		}, 0, 0},
		"a room over its pending deletion": {func(l *rig, r room.Room) {
			r.Revision++
			r.Close()
			r.Reopen(dawn)
			_ = r.SetMember("ann", "", room.Student)
			l.Apply(r, protocol.Route{})
		}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l, first := newRig("new", room.Room{}), moved(1)
			l.Apply(first, protocol.Route{})
			l.departures["ann/laptop"], l.histories["ann"] = []departure{{below: 2, at: dawn.Add(-mediaLifetime)}}, &quality.History{}
			test.next(l, first)
			if departures := l.Presence().LeftBelow; len(departures) != test.departures || len(l.histories) != test.histories {
				t.Errorf("clients have left %v, and %d members have a history", departures, len(l.histories))
			}
		})
	}
}
