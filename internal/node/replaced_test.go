package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/protocol"
)

func TestAClientThatWasReplacedWhileItWasAwayStaysOut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	same := []string{"--data-dir", t.TempDir(), "--peer-listen", freeAddress(t)}
	n := s.start("first", same...)
	tokens := makeRoom(t, n.api, "maths", "ann", "bob", "cy")
	laptops := map[string]protocol.Join{}
	for member, token := range tokens {
		join := joinAs(token)
		join.Age = time.Hour
		laptop := enter(t, n.url, join)
		laptop.expectAlive()
		_ = laptop.conn.CloseNow()
		laptops[member] = join
	}
	n.awaitEmpty(t)

	_ = enter(t, n.url, joinAs(tokens["bob"])).conn.CloseNow() // a dial that was given up
	for _, member := range []string{"ann", "cy"} {
		phone := enter(t, n.url, joinAs(tokens[member]))
		phone.expectAlive()
		phone.send(protocol.Message{Type: protocol.TypeLeave})
	}
	dial(t, n.url, laptops["cy"]).expectEnd(protocol.CodeReplaced)
	n.awaitEmpty(t)

	n.stop()
	s.clock = func() time.Time { return time.Now().Add(-20 * time.Second) }
	n = s.start("first", same...)
	dial(t, n.url, laptops["ann"]).expectEnd(protocol.CodeReplaced)
	enter(t, n.url, laptops["bob"]).expectAlive()
	enter(t, n.url, joinAs(tokens["ann"])).expectAlive()
}

func TestAnOlderClientThatHadNeverGotInStaysOut(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	token := makeRoom(t, n.api, "maths", "ann")["ann"]
	phone := enter(t, n.url, joinAs(token))
	phone.expectAlive()
	phone.send(protocol.Message{Type: protocol.TypeLeave})
	n.awaitEmpty(t)

	laptop := joinAs(token)
	laptop.Age = time.Hour
	answer := dial(t, n.url, laptop).next(protocol.TypeWelcome)
	knownbug.Expect(t, "replaced-device-returns", func(t testing.TB) {
		if answer.Error == nil || answer.Error.Code != protocol.CodeReplaced {
			t.Errorf("the older client got %+v", answer)
		}
	})
}

// awaitEmpty waits until the stored record of the only room lists no client.
func (n *local) awaitEmpty(t *testing.T) {
	eventually(t, "empty the room", func(context.Context) error {
		if clients := n.backUp(t).Rooms[0].Clients; len(clients) > 0 {
			return fmt.Errorf("it has %v", clients)
		}
		return nil
	})
}
