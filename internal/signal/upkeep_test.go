package signal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
)

func TestWhatWasKnownOfARoomDoesNotCountForTheNextOfItsID(t *testing.T) {
	moved := func(revision int64) room.Room {
		r := room.New("maths", time.Now())
		_ = r.SetMember("ann", "", room.Student)
		r.Revision, r.Owner, r.Clients = revision, "old", []string{"ann/laptop"}
		r.Promote("new", 2)
		return r
	}
	for name, test := range map[string]struct {
		next             func(*lesson, room.Room)
		words, histories int
	}{
		"the same room": {func(l *lesson, r room.Room) { r.Revision++; l.apply(r, protocol.Route{}) }, 1, 1},
		"another room":  {func(l *lesson, _ room.Room) { l.apply(moved(2), protocol.Route{}) }, 0, 0},
		"another room, after the deletion": {func(l *lesson, _ room.Room) {
			l.drop(2)
			l.apply(moved(3), protocol.Route{})
		}, 0, 0},
		"a room over its pending deletion": {func(l *lesson, r room.Room) {
			r.Revision++
			r.Close()
			r.Reopen(time.Now())
			_ = r.SetMember("ann", "", room.Student)
			l.apply(r, protocol.Route{})
		}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, first := newLesson(&Hub{config: Config{Relay: "new"}}, "maths"), moved(1)
				l.mu.Lock()
				defer l.mu.Unlock()
				l.apply(first, protocol.Route{})
				l.departures["ann/laptop"], l.histories["ann"] = []departure{{below: 2, at: time.Now().Add(-MediaLifetime)}}, &history{}
				test.next(l, first)
				if words := l.presence().LeftBelow; len(words) != test.words || len(l.histories) != test.histories {
					t.Errorf("clients have left %v, and %d members have a history", words, len(l.histories))
				}
			})
		})
	}
}
