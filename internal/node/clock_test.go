package node

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

func TestOneWrongClockLosesNoRoomAndRefusesNoToken(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	s := newSite(t)
	var nodes []*local
	var leads [3]atomic.Int64
	for i, name := range []string{"first", "second", "third"} {
		s.clock = func() time.Time { return time.Now().Add(time.Duration(leads[i].Load())) }
		nodes = append(nodes, s.start(name))
	}
	for _, n := range nodes {
		eventually(t, "hear the others", func(ctx context.Context) error {
			relays, err := n.api.Relays(ctx)
			if err == nil && (len(relays) < 3 || !relays[0].Alive || !relays[1].Alive || !relays[2].Alive) {
				return errors.New("not yet")
			}
			return err
		})
	}

	for _, lead := range []time.Duration{month, -month} {
		leads[0].Store(int64(lead))
		id := "room" + lead.String()
		tokens := makeRoom(t, nodes[0].api, id, "ann")
		made := placeRoom(t, nodes[0].api, id, tokens["ann"])
		// Expiry goes by this stamp, and by the same clock at the node that sweeps.
		if off := time.Since(made.Created).Abs(); off > time.Hour {
			t.Errorf("the room was stamped %v off", off)
		}
		for _, signed := range []string{tokens["ann"], makeRoom(t, nodes[1].api, id, "ann")["ann"]} {
			for _, n := range nodes {
				dial(t, n.url, joinAs(signed)).expect("route")
			}
		}
	}
}

func TestANodeThatStartsWithAWrongClockSignsNothingUntilItIsOutvoted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first := s.start("first")
	s.start("second").stop()
	s.start("third").stop()
	makeRoom(t, first.api, "a", "ann")

	s.clock = func() time.Time { return time.Now().Add(-20 * time.Hour) }
	wrong := s.launch("third")
	eventually(t, "listen", func(context.Context) error { return expectStatus(s.http, wrong.url+"/healthz", http.StatusOK) })
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		token, err := wrong.api.Token(ctx, "a", "ann", 0)
		cancel()
		if err == nil {
			t.Fatalf("with one clock against one, it signed a token that expires in %v", time.Until(token.Expires))
		}
	}

	s.clock = time.Now
	s.start("second")
	dial(t, first.url, joinAs(makeRoom(t, wrong.api, "a", "ann")["ann"])).expect("route")
}

func TestANodeWithAWrongClockLearnsTheTimeFromPeersThatAreStartingToo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.store += ",second=" + freeAddress(t) + ",third=" + freeAddress(t)
	first := s.launch("first")
	s.launch("second")
	s.clock = func() time.Time { return time.Now().Add(-20 * time.Hour) }
	signed := makeRoom(t, s.launch("third").api, "a", "ann")["ann"]
	eventually(t, "be ready", func(context.Context) error { return expectStatus(s.http, first.url+"/readyz", http.StatusOK) })
	dial(t, first.url, joinAs(signed)).expect("route")
}

func TestTheLastOfThreeNodesStartsWithoutTheOthers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	dir := t.TempDir()
	first := s.start("first", "--data-dir", dir)
	s.start("second").stop()
	s.start("third").stop()
	first.stop()
	makeRoom(t, s.start("first", "--data-dir", dir).api, "a", "ann")
}

func TestALoneNodeWhoseClockJumpsExpiresNoRoomEarly(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var years atomic.Int64
	s.clock = func() time.Time { return time.Now().AddDate(int(years.Load()), 0, 0) }
	n := s.start("first", "--room-expiry", "1s")
	put := func(id string, change api.RoomChange) {
		eventually(t, "make a room", func(ctx context.Context) error { _, err := n.api.PutRoom(ctx, id, change); return err })
	}
	put("booked", api.RoomChange{Closes: new(time.Now().Add(time.Hour))})
	years.Store(1)
	for _, id := range []string{"unused", "unused-too"} { // so a whole sweep has run since the jump
		put(id, api.RoomChange{})
		eventually(t, "expire", func(ctx context.Context) error {
			if _, err := n.api.Room(ctx, id); api.CodeOf(err) != api.CodeNotFound {
				return errors.Join(errors.New("it is still there"), err)
			}
			return nil
		})
	}
	if _, err := answerTo(t, func(ctx context.Context) (api.Room, error) { return n.api.Room(ctx, "booked") }); err != nil {
		t.Error("the room whose lesson is still to come:", err)
	}
}

func TestANodeThatStartsAloneBeforeTheStoresLastTimeSignsNothing(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t), t.TempDir()
	first := s.start("first", "--data-dir", dir)
	makeRoom(t, first.api, "a", "ann")
	s.registerIn(compat.Newest, "third", time.Now()) // so that the second waits for the first's clock
	second := s.start("second")
	s.deleteRelay("third")
	second.stop()
	first.stop()

	var hoursBehind atomic.Int64
	hoursBehind.Store(20)
	s.clock = func() time.Time { return time.Now().Add(-time.Duration(hoursBehind.Load()) * time.Hour) }
	first = s.launch("first", "--data-dir", dir)
	eventually(t, "listen", func(context.Context) error { return expectStatus(s.http, first.url+"/healthz", http.StatusOK) })
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(20 * time.Millisecond) {
		if token, err := first.api.Token(t.Context(), "a", "ann", 0); err == nil {
			t.Fatalf("it signed a token that expires in %v", time.Until(token.Expires))
		}
	}
	hoursBehind.Store(0)
	makeRoom(t, first.api, "a", "ann")
}

func (s *site) deleteRelay(name string) {
	registry := s.openStore()
	defer registry.Close()
	eventually(s.t, "delete a relay", func(ctx context.Context) error { return registry.DeleteRelay(ctx, name) })
}
