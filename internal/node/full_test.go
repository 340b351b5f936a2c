package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// The client keeps no standby session, and comes back only once no list of the room names it.
func TestALessonThatIsDrainedToAFullRelayIsNotRefused(t *testing.T) {
	s := newSite(t)
	nodes := map[string]*local{}
	for _, name := range []string{"first", "second", "third"} {
		nodes[name] = s.start(name, "--capacity", "4") // each admits one pair, and has slack for another
	}
	client, joins := nodes["first"].api, map[string]protocol.Join{}
	var moving api.Room
	for _, id := range []string{"maths", "physics", "latin"} {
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
				return fmt.Errorf("%s answers %+v", at.url, m)
			}
			if r.Owner == "second" {
				moving = r
			}
			return nil
		})
	}
	awaitRoom(t, client, moving.ID, "a standby", func(r api.Room) bool { return r.Standby != "" })
	if err := client.Drain(t.Context(), "second", true); err != nil {
		t.Fatal(err)
	}
	moved := awaitRoom(t, client, moving.ID, "the move", func(r api.Room) bool { return r.Epoch > moving.Epoch })
	time.Sleep(time.Second) // four rounds of upkeep
	if m := dial(t, nodes[moved.Owner].url, joins[moving.ID]).next(protocol.TypeWelcome); m.Error != nil {
		t.Errorf("in mid-lesson, the new owner answers %+v", *m.Error)
	}
}
