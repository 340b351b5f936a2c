package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestTURNIsOfferedAtTheURLUnlessItCannotPass(t *testing.T) {
	for args, want := range map[string]string{
		"--url https://relay.test":                                    "turns:relay.test:443",
		"--url https://[2001:db8::1]:7440 --turn-listen :3478":        "turns:[2001:db8::1]:7440",
		"--url http://relay.test --plain-http":                        "turn:relay.test:80",
		"--url https://relay.test --plain-http":                       "",
		"--url https://relay.test/one":                                "",
		"--url https://relay.test --turn-tls-listen :5349":            "",
		"--url https://relay.test --turn off":                         "",
		"--url http://relay.test:7440 --plain-http --turn-listen :80": "",
	} {
		settings := must(parse(strings.Fields("--name a --keys k --data-dir d --media-advertise 192.0.2.1 " + args)...))
		if got := must(newPlan(t.Context(), settings, nil)).sharedTURN; got != want {
			t.Errorf("%s: TURN is at %q, want %q", args, got, want)
		}
	}
}

func TestOnePortServesHTTPSAndTURN(t *testing.T) {
	t.Parallel()
	s, address := newSite(t), freeAddress(t)
	secure := &tls.Config{RootCAs: must(pki.ReadAuthority(s.keys.Path(pki.CAFile)))} // with no ALPN, for either protocol
	s.http = &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}
	n := s.start("first", "--url", "https://"+address)
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	silent := must(net.Dial("tcp", address))
	defer silent.Close()

	var server protocol.ICEServer
	eventually(t, "join", func(context.Context) error {
		welcome := dialWith(t, s.http, n.url, join).next(protocol.TypeWelcome)
		if welcome.Error != nil {
			return welcome.Error
		}
		server = welcome.ICEServers[0]
		return nil
	})
	if want := "turns:" + address + "?transport=tcp"; len(server.URLs) != 1 || server.URLs[0] != want {
		t.Fatalf("the welcome offers %v, want %s", server.URLs, want)
	}
	conn := must(tls.Dial("tcp", address, secure))
	defer conn.Close()
	client := must(pion.NewClient(&pion.ClientConfig{
		TURNServerAddr: address, Conn: pion.NewSTUNConn(conn), RTO: time.Second, Username: server.Username, Password: server.Credential,
	}))
	defer client.Close()
	_ = client.Listen()
	must(client.Allocate())

	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, n.url+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+s.keys.APIKeys[0])
	if metrics := body(s.http.Do(request)); !strings.Contains(metrics, `{port="turn_shared"} 1`+"\n") {
		t.Error("the connection does not count as TURN's")
	}
	if text := body(http.Get("http://" + address)); !strings.Contains(text, "HTTPS") {
		t.Errorf("plain HTTP is answered with %q", text)
	}
}

func TestBondsAreOffered(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	eventually(t, "join", func(context.Context) error {
		welcome := dialWith(t, http.DefaultClient, n.url, join).next(protocol.TypeWelcome)
		if welcome.Error != nil {
			return welcome.Error
		}
		if welcome.ICEServers[0].Bond == nil {
			t.Error("no bond is offered")
		}
		return nil
	})
}

func body(response *http.Response, err error) string {
	defer must(response, err).Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func TestTheSpeedTestIsBounded(t *testing.T) {
	t.Parallel()
	url := newSite(t).start("first").url + "/speedtest"
	if got := len(body(http.Get(url))); got != speedTestBytes {
		t.Errorf("it has %d bytes", got)
	}
	for size, want := range map[int]int{speedTestBytes: http.StatusOK, speedTestBytes + 1: http.StatusRequestEntityTooLarge} {
		response := must(http.Post(url, "", bytes.NewReader(make([]byte, size)))) //nolint:bodyclose // on the next line
		if _ = response.Body.Close(); response.StatusCode != want {
			t.Errorf("%d bytes get %s", size, response.Status)
		}
	}
}
