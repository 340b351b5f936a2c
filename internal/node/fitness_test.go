package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// swallowedMedia returns the flags of a node whose advertised port takes datagrams and answers none, as a firewall does.
func swallowedMedia(t *testing.T) []string {
	hole := must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = hole.Close() })
	return []string{"--turn=off", "--media-advertise", hole.LocalAddr().String()}
}

// copyKeys returns the site's key directory after some rotations of the token key.
func (s *site) copyKeys(rotations int) string {
	dir := filepath.Join(s.t.TempDir(), "keys")
	err := os.CopyFS(dir, os.DirFS(s.keys.Dir))
	for ; err == nil && rotations > 0; rotations-- {
		err = pki.RotateTokenKey(dir)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return dir
}

func joinWithMedia(t *testing.T, urls []string, token string) *client.Client {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := client.Join(ctx, client.Config{URLs: urls, Token: token, Audio: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestARelayThatCannotCarryLessonsSaysSoAndTakesNone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	taken := netip.MustParseAddrPort(freeAddress(t))
	sound := []*local{s.start("first", "--media-port", fmt.Sprint(taken.Port())), s.start("second"), s.start("third")}
	for _, n := range []struct {
		name, blames string
		args         []string
	}{
		{"blocked", "firewall", swallowedMedia(t)},
		{"copied", "--media-advertise", []string{"--media-advertise", taken.String()}},
		{"rekeyed", "token.key", []string{"--keys", s.copyKeys(3)}},
	} {
		faulty := s.launch(n.name, n.args...)
		eventually(t, n.name+" says so", func(ctx context.Context) error {
			relays, err := sound[0].api.Relays(ctx)
			if !slices.ContainsFunc(relays, func(r api.Relay) bool { return r.Name == n.name && strings.Contains(r.Unfit, n.blames) }) {
				return fmt.Errorf("the relays are %+v: %w", relays, err)
			}
			return expectStatus(s.http, faulty.url+"/readyz", http.StatusServiceUnavailable)
		})
		for i, first := range []*local{faulty, sound[0], faulty, sound[1]} {
			id := fmt.Sprint(n.name, i)
			joinWithMedia(t, []string{faulty.url, sound[2].url}, makeRoom(t, first.api, id, "ann")["ann"])
			r := awaitRoom(t, sound[0].api, id, "a sound standby", func(r api.Room) bool { return r.Standby != n.name })
			if r.Owner == n.name || r.Epoch > 1 {
				t.Errorf("a lesson was placed as %+v", r)
			}
		}
		for _, other := range sound {
			if err := expectStatus(s.http, other.url+"/readyz", http.StatusOK); err != nil {
				t.Errorf("beside %s: %v", n.name, err)
			}
		}
		faulty.stop()
	}
}

func TestAFaultThatAllNodesShareMakesNoneUnfit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var nodes []*local
	for _, name := range []string{"first", "second", "third", "fourth"} {
		nodes = append(nodes, s.start(name, swallowedMedia(t)...))
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
		for _, r := range must(nodes[0].api.Relays(t.Context())) {
			if r.Unfit != "" {
				t.Fatalf("%s: %s", r.Name, r.Unfit)
			}
		}
	}
}

func TestTheKeysInUseWinThroughARestartUntilAllNodesHaveOthers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	same, newKeys := []string{"--url", "http://" + freeAddress(t), "--data-dir", t.TempDir()}, s.copyKeys(3)
	first := s.start("first", same...)
	expectUnfit := func(want map[string]bool) {
		t.Helper()
		eventually(t, fmt.Sprint("unfit: ", want), func(ctx context.Context) error {
			relays, err := first.api.Relays(ctx)
			if len(relays) != len(want) || slices.ContainsFunc(relays, func(r api.Relay) bool { return !r.Alive || (r.Unfit != "") != want[r.Name] }) {
				return fmt.Errorf("the relays are %+v: %w", relays, err)
			}
			return nil
		})
	}
	s.launch("second", "--keys", newKeys)
	expectUnfit(map[string]bool{"first": false, "second": true})
	first.stop()
	first = s.start("first", same...)
	expectUnfit(map[string]bool{"first": false, "second": true})
	first.stop()
	first = s.start("first", append(same, "--keys", newKeys)...)
	expectUnfit(map[string]bool{"first": false, "second": false})
}

func TestOfNodesThatAllHaveDifferentKeysTheFirstStaysReady(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first := s.start("first")
	for i, name := range []string{"second", "third", "fourth"} {
		s.launch(name, "--keys", s.copyKeys(3+3*i))
		eventually(t, name+" is unfit", func(context.Context) error {
			if !isUnfit(t, first, name, "token.key") {
				return errors.New("it does not say so")
			}
			return nil
		})
		if isUnfit(t, first, "first", "token.key") {
			t.Fatalf("the first has yielded to %s", name)
		}
	}
}

func TestOneRelayThatNodesCanReachMakesNoOtherUnfit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first := s.start("first", swallowedMedia(t)...)
	s.start("second", swallowedMedia(t)...)
	s.start("third")
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
		for _, r := range must(first.api.Relays(t.Context())) {
			if r.Unfit != "" {
				t.Fatalf("%s: %s", r.Name, r.Unfit)
			}
		}
	}
}

// A third node is a rotation behind the second, and two behind the first.
func TestNoTokenIsTradedForOneThatAnotherRelayRefuses(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	keys := []string{s.copyKeys(0)}
	for range 2 {
		if err := pki.RotateTokenKey(s.keys.Dir); err != nil {
			t.Fatal(err)
		}
		keys = append(keys, s.copyKeys(0))
	}
	ahead, between, behind := s.start("first", "--keys", keys[2]), s.start("second", "--keys", keys[1]), s.start("third", "--keys", keys[0])
	time.Sleep(2 * time.Second) // each has then compared keys with the last to start
	for i, n := range []*local{ahead, behind} {
		var session *socket
		rooms := 0
		eventually(t, "a lesson on this relay", func(context.Context) error {
			rooms++
			session = dial(t, n.url, joinAs(makeRoom(t, between.api, fmt.Sprint("room", i, "-", rooms), "ann")["ann"]))
			m := session.next(protocol.TypeRoute)
			if m.Route == nil || m.Route.Owner.ID != []string{"first", "third"}[i] {
				return fmt.Errorf("got %+v", m)
			}
			return nil
		})
		session.expect(protocol.TypeWelcome)
		session.send(protocol.Message{Type: protocol.TypePing, ID: 1})
		if m := session.next(protocol.TypePong, protocol.TypeToken); m.Type != protocol.TypePong {
			t.Errorf("relay %d has sent a %s message", i, m.Type)
		}
	}
	dial(t, behind.url, joinAs(makeRoom(t, ahead.api, "new", "ann")["ann"])).expectEnd(protocol.CodeUnavailable)
}

func TestANodeAdvertisesTheNewAddressOfItsName(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var host atomic.Value
	host.Store("127.0.0.2")
	s.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr(host.Load().(string))}, nil
	}
	n := s.start("first", "--media-listen", "0.0.0.0")
	token := makeRoom(t, n.api, "maths", "ann")["ann"]
	for _, address := range []string{"127.0.0.2", "127.0.0.3"} {
		host.Store(address)
		eventually(t, "offer "+address, func(context.Context) error {
			time.Sleep(300 * time.Millisecond) // within a member's limit on joins
			if offer := enter(t, n.url, joinAs(token)).expect(protocol.TypeOffer); !strings.Contains(offer.SDP, " "+address+" ") {
				return fmt.Errorf("the offer is %s", offer.SDP)
			}
			return nil
		})
	}
}

func TestALessonOutlastsRotationsOfTheTokenKey(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	names, dirs, nodes := []string{"first", "second", "third"}, []string{t.TempDir(), t.TempDir(), t.TempDir()}, make([]*local, 3)
	var urls, members []string
	for _, name := range names {
		urls, members = append(urls, "http://"+freeAddress(t)), append(members, name+"="+freeAddress(t))
	}
	s.store = strings.Join(members, ",")
	flags := func(i int) []string { return []string{"--url", urls[i], "--data-dir", dirs[i]} }
	for i, name := range names {
		nodes[i] = s.launch(name, flags(i)...)
	}
	for _, url := range urls {
		eventually(t, "be ready", func(context.Context) error { return expectStatus(s.http, url+"/readyz", http.StatusOK) })
	}
	original := makeRoom(t, nodes[0].api, "maths", "ann")["ann"]
	ann := joinWithMedia(t, urls, original)
	for range 3 {
		if err := pki.RotateTokenKey(s.keys.Dir); err != nil {
			t.Fatal(err)
		}
		for i, name := range names {
			nodes[i].stop()
			nodes[i] = s.start(name, flags(i)...)
			eventually(t, "carry ann", func(ctx context.Context) error {
				if err := ann.Err(); err != nil {
					t.Fatalf("the lesson has ended: %v", err)
				}
				stats, err := nodes[i].api.Stats(ctx, "maths")
				if err == nil && !stats.People[0].Connected {
					err = fmt.Errorf("the lesson is %+v", stats)
				}
				return err
			})
		}
	}
	dial(t, urls[0], joinAs(original)).expectEnd(protocol.CodeBadToken)
}
