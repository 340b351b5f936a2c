package protocol

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/platform/portmux"
)

type countedConn struct {
	net.Conn
	writes *atomic.Int32
}

func (c countedConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

// gathering is an accepted WebSocket, whose client reads nothing until it is told to.
type gathering struct {
	*Outbox
	writes atomic.Int32
	client *websocket.Conn
	got    chan Message
}

func newGathering(t *testing.T) *gathering {
	g, queue := &gathering{got: make(chan Message, 100)}, portmux.NewQueue(&net.TCPAddr{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, outbox, err := Accept(w, r, nil, 100)
		if err != nil {
			t.Error(err)
		}
		g.Outbox = outbox
		conn.CloseRead(t.Context())
	})}
	go server.Serve(queue) //nolint:errcheck // it ends with the test
	t.Cleanup(func() { server.Close() })
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		queue.Put(countedConn{far, &g.writes})
		return near, nil
	}
	var err error
	//nolint:bodyclose // the library owns the response
	if g.client, _, err = websocket.Dial(t.Context(), "ws://relay", &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.client.CloseNow() })
	synctest.Wait()
	g.writes.Store(0)
	return g
}

func (g *gathering) read(t *testing.T) {
	go func() {
		for {
			_, data, err := g.client.Read(t.Context())
			if err != nil {
				return
			}
			m, _ := Decode(data)
			g.got <- m
		}
	}()
	synctest.Wait()
}

func TestMessagesThatWaitTogetherLeaveInOneWrite(t *testing.T) {
	for size, writes := range map[int]int32{10: 1, maxGathered / 2: 3} {
		synctest.Test(t, func(t *testing.T) {
			g := newGathering(t)
			g.Send(Message{Type: TypePong})
			synctest.Wait()
			for i := range 5 {
				g.Send(Message{Type: TypeOffer, ID: uint64(i + 1), SDP: strings.Repeat("x", size)})
			}
			if g.read(t); len(g.got) != 6 || g.writes.Load()-1 < writes || size == 10 && g.writes.Load()-1 > writes {
				t.Fatalf("%d messages of %d bytes came in %d writes", len(g.got), size, g.writes.Load())
			}
			for want := range uint64(6) {
				if m := <-g.got; m.ID != want {
					t.Errorf("message %d came in place %d", m.ID, want)
				}
			}
		})
	}
}

func TestAMessageBeforeAPingSharesItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGathering(t)
		g.read(t)
		g.Send(Message{Type: TypePong, BeforePing: true})
		synctest.Wait()
		if err := g.Ping(t.Context()); err != nil || len(g.got) != 1 || g.writes.Load() != 1 {
			t.Errorf("%d messages came in %d writes: %v", len(g.got), g.writes.Load(), err)
		}
		g.Send(Message{Type: TypePong})
		if synctest.Wait(); len(g.got) != 2 {
			t.Error("the next message is held")
		}
	})
}
