package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// With no WebSocket, the hello is the only way by which a standby that takes over can get an answer that its owner lost.
func TestAHelloFollowsASlowTicketIfNoWebSocketHasOpened(t *testing.T) {
	got := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == protocol.HelloPath {
			close(got)
			return
		}
		w.WriteHeader(http.StatusAccepted)
		_, _ = io.WriteString(w, "[]")
	}))
	defer node.Close()
	s := newSocket(node.URL)
	defer s.close()
	s.ticket = &ticket{poster: poster{Transport: &http.Transport{}, url: node.URL}, settle: func() {}}
	if _, err := s.ticket.ask(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.postHello(protocol.Hello{SDP: "v=0"})
	select {
	case <-got:
	case <-time.After(20 * time.Second):
		t.Error("the node got no hello")
	}
}
