package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/signal"
)

func TestAStoppingNodeServesOnUntilABalancerHasNoticed(t *testing.T) {
	t.Parallel()
	const delay, clusterURL = 2 * time.Second, "http://lessons.example"
	s := newSite(t)
	s.start("first")
	n := s.start("second", "--cluster-url", clusterURL+"/", "--stop-delay", delay.String())
	makeRoom(t, n.api, "maths", "ann")
	began := time.Now()
	go n.stop()
	eventually(t, "unready", func(context.Context) error {
		return expectStatus(s.http, n.url+"/readyz", http.StatusServiceUnavailable)
	})
	if token, err := n.api.Token(t.Context(), "maths", "ann", 0); time.Since(began) < delay && (err != nil || !slices.Contains(token.URLs, clusterURL)) {
		t.Errorf("a stopping node gives %v, %v", token.URLs, err)
	}
	if <-n.done; time.Since(began) < delay {
		t.Errorf("it stopped after %v", time.Since(began))
	}
}

func TestARelayThatStopsCleanlyLeavesTheListAndNoChangeWaitsForIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.deregisters = true
	first, n := s.start("first"), s.start("second", "--drain-timeout", "0s")
	eventually(t, "drain", func(ctx context.Context) error {
		return errors.Join(first.api.Drain(ctx, "first", true), expectStatus(s.http, first.url+"/readyz", http.StatusServiceUnavailable))
	})
	enter(t, n.url, joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])) // who never says that they have left it
	n.stop()
	if err := first.api.RemoveMember(t.Context(), "maths", "ann"); err != nil {
		t.Errorf("a removal gets %v", err)
	}
	if relays, err := first.api.Relays(t.Context()); err != nil || len(relays) != 1 {
		t.Errorf("the list is %+v, %v", relays, err)
	}
	if err := first.api.ForgetRelay(t.Context(), "second"); err != nil {
		t.Errorf("a script that stops and then forgets it gets %v", err)
	}
}

func TestOnlyANodeBehindABalancerDelaysItsStop(t *testing.T) {
	for args, want := range map[string]any{
		"":                                  time.Duration(0),
		"--cluster-url https://all.example": defaultStopDelay,
		"--stop-delay 1m":                   time.Minute,
		"--cluster-url https://all.example --stop-delay 0s": time.Duration(0),
		"--cluster-url all.example":                         "--cluster-url",
		"--cluster-url https://a.example,https://b.example": "is not like",
		"--cluster-url http://all.example":                  "https",
		"--cluster-url https://127.0.0.1:7440/":             "also --url",
		"--stop-delay=-1s":                                  "--stop-delay",
	} {
		settings := must(parse(append(strings.Fields(args), "--name", "n", "--url", "https://127.0.0.1:7440", "--keys", "k", "--data-dir", "d")...))
		p, err := newPlan(t.Context(), settings, net.DefaultResolver.LookupNetIP)
		if refusal, isWrong := want.(string); isWrong && (err == nil || !strings.Contains(err.Error(), refusal)) || !isWrong && (err != nil || p.stopDelay != want) {
			t.Errorf("%q: got %+v, %v, want %v", args, p, err, want)
		}
	}
}

func TestBandwidthAndCapacityEachBoundWhatARelayAdmits(t *testing.T) {
	for file, want := range map[string]int{"": 0, "bandwidth: 5000": 2500, "bandwidth: 5000\ncapacity: 100": 100, "bandwidth: 100\ncapacity: 100": 50, "bandwidth: 3": -1} {
		settings := must(parse("--config", fileWith(t, "name: n\nurl: https://127.0.0.1\nkeys: k\ndata-dir: d\nstop-delay: 3s\n"+file)))
		p, err := newPlan(t.Context(), settings, net.DefaultResolver.LookupNetIP)
		if (err != nil) != (want < 0) || err == nil && (p.mostStreams() != want || p.stopDelay != 3*time.Second) {
			t.Errorf("%q: got %+v, %v", file, p, err)
		}
	}
}

func TestPeersAreToldTheAddressOnTheStoresNetwork(t *testing.T) {
	for _, test := range []struct{ name, host, member, source, want string }{
		{"member", "relay.example.com", "10.0.0.1", "10.0.0.1", "10.0.0.1"},
		{"other", "relay.example.com", "10.0.0.1", "10.0.7.2", "10.0.7.2"},
		{"other", "203.0.113.7", "10.0.0.1", "10.0.7.2", "10.0.7.2"},
		{"other", "10.0.9.9", "10.0.0.1", "10.0.7.2", "10.0.9.9"},
		{"other", "relay.example.com", "203.0.113.1", "10.0.7.2", "relay.example.com"},
		{"other", "relay.example.com", "10.0.0.1", "172.17.0.2", "relay.example.com"},
	} {
		p := &plan{Settings: Settings{Name: test.name}, host: test.host, members: map[string]string{"member": test.member + ":7442"}}
		got := p.peerHost(func(string) (local, remote netip.Addr) {
			return netip.MustParseAddr(test.source), netip.MustParseAddr(test.member)
		})
		if got != test.want {
			t.Errorf("%+v: got %s", test, got)
		}
	}
}

func TestAStoppingNodeKeepsALeaveThatItHearsDuringItsDelay(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first, n := s.start("first"), s.start("second", "--stop-delay", "3s")
	join := joinAs(makeRoom(t, first.api, "maths", "ann")["ann"])
	go n.stop()
	eventually(t, "unready", func(context.Context) error {
		return expectStatus(s.http, n.url+"/readyz", http.StatusServiceUnavailable)
	})
	time.Sleep(500 * time.Millisecond) // its drain is over
	said := time.Now()
	answer, err := s.http.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, n.url+"/v1/signal?client="+join.Client, strings.NewReader(join.Token))))
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
	if <-n.done; answer.StatusCode != http.StatusNoContent || time.Since(said) < signal.MediaLifetime {
		t.Errorf("it answered %d, and stopped %v later, before it could store the leave", answer.StatusCode, time.Since(said))
	}
}
