package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

func TestAClientThatWasReplacedWhileItWasAwayStaysOut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	same := []string{"--data-dir", t.TempDir(), "--peer-listen", freeAddress(t)}
	n := s.start("first", same...)
	tokens := makeRoom(t, n.api, "maths", "ann", "bob", "cy")
	awaitEmpty := func() {
		eventually(t, "empty the room", func(context.Context) error {
			if clients := n.backUp(t).Rooms[0].Clients; len(clients) > 0 {
				return fmt.Errorf("it has %v", clients)
			}
			return nil
		})
	}
	laptops := map[string]protocol.Join{}
	for member, token := range tokens {
		join := joinAs(token)
		join.Age = time.Hour
		laptop := enter(t, n.url, join)
		laptop.expectAlive()
		_ = laptop.conn.CloseNow()
		laptops[member] = join
	}
	awaitEmpty()

	_ = enter(t, n.url, joinAs(tokens["bob"])).conn.CloseNow() // a dial that was given up
	for _, member := range []string{"ann", "cy"} {
		phone := enter(t, n.url, joinAs(tokens[member]))
		phone.expectAlive()
		phone.send(protocol.Message{Type: protocol.TypeLeave})
	}
	dial(t, n.url, laptops["cy"]).expectEnd(protocol.CodeReplaced)
	awaitEmpty()

	n.stop()
	s.clock = func() time.Time { return time.Now().Add(-20 * time.Second) }
	n = s.start("first", same...)
	dial(t, n.url, laptops["ann"]).expectEnd(protocol.CodeReplaced)
	enter(t, n.url, laptops["bob"]).expectAlive()
	enter(t, n.url, joinAs(tokens["ann"])).expectAlive()
}
