package node

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const balancerURL = "http://lessons.example"

// balancedTo returns a client whose connections all lead to one node.
func balancedTo(n *local) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(n.url, "http://"))
	}}}
}

// startTrio returns three nodes by name, once a room would get two standbys.
func startTrio(t *testing.T) map[string]*local {
	s, nodes := newSite(t), map[string]*local{}
	for _, name := range []string{"first", "second", "third"} {
		nodes[name] = s.start(name, "--cluster-url", balancerURL, "--stop-delay", "0s", "--drain-timeout", "0s")
	}
	for name, n := range nodes {
		eventually(t, name+" hears the others", func(ctx context.Context) error {
			relays, err := n.api.Relays(ctx)
			if err == nil && (len(relays) < len(nodes) || slices.ContainsFunc(relays, func(r api.Relay) bool { return !r.Alive })) {
				err = fmt.Errorf("the relays are %+v", relays)
			}
			return err
		})
	}
	return nodes
}

func TestANewcomerIsPassedOnToTheOwnerWhicheverNodesABalancerChooses(t *testing.T) {
	t.Parallel()
	nodes := startTrio(t)
	anyAPI := nodes["first"].api
	tokens := makeRoom(t, anyAPI, "maths", "ann", "bob", "cy")
	joinWithMedia(t, []string{anyAPI.URL}, tokens["ann"])
	r := awaitRoom(t, anyAPI, "maths", "a standby", func(r api.Room) bool { return r.Standby != "" })
	others := slices.DeleteFunc(slices.Collect(maps.Keys(nodes)), func(name string) bool { return name == r.Owner || name == r.Standby })
	standby, second := nodes[r.Standby], nodes[others[0]]

	var join protocol.Join
	var s *socket
	var welcome protocol.Message
	eventually(t, "pass a dial on", func(context.Context) error { // not while a busy machine slows the store
		join = ticketed(tokens["bob"])
		s = dialWith(t, balancedTo(standby), balancerURL, join)
		if welcome = s.next(protocol.TypeWelcome); welcome.Relay != r.Owner {
			return fmt.Errorf("got %+v, %w", welcome, welcome.Error)
		}
		ticket := postWith(balancedTo(second), balancerURL, protocol.TicketPath, join)
		if !reflect.DeepEqual(find(ticket, protocol.TypeWelcome), welcome) || find(ticket, protocol.TypeOffer).SDP != s.expect(protocol.TypeOffer).SDP {
			return fmt.Errorf("the WebSocket had %+v, and a ticket by another node %+v", welcome, ticket)
		}
		return nil
	})
	s.expectAlive()

	// A slow client's search would replace the session that it is about to hear of.
	join.Socket++
	dialWith(t, balancedTo(standby), balancerURL, join).expectEnd(protocol.CodeElsewhere)
	s.expectAlive()

	// A client needs a standby's own URL for its socket with that standby.
	dial(t, standby.url, ticketed(tokens["cy"])).expectEnd(protocol.CodeElsewhere)

	// Each may cost a read of the store, so one token gets only so many.
	const passed, burst, perSecond = `cluster_events_total{event="dials_passed"}`, 20, 4
	before, began, flooder := total(t, nodes, passed), time.Now(), balancedTo(second)
	for range 10 * burst {
		postWith(flooder, balancerURL, protocol.HelloPath, ticketed(tokens["cy"]))
	}
	if got := total(t, nodes, passed) - before; got > burst+perSecond*time.Since(began).Seconds() {
		t.Errorf("%v requests of one member were passed on in %v", got, time.Since(began))
	}

	eventually(t, "remove Bob", func(ctx context.Context) error { return anyAPI.RemoveMember(ctx, "maths", "bob") })
	s.expectEnd(protocol.CodeRemoved)
	dialWith(t, balancedTo(standby), balancerURL, ticketed(tokens["bob"])).expectEnd(protocol.CodeRemoved)
}

// total sums a sample over the nodes.
func total(t *testing.T, nodes map[string]*local, sample string) (sum float64) {
	t.Helper()
	for _, n := range nodes {
		_, rest, found := strings.Cut(must(metricsOf(t.Context(), n.api)), "\nbrightrelay_"+sample+" ")
		var value float64
		if _, err := fmt.Sscan(rest, &value); !found || err != nil {
			t.Fatalf("no metric %s", sample)
		}
		sum += value
	}
	return sum
}

// A machine that stalls can only add to a count, so the cheapest of a few lessons is judged.
func TestAJoinMakesFewDialsWritesHandshakesAndCalls(t *testing.T) {
	t.Parallel()
	const lessons, handshakes = 5, "socket_handshakes_completed_total"
	bounds := map[string]float64{ // for a pair
		`signal_events_total{event="sessions_opened"}`:   6,
		`signal_events_total{event="refused_elsewhere"}`: 0,
		`signal_events_total{event="ticket_requests"}`:   0,
		`signal_events_total{event="dials"}`:             4,
		`cluster_events_total{event="mirror_calls"}`:     12,
		`cluster_events_total{event="mirror_bytes"}`:     52_000,
		`store_room_writes_total`:                        2,
		`store_room_written_bytes_total`:                 11_000,
		handshakes:                                       6,
	}
	nodes, least := startTrio(t), map[string]float64{}
	anyAPI := nodes["first"].api
	settle := func(connections int) {
		eventually(t, "connect to the standbys", func(context.Context) error {
			if done := total(t, nodes, handshakes); done < float64(connections) {
				return fmt.Errorf("%v handshakes of %d", done, connections)
			}
			return nil
		})
		time.Sleep(600 * time.Millisecond) // until the owner has asked whether they are warm
	}
	for i := range lessons {
		id, before := fmt.Sprint("lesson", i), map[string]float64{}
		makeRoom(t, anyAPI, id, "ann", "bob")
		for sample := range bounds {
			before[sample] = total(t, nodes, sample)
		}
		for n, member := range []string{"ann", "bob"} {
			token := must(anyAPI.Token(t.Context(), id, member, 0))
			tracks := []client.Source{client.Microphone, client.Camera, client.Screen, client.Camera}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			t.Cleanup(must(client.Join(ctx, client.Config{URLs: token.URLs, Token: token.Token, Publish: tracks})).Close)
			cancel()
			settle(int(before[handshakes]) + 3*(n+1))
		}
		within := true
		for sample, bound := range bounds {
			if count := total(t, nodes, sample) - before[sample]; i == 0 || count < least[sample] {
				least[sample] = count
			}
			within = within && least[sample] <= bound
		}
		if t.Log(least); within {
			return
		}
	}
	t.Errorf("a pair's joins took %v, and may take %v", least, bounds)
}
