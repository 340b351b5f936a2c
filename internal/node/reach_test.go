package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// firewall stands before a media port, as a firewall that is open to the other nodes alone. It knows
// their checks by the user name of the first, so it must have passed one before a client comes.
type firewall struct {
	net.PacketConn
	passed    chan struct{} // closed at that one
	openToAll atomic.Bool
}

func newFirewall(t *testing.T, media string) *firewall {
	g := &firewall{PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), passed: make(chan struct{})}
	t.Cleanup(func() { _ = g.Close() })
	go func() {
		nodes, flows := "", map[string]net.Conn{}
		for datagram := make([]byte, 1500); ; {
			n, from, err := g.ReadFrom(datagram)
			if err != nil {
				return
			}
			user := checkedUser(datagram[:n])
			if nodes == "" && user != "" {
				nodes = user
				close(g.passed)
			}
			if (user == "" || user != nodes) && !g.openToAll.Load() {
				continue
			}
			if flows[from.String()] == nil {
				flow := must(net.Dial("udp", media))
				defer flow.Close()
				flows[from.String()] = flow
				go g.passBack(flow, from)
			}
			_, _ = flows[from.String()].Write(datagram[:n])
		}
	}()
	return g
}

func (g *firewall) passBack(flow net.Conn, to net.Addr) {
	for reply := make([]byte, 1500); ; {
		n, err := flow.Read(reply)
		if err != nil {
			return
		}
		_, _ = g.WriteTo(reply[:n], to)
	}
}

// checkedUser is empty unless the datagram is a check.
func checkedUser(datagram []byte) string {
	check := &stun.Message{Raw: datagram}
	var name stun.Username
	if check.Decode() != nil || name.GetFrom(check) != nil {
		return ""
	}
	user, _, _ := strings.Cut(name.String(), ":")
	return user
}

// startLessons has a member join each of eight new rooms at once, and stay.
func startLessons(t *testing.T, name string, first, second *local) []string {
	ids, failures, longest := tryLessons(t, name, patience, first, second)
	if len(failures) > 0 {
		t.Fatalf("%d of %d joins failed: %v", len(failures), len(ids), failures[0])
	} else if longest > 10*time.Second {
		timed.Missed(t, "a join took %v", longest)
	}
	return ids
}

func tryLessons(t *testing.T, name string, within time.Duration, first, second *local) (ids []string, failures []error, longest time.Duration) {
	failures = make([]error, 8)
	took := make([]time.Duration, len(failures))
	var joins sync.WaitGroup
	for i := range failures {
		ids = append(ids, fmt.Sprint(name, i))
		token := makeRoom(t, second.api, ids[i], "ann")["ann"]
		joins.Go(func() {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			c, err := client.Join(ctx, client.Config{URLs: []string{first.url, second.url}, Token: token, Audio: true})
			if failures[i] = err; err == nil {
				took[i] = time.Since(began)
				t.Cleanup(c.Close)
			}
		})
	}
	joins.Wait()
	return ids, slices.DeleteFunc(failures, func(err error) bool { return err == nil }), slices.Max(took)
}

func isUnfit(t *testing.T, asked *local, name, blames string) bool {
	return slices.ContainsFunc(must(asked.api.Relays(t.Context())), func(r api.Relay) bool { return r.Name == name && strings.Contains(r.Unfit, blames) })
}

// expectNoLessonsAt starts lessons until the relay has found its fault. All must start, and the next ones elsewhere.
func expectNoLessonsAt(t *testing.T, faulty, sound *local) {
	rounds := 0
	eventually(t, "the relay says that it is unfit", func(context.Context) error {
		rounds++
		startLessons(t, fmt.Sprint("early", rounds, "-"), faulty, sound)
		if time.Sleep(300 * time.Millisecond); !isUnfit(t, sound, "faulty", "clients reach") {
			return errors.New("it does not")
		}
		return expectStatus(http.DefaultClient, faulty.url+"/readyz", http.StatusServiceUnavailable)
	})
	for _, id := range startLessons(t, "late", faulty, sound) {
		if r := must(sound.api.Room(t.Context(), id)); r.Owner == "faulty" {
			t.Errorf("a lesson was placed as %+v", r)
		} else if r.Epoch > 1 {
			timed.Missed(t, "a lesson has moved between sound relays: %+v", r)
		}
	}
	// Those may have moved since. So the first choice is watched too.
	for i, asked := range slices.Repeat([]*local{faulty, sound}, 8) {
		if owner := firstOwner(t, asked, makeRoom(t, sound.api, fmt.Sprint("watched", i), "ann")["ann"]); owner == "faulty" {
			t.Errorf("%s placed a lesson there", asked.url)
		}
	}
}

// firstOwner dials until a node has placed the token's room.
func firstOwner(t *testing.T, asked *local, token string) (owner string) {
	eventually(t, "place the room", func(context.Context) error {
		s := dial(t, asked.url, joinAs(token))
		defer func() { _ = s.conn.CloseNow() }()
		m := s.next(protocol.TypeWelcome, protocol.TypeRoute)
		if m.Route == nil {
			return fmt.Errorf("got a %s message: %w", m.Type, m.Error)
		}
		owner = m.Route.Owner.ID
		return nil
	})
	return owner
}

func TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	for name, before := range map[string]func(*testing.T) []string{
		"a port closed to clients": func(*testing.T) []string { return nil },
		"a wrong public address":   swallowedMedia, // and the firewall is its private one
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, media := newSite(t), netip.MustParseAddrPort(freeAddress(t))
			g := newFirewall(t, media.String())
			sound := s.start("first")
			s.start("second")
			faulty := s.start("faulty", append(before(t), "--turn=off", "--media-advertise", g.LocalAddr().String(), "--media-port", fmt.Sprint(media.Port()))...)
			select {
			case <-g.passed:
			case <-time.After(patience):
				t.Fatal("no node has tried the port")
			}
			expectNoLessonsAt(t, faulty, sound)
			g.openToAll.Store(true)
			eventually(t, "it comes back", func(context.Context) error { return expectStatus(s.http, faulty.url+"/readyz", http.StatusOK) })
		})
	}
}

func TestADrainWaitsUntilTheClientsReachTheOtherRelay(t *testing.T) {
	t.Parallel()
	s, media := newSite(t), netip.MustParseAddrPort(freeAddress(t))
	g, owner := newFirewall(t, media.String()), s.start("first")
	joinWithMedia(t, []string{owner.url}, makeRoom(t, owner.api, "maths", "ann")["ann"])
	s.start("closed", "--turn=off", "--media-advertise", g.LocalAddr().String(), "--media-port", fmt.Sprint(media.Port()))
	before := awaitRoom(t, owner.api, "maths", "get a standby", func(r api.Room) bool { return r.Standby == "closed" })
	eventually(t, "drain", func(ctx context.Context) error { return owner.api.Drain(ctx, "first", true) })
	time.Sleep(5 * time.Second) // a drain waits 3 s for clients of whom nothing is known
	awaitRoom(t, owner.api, "maths", "stay", func(r api.Room) bool { return r.Epoch == before.Epoch })
	g.openToAll.Store(true)
	awaitRoom(t, owner.api, "maths", "move", func(r api.Room) bool { return r.Owner == "closed" })
}

func TestTheUnfitOneOfTwoRelaysTakesNoLessons(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	s := newSite(t)
	sound := s.start("first")
	expectNoLessonsAt(t, s.start("faulty", swallowedMedia(t)...), sound)
}

func TestClientsThatReachNoRelayMoveNoRoomAndCloseNoRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first, second := s.start("first", swallowedMedia(t)...), s.start("second", swallowedMedia(t)...)
	ids, failures, _ := tryLessons(t, "room", 8*time.Second, first, second)
	if len(failures) < len(ids) {
		t.Fatal("a client has had media")
	}
	for _, id := range ids {
		if r := must(first.api.Room(t.Context(), id)); r.Epoch != 1 || r.Standby == "" {
			t.Errorf("a lesson ended up as %+v", r)
		}
	}
	for _, r := range must(first.api.Relays(t.Context())) {
		if r.Unfit != "" {
			t.Errorf("%s: %s", r.Name, r.Unfit)
		}
	}
}

func TestTheOneOfTwoRelaysWithAnotherTokenKeyTakesNoLessons(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	s := newSite(t)
	sound := s.start("first")
	faulty := s.launch("faulty", "--keys", s.copyKeys(3))
	eventually(t, "it says so", func(context.Context) error {
		if !isUnfit(t, sound, "faulty", "token.key") {
			return errors.New("it does not")
		}
		return expectStatus(s.http, faulty.url+"/readyz", http.StatusServiceUnavailable)
	})
	startLessons(t, "room", faulty, sound)
}
