package gate

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

func TestAPostedLeaveCrossesTheLink(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer node.Close()
	g, err := New(Member{t.TempDir(), "room", "member"}, scenario.Link{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	urls, err := g.URLs([]string{node.URL})
	if err != nil {
		t.Fatal(err)
	}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, urls[0]+protocol.Path+"?client=a-client", nil)
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		t.Errorf("the answer is %s", response.Status)
	}
}

func TestSignallingAndMediaCrossTheLink(t *testing.T) {
	const delay = 50 * time.Millisecond
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	media, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer media.Close()
	member := Member{t.TempDir(), "room", "member"}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		offer, _ := Rewriter(member.Directory, "http://"+r.Host)(member.Room, member.ID, protocol.Message{
			Type:  protocol.TypeOffer,
			Route: &protocol.Route{Owner: protocol.Relay{URL: "http://" + r.Host}},
			SDP:   fmt.Sprintf("v=0\r\na=candidate:1 1 udp 9 127.0.0.1 %d typ host\r\n", media.LocalAddr().(*net.UDPAddr).Port),
		})
		_ = wsjson.Write(ctx, conn, offer)
		<-conn.CloseRead(ctx).Done()
	}))
	defer node.Close()
	g, err := New(member, scenario.Link{Delay: delay}, 1)
	check(err)
	defer g.Close()
	urls, err := g.URLs([]string{node.URL})
	check(err)

	began := time.Now()
	join := protocol.Join{Token: "token", Client: "a-client"}
	//nolint:bodyclose // the WebSocket owns it
	conn, _, err := websocket.Dial(ctx, join.URL(urls[0]), &websocket.DialOptions{Subprotocols: join.Subprotocols()})
	check(err)
	var offer protocol.Message
	check(wsjson.Read(ctx, conn, &offer))
	if took := time.Since(began); took < 2*delay || offer.Route.Owner.URL != urls[0] {
		t.Errorf("after %v the route names %s; want %v or more, and %s", took, offer.Route.Owner.URL, 2*delay, urls[0])
	}

	parts := candidate.FindStringSubmatch(offer.SDP)
	browser, err := net.Dial("udp", net.JoinHostPort(parts[2], parts[3]))
	check(err)
	defer browser.Close()
	began = time.Now()
	_, err = browser.Write([]byte("check"))
	check(err)
	check(media.SetDeadline(began.Add(30 * time.Second)))
	_, err = media.Read(make([]byte, 16))
	check(err)
	if took := time.Since(began); took < delay {
		t.Errorf("a datagram took %v, so it went around the link", took)
	}
}
