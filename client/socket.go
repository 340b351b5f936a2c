package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const (
	// farewellTimeout is how long a closed socket may go on sending its last messages.
	farewellTimeout = 5 * time.Second
	// maxUnsent is far more than a client says in a minute. A socket that far behind is dead.
	maxUnsent = 256
)

// socket is one WebSocket, and the control channel beside it. None of its methods blocks.
type socket struct {
	url    string
	ctx    context.Context
	cancel context.CancelFunc

	out atomic.Pointer[protocol.Outbox] // once the connection is open

	// These belong to the goroutine that polls.
	relay  string // from its welcome
	epoch  uint64 // of the last route that it brought
	people []Person
	lesson LessonState

	join            protocol.Join
	ticket          *ticket // until its first offer, if it is to bring a connection
	dialledAt       time.Duration
	bond            protocol.Carriers
	via             *connection // whose channel has been asked to carry it
	webSocketFailed bool
	byWebSocket     uint32        // the messages that it has brought
	keptUpAt        time.Duration // when it last brought one, or lacked none
	screenSeq       *uint16       // of its last quality message
}

func newSocket(url string) *socket {
	s := &socket{url: url}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// run dials a node and hands over its messages until the connection ends.
func (s *socket) run(network Network, security *tls.Config, join protocol.Join, opened func(), receive func(protocol.Message)) error {
	defer s.cancel()
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: security, DisableKeepAlives: true,
		// The transport's own context would outlive the socket.
		DialContext: func(_ context.Context, kind, address string) (net.Conn, error) {
			return network.DialContext(s.ctx, kind, address)
		},
	}}
	//nolint:bodyclose // the library owns the response
	conn, _, err := websocket.Dial(s.ctx, join.URL(s.url), &websocket.DialOptions{
		HTTPClient: client, Subprotocols: join.Subprotocols(), CompressionMode: protocol.Compression, CompressionThreshold: protocol.CompressFrom,
	})
	if err != nil {
		return err
	}
	defer conn.CloseNow() //nolint:errcheck // it has already failed, or been closed
	conn.SetReadLimit(protocol.MaxMessageBytes)
	s.out.Store(protocol.NewOutbox(conn, maxUnsent))
	opened()
	for {
		_, data, err := conn.Read(s.ctx)
		if err != nil {
			return err
		}
		message, err := protocol.Decode(data)
		if err != nil {
			return err
		}
		receive(message)
	}
}

// send queues a message.
func (s *socket) send(message protocol.Message) {
	s.useWebSocket()
	s.bond.Send(message)
}

// useWebSocket adds that carrier, once it is open. One that is too late ends the socket.
func (s *socket) useWebSocket() {
	if out := s.out.Load(); out != nil && !s.bond.HasWebSocket() && !s.bond.AddWebSocket(out.Send) {
		s.cancel()
	}
}

// close ends the connection once what is queued has left.
func (s *socket) close() {
	if s.via != nil {
		s.via.sendValue(s.bond.Closing())
	}
	out := s.out.Load()
	if out == nil {
		s.cancel()
		return
	}
	out.Close(0)
	time.AfterFunc(farewellTimeout, s.cancel)
}
