package cluster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A write may read a room's new record before the lesson has been given it.
func TestAnOwnersPresenceSpeaksOnlyForItsOwnRoom(t *testing.T) {
	now, c := time.Unix(1e9, 0), &Cluster{name: "here"}
	former, remade := room.New("maths", now), room.New("maths", now.Add(time.Minute))
	former.Owner, remade.Owner = c.name, c.name
	reopened := former.Clone()
	reopened.Reopen(remade.Created)
	l := lesson.New(lesson.Config{Room: former.ID, Relay: c.name, TimeOfDay: func() time.Time { return now }, Emit: func(lesson.Action) {}, Random: rand.New(rand.NewPCG(1, 1))}, now)
	l.Apply(former, protocol.Route{})
	present := l.Presence()
	if own, other, again := c.observes(&former, present), c.observes(&remade, present), c.observes(&reopened, present); !own || other || again {
		t.Errorf("it speaks for its own record: %t, a new one: %t, a reopened one: %t", own, other, again)
	}
}
