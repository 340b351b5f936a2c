package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/protocol"
)

// The client keeps no standby session, and comes back only once no list of the room names it.
func TestALessonThatIsDrainedToAFullRelayIsNotRefused(t *testing.T) {
	s := newSite(t)
	nodes := map[string]*local{"first": s.start("first", "--capacity", "4"), "second": s.start("second", "--capacity", "4")}
	client, joins := nodes["first"].api, map[string]protocol.Join{}
	var moving api.Room
	for _, id := range []string{"maths", "physics"} { // each relay admits one pair, and has slack for another
		joins[id] = joinAs(makeRoom(t, client, id, "ann", "bob")["ann"])
		eventually(t, "join", func(ctx context.Context) error {
			r, err := client.Room(ctx, id)
			if err != nil {
				return err
			}
			at := nodes["first"]
			if r.Owner != "" {
				at = nodes[r.Owner]
			}
			k := dial(t, at.url, joins[id])
			if m := k.next(protocol.TypeWelcome); m.Error != nil || m.Relay != r.Owner {
				_ = k.conn.CloseNow()
				return fmt.Errorf("%v at %s", m.Error, at.url)
			}
			if r.Owner == "second" {
				moving = r
			}
			return nil
		})
	}
	awaitRoom(t, client, moving.ID, "a standby", func(r api.Room) bool { return r.Standby == "first" })
	if err := client.Drain(t.Context(), "second", true); err != nil {
		t.Fatal(err)
	}
	awaitRoom(t, client, moving.ID, "the move", func(r api.Room) bool { return r.Owner == "first" })
	time.Sleep(time.Second)
	if m := dial(t, nodes["first"].url, joins[moving.ID]).next(protocol.TypeWelcome); m.Error != nil {
		t.Errorf("in mid-lesson, the new owner answers %+v", *m.Error)
	}
}
