package protocol

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/coder/websocket"
)

// maxGathered is a full record of TLS.
const maxGathered = 16 << 10

// gatherer lies under a WebSocket, whose library writes each frame by itself. It lets several share a system call, a segment and its ACK.
// It writes only within the library's own writes, so their time limits hold.
type gatherer struct {
	mu    sync.Mutex
	to    io.Writer
	holds bool
	held  []byte
}

// hold says whether writes wait for a later one. It does nothing on a nil gatherer.
func (g *gatherer) hold(holds bool) {
	if g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.holds = holds
	}
}

func (g *gatherer) Write(b []byte) (int, error) {
	g.mu.Lock()
	all := b
	if g.holds || g.held != nil {
		all = append(g.held, b...) //nolint:gocritic // it is stored below, or written
	}
	if g.held = nil; g.holds && len(all) < maxGathered {
		g.held, all = all, nil
	}
	g.mu.Unlock()
	if all == nil {
		return len(b), nil
	}
	_, err := g.to.Write(all) // the library has one write under way at most
	return len(b), err
}

// gatheringResponse puts a gatherer under the connection that is taken from it.
type gatheringResponse struct {
	http.ResponseWriter
	gatherer *gatherer
}

func (r gatheringResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(r.ResponseWriter).Hijack()
	if err == nil {
		r.gatherer.to = conn
		buffers.Writer.Reset(r.gatherer)
	}
	return conn, buffers, err
}

// Accept is websocket.Accept and NewOutbox. Messages that wait together then leave in one write.
func Accept(w http.ResponseWriter, r *http.Request, options *websocket.AcceptOptions, limit int) (*websocket.Conn, *Outbox, error) {
	g := &gatherer{}
	conn, err := websocket.Accept(gatheringResponse{w, g}, r, options)
	return conn, &Outbox{conn: conn, limit: limit, gatherer: g}, err
}
