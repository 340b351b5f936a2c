package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/knownbug"
)

// gateForNodes stands before a media port, as a firewall that is open to the other nodes alone. It knows their
// checks by the user name of the first, so it must have passed one, which closes the channel, before a client comes.
func gateForNodes(t *testing.T, media string) (address string, passed <-chan struct{}) {
	gate, first := must(net.ListenPacket("udp", "127.0.0.1:0")), make(chan struct{})
	t.Cleanup(func() { _ = gate.Close() })
	go func() {
		var nodes string
		for {
			check := &stun.Message{Raw: make([]byte, 1500)}
			n, from, err := gate.ReadFrom(check.Raw)
			if err != nil {
				return
			}
			var name stun.Username
			if check.Raw = check.Raw[:n]; check.Decode() != nil || name.GetFrom(check) != nil {
				continue
			}
			user, _, _ := strings.Cut(name.String(), ":")
			if nodes == "" {
				nodes = user
				close(first)
			}
			if user == nodes {
				go passOn(check.Raw, media, func(reply []byte) { _, _ = gate.WriteTo(reply, from) })
			}
		}
	}()
	return gate.LocalAddr().String(), first
}

func passOn(datagram []byte, to string, answer func([]byte)) {
	conn, reply := must(net.Dial("udp", to)), make([]byte, 1500)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Write(datagram)
	if n, err := conn.Read(reply); err == nil {
		answer(reply[:n])
	}
}

// expectNoLessonsAt gives the check of ports twice the time that it needs, and then starts lessons.
func expectNoLessonsAt(t *testing.T, bug string, faulty, sound *local) {
	const lessons = 8
	time.Sleep(16 * time.Second)
	failures := make([]error, lessons)
	var joins sync.WaitGroup
	for i := range lessons {
		token := makeRoom(t, sound.api, fmt.Sprint("room", i), "ann")["ann"]
		joins.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			c, err := client.Join(ctx, client.Config{URLs: []string{faulty.url, sound.url}, Token: token, Audio: true})
			if failures[i] = err; err == nil {
				c.Close()
			}
		})
	}
	joins.Wait()
	relays := must(sound.api.Relays(t.Context()))
	knownbug.Expect(t, bug, func(t testing.TB) {
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
			t.Errorf("%d of %d joins failed: %v", len(failures), lessons, failures[0])
		}
		if !slices.ContainsFunc(relays, func(r api.Relay) bool { return r.Name == "faulty" && r.Unfit != "" }) {
			t.Error("the relay does not say that it is unfit")
		}
	})
}

func TestARelayThatOnlyNodesCanReachTakesNoLessons(t *testing.T) {
	t.Parallel()
	for bug, before := range map[string]func(*testing.T) []string{
		"port-closed-to-clients": func(*testing.T) []string { return nil },
		"wrong-public-address":   swallowedMedia, // and the gate is its private one
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			s, media := newSite(t), netip.MustParseAddrPort(freeAddress(t))
			gate, passed := gateForNodes(t, media.String())
			sound := s.start("first")
			s.start("second")
			faulty := s.launch("faulty", append(before(t), "--media-advertise", gate, "--media-port", fmt.Sprint(media.Port()))...)
			select {
			case <-passed:
			case <-time.After(patience):
				t.Fatal("no node has tried the port")
			}
			expectNoLessonsAt(t, bug, faulty, sound)
		})
	}
}

func TestTheUnfitOneOfTwoRelaysTakesNoLessons(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	sound := s.start("first")
	expectNoLessonsAt(t, "unfit-one-of-two", s.launch("faulty", swallowedMedia(t)...), sound)
}
