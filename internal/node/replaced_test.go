package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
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

func TestAYoungerClientCountsThoughItsSocketEndsBeforeItsMediaIsUp(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	token := makeRoom(t, n.api, "maths", "ann")["ann"]
	laptop, phone := joinAs(token), joinAs(token)
	laptop.Age, phone.Standbys = time.Hour, true
	comeAndDrop(t, n, laptop)
	n.awaitEmpty(t)
	comeAndDrop(t, n, phone)
	n.awaitEmpty(t)
	expectReplaced(t, n, laptop, true)
}

func TestAClientStaysOutThoughNoRelayThatKnewItIsLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	same := []string{"--data-dir", t.TempDir(), "--peer-listen", freeAddress(t)}
	n := s.start("first", same...)
	tokens := makeRoom(t, n.api, "maths", "ann", "bob", "cy", "di")
	laptops := map[string]protocol.Join{}
	for member, token := range tokens {
		laptop := joinAs(token)
		enter(t, n.url, laptop).expectAlive()
		laptop.Seen = firstRoute(t, n, laptop)
		laptops[member] = laptop
	}

	n.stop()
	n = s.start("first", same...)
	for _, member := range []string{"ann", "cy"} {
		phone := joinAs(tokens[member])
		phone.Age = 30 * time.Minute
		comeAndLeave(t, n, phone)
	}
	n.awaitEmpty(t)
	expectReplaced(t, n, anHourOld(laptops["ann"]), true)
	expectReplaced(t, n, laptops["ann"], true) // a slow dial seems young

	comeAndDrop(t, n, laptops["bob"]) // it is the member's only device
	n.awaitEmpty(t)
	expectReplaced(t, n, anHourOld(laptops["bob"]), false)

	phone := joinAs(tokens["di"])
	enter(t, n.url, phone).expectAlive()
	eventually(t, "store a device that is still there", func(context.Context) error {
		if device := n.backUp(t).Rooms[0].Devices["di"]; device.Client != "di/"+phone.Client {
			return fmt.Errorf("it has %+v", device)
		}
		return nil
	})

	n.stop() // the relay that saw the later devices goes too
	n = s.start("first", same...)
	expectReplaced(t, n, anHourOld(laptops["cy"]), true)
	expectReplaced(t, n, anHourOld(laptops["di"]), true)
	expectReplaced(t, n, phone, false)
}

// A reloaded page has a new ID. If its clock is set forward, it says that it is older than the page before it.
func TestAClientIsNotReplacedByOneThatHadGoneBeforeItCame(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "left", "dropped", "hangs", "lives")
	comeAndLeave(t, n, joinAs(tokens["left"]))
	expectReplaced(t, n, anHourOld(joinAs(tokens["left"])), false)
	comeAndDrop(t, n, joinAs(tokens["dropped"]))
	expectReplaced(t, n, anHourOld(joinAs(tokens["dropped"])), false)
	enter(t, n.url, joinAs(tokens["hangs"])).expectAlive()
	expectReplaced(t, n, anHourOld(joinAs(tokens["hangs"])), false)

	// On a stalled machine the phone's answer is late, and then it must dial again.
	eventually(t, "a client that answers keeps an older one out", func(context.Context) error {
		phone := enter(t, n.url, joinAs(tokens["lives"]))
		go func() {
			for err := error(nil); err == nil; { // a read answers pings
				_, _, err = phone.conn.Read(t.Context())
			}
		}()
		if m := dialUntilAnswered(t, n, anHourOld(joinAs(tokens["lives"]))); m.Error == nil || m.Error.Code != protocol.CodeReplaced {
			return fmt.Errorf("the older got %+v", m)
		}
		return nil
	})
}

// Any route would raise its seen above the later device's, and let it in at its next dial.
func TestAClientThatHadOnlyARouteStaysOutAndGetsNoOther(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	nodes := []*local{s.start("first")}
	nodes = append(nodes, s.start("second"))
	token := makeRoom(t, nodes[0].api, "maths", "ann")["ann"]
	laptop := anHourOld(joinAs(token))
	laptop.Standbys = true
	laptop.Seen = firstRoute(t, nodes[0], laptop)
	nodes[0].awaitEmpty(t)
	if nodes[0].backUp(t).Rooms[0].Owner != "first" {
		slices.Reverse(nodes)
	}
	comeAndLeave(t, nodes[0], joinAs(token))
	nodes[0].awaitEmpty(t)
	for _, n := range nodes {
		eventually(t, "get a final answer", func(context.Context) error {
			m := dial(t, n.url, laptop).next(protocol.TypeRoute)
			if m.Error != nil && !m.Error.Final {
				return m.Error
			} else if m.Error == nil || m.Error.Code != protocol.CodeReplaced {
				t.Errorf("the earlier client got %+v", m)
			}
			return nil
		})
	}
}

// firstRoute dials, and gives up without an answer as soon as it has a route.
func firstRoute(t *testing.T, n *local, join protocol.Join) (seen protocol.Seen) {
	eventually(t, "get a route", func(context.Context) error {
		s := dial(t, n.url, join)
		defer s.conn.CloseNow() //nolint:errcheck // it may be closed already
		m := s.next(protocol.TypeRoute)
		if m.Error != nil {
			return m.Error
		}
		seen = protocol.Seen{Epoch: m.Route.Epoch, Revision: m.Route.Revision}
		return nil
	})
	return seen
}

func anHourOld(join protocol.Join) protocol.Join {
	join.Age = time.Hour
	return join
}

// dialUntilAnswered dials until the client is welcomed, or refused for good.
func dialUntilAnswered(t *testing.T, n *local, join protocol.Join) (m protocol.Message) {
	t.Helper()
	eventually(t, "get an answer", func(context.Context) error {
		if m = dial(t, n.url, join).next(protocol.TypeWelcome); m.Error != nil && !m.Error.Final {
			return m.Error
		}
		return nil
	})
	return m
}

func expectReplaced(t *testing.T, n *local, join protocol.Join, want bool) {
	t.Helper()
	if refusal := dialUntilAnswered(t, n, join).Error; (refusal != nil) != want || want && refusal.Code != protocol.CodeReplaced {
		t.Errorf("the client's refusal is %v", refusal)
	}
}

func comeAndDrop(t *testing.T, n *local, join protocol.Join) {
	s := enter(t, n.url, join)
	s.expectAlive()
	_ = s.conn.CloseNow()
}

func comeAndLeave(t *testing.T, n *local, join protocol.Join) {
	s := enter(t, n.url, join)
	s.expectAlive()
	s.send(protocol.Message{Type: protocol.TypeLeave})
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
