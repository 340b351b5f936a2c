package signal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestStandbysChannelsLeaveHalfOfTheConnectionsToTheRelaysOwnRooms(t *testing.T) {
	h := &Hub{config: Config{MaxConnections: 60}, runners: map[string]*runner{}}
	for _, r := range []room.Room{{ID: "own", Owner: "here", Revision: 1}, {ID: "other", Owner: "there", Standby: "here", Revision: 1}} {
		l := lesson.New(lesson.Config{
			Room: r.ID, Relay: "here", Emit: func(lesson.Action) {}, Random: rand.New(rand.NewPCG(1, 1)),
			TimeOfDay: time.Now,
		}, time.Now())
		l.Apply(r, protocol.Route{})
		h.runners[r.ID] = &runner{lesson: l, deadline: l.Deadline()}
	}
	for _, c := range []struct {
		room string
		nth  int64
		want bool
	}{{"other", 30, false}, {"other", 31, true}, {"own", 60, false}} {
		h.connections.Store(c.nth)
		if h.crowdsOut(&lesson.Channel{Claims: token.Claims{Room: c.room}, Join: protocol.Join{Connection: "resumed"}}) != c.want {
			t.Errorf("wrong at %+v", c)
		}
	}
}
