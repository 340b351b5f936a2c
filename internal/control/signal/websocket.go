package signal

import (
	"context"
	"net/http"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

// maxUnsent is several times a takeover's repeated notices. A client beyond it has stopped reading.
const maxUnsent = 512

// ServeHTTP serves protocol.Path.
func (h *Hub) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.serveHTTP(w, r, false) }

// ServePassed is ServeHTTP for a request that another node has passed on.
func (h *Hub) ServePassed(w http.ResponseWriter, r *http.Request) { h.serveHTTP(w, r, true) }

func (h *Hub) serveHTTP(w http.ResponseWriter, r *http.Request, passed bool) {
	join, refusal := protocol.ParseJoin(r)
	conn := connlimit.Conn(r.Context())
	dial := Dial{
		Join: join, Refusal: refusal, Passed: passed, Waited: connlimit.TakeWait(conn),
		Unusable: r.Header.Get("Upgrade") == "", // a proxy may pass requests, and no WebSockets
		Verified: func() { connlimit.Keep(conn) },
		Open:     func() (Carrier, error) { return acceptWebSocket(w, r) },
	}
	if h.serveWebSocket(r.Context(), dial) {
		connlimit.Keep(conn) // its token may have been judged by a clock that has since settled
	} else {
		connlimit.Release(conn)
	}
}

// webSocket is a Carrier. Every WebSocket library answers a ping by itself.
type webSocket struct {
	*protocol.Outbox
	conn *websocket.Conn
}

func acceptWebSocket(w http.ResponseWriter, r *http.Request) (Carrier, error) {
	// A client may flood the WebSocket's own pings or pongs, which Read never returns.
	frames := rate.NewLimiter(messagesPerSecond, messagesPerSecond)
	conn, outbox, err := protocol.Accept(w, r, &websocket.AcceptOptions{
		Subprotocols: []string{protocol.Subprotocol}, CompressionMode: protocol.Compression, CompressionThreshold: protocol.CompressFrom,
		InsecureSkipVerify: true, // any page may connect: the token is the authority, and no cookie is read
		OnPingReceived:     func(ctx context.Context, _ []byte) bool { return frames.Wait(ctx) == nil },
		OnPongReceived:     func(ctx context.Context, _ []byte) { _ = frames.Wait(ctx) },
	}, maxUnsent)
	if err != nil {
		return nil, err
	}
	return webSocket{outbox, conn}, nil
}

func (s webSocket) Read() ([]byte, error) {
	_, data, err := s.conn.Read(context.Background())
	if err != nil {
		_ = s.conn.CloseNow()
	}
	return data, err
}

func (s webSocket) SetReadLimit(bytes int64) { s.conn.SetReadLimit(bytes) }
