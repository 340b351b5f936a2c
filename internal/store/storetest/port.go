package storetest

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// port stays bound while its member is stopped, so that no other test can take it.
type port struct {
	net.Listener
	borrower atomic.Pointer[loan]
}

func newPort(t testing.TB) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	p := &port{Listener: listener}
	go func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			if !p.borrower.Load().take(conn) {
				_ = conn.Close()
			}
		}
	}()
	return p
}

func (p *port) lend() net.Listener {
	l := &loan{addr: p.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	p.borrower.Store(l)
	return l
}

// loan is the port for one run of a member.
type loan struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *loan) take(conn net.Conn) bool {
	if l == nil {
		return false
	}
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
		return false
	}
}

func (l *loan) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *loan) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *loan) Addr() net.Addr { return l.addr }
