package portmux

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

const within = 14 * time.Second

// counted is the layer that TURN puts under TLS.
type counted struct {
	net.Conn
	written int
}

func (c *counted) Write(b []byte) (int, error) {
	c.written += len(b)
	return c.Conn.Write(b)
}

type port struct {
	inner, turn *Queue
	http        net.Listener
	under       *counted
}

func newPort(t *testing.T, secure *tls.Config) *port {
	p := &port{inner: NewQueue(nil), turn: NewQueue(nil), under: &counted{}}
	p.http = New(p.inner, Config{TLS: secure, Within: within, Log: slog.New(slog.DiscardHandler), TURN: func(accepted net.Conn, resume func(net.Conn) net.Conn) {
		p.under.Conn = accepted
		p.turn.Put(resume(p.under))
	}})
	t.Cleanup(func() { _ = p.http.Close() })
	return p
}

func (p *port) dial(t *testing.T) net.Conn {
	client, server := net.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	p.inner.Put(server)
	return client
}

func TestEachProtocolGetsItsWholeStream(t *testing.T) {
	https := httptest.NewTLSServer(nil) // for its certificate
	https.Close()
	for _, secure := range []*tls.Config{nil, {Certificates: https.TLS.Certificates}} {
		for _, says := range []string{"GET / HTTP/1.1\r\n", "\x00\x03\x00\x08 allocate"} {
			p, isTURN := newPort(t, secure), says[0] == 0
			p.dial(t) // a silent one, which holds nobody up
			client, listener := p.dial(t), p.http
			if secure != nil {
				client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
			}
			if isTURN {
				listener = p.turn
			}
			go func() {
				_, _ = client.Write([]byte(says))
				_, _ = io.Copy(io.Discard, client)
			}()
			server, _ := listener.Accept()
			got := make([]byte, len(says))
			if _, err := io.ReadFull(server, got); err != nil || string(got) != says {
				t.Errorf("%q came as %q: %v", says, got, err)
			}
			if _, _ = server.Write([]byte("reply")); (p.under.written > 0) != isTURN {
				t.Errorf("after %q, %d bytes went through TURN's layer", says, p.under.written)
			}
		}
	}
}

func TestTheFirstRequestIsTimedFromTheConnectionsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPort(t, nil), time.Now()
		silent, slow := p.dial(t), p.dial(t)
		time.Sleep(within / 2)
		_, _ = slow.Write([]byte("G"))
		server, _ := p.http.Accept()
		_ = server.SetReadDeadline(time.Now().Add(within))
		if _, err := io.ReadAll(server); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != within {
			t.Errorf("the slow request ended after %v: %v", time.Since(began), err)
		}
		if _, err := io.ReadAll(silent); err != nil || time.Since(began) != within {
			t.Errorf("the silent connection ended after %v: %v", time.Since(began), err)
		}
	})
}

func TestOnlyTURNMayDoWithoutTLSAndOnlyIfAllowed(t *testing.T) {
	for _, allowed := range []bool{false, true} {
		for _, first := range []byte{0, 'G'} {
			synctest.Test(t, func(t *testing.T) {
				p, taken := &port{inner: NewQueue(nil)}, false
				http := New(p.inner, Config{TLS: &tls.Config{}, PlainTURN: allowed, Within: within, TURN: func(net.Conn, func(net.Conn) net.Conn) { taken = true }})
				defer http.Close()
				_, _ = p.dial(t).Write([]byte{first})
				if synctest.Wait(); taken != (allowed && first == 0) {
					t.Errorf("allowed %v, first byte %d: TURN took it: %v", allowed, first, taken)
				} else if !taken {
					conn, _ := http.Accept()
					if _, secure := conn.(*tls.Conn); !secure {
						t.Errorf("allowed %v, first byte %d: HTTP got it without TLS", allowed, first)
					}
				}
			})
		}
	}
}
