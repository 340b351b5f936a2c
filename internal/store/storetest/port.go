package storetest

import (
	"errors"
	"net"
	"os"
	"testing"
)

// port stays bound while its member is stopped, so that no other test can take it.
// Each listener on it is a copy of one socket.
type port struct {
	t       testing.TB
	address string
	socket  *os.File
	refuser net.Listener
}

func newPort(t testing.TB) *port {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	p := &port{t: t, address: listener.Addr().String()}
	if p.socket, err = listener.File(); err != nil {
		t.Fatal(err)
	}
	p.refuse()
	t.Cleanup(func() { _ = errors.Join(p.refuser.Close(), p.socket.Close()) })
	return p
}

// refuse ends every connection until the next lend. Left waiting, they would look like a paused member's.
func (p *port) refuse() {
	refuser := p.listen()
	p.refuser = refuser
	go func() {
		for conn, err := refuser.Accept(); err == nil; conn, err = refuser.Accept() {
			conn.Close()
		}
	}()
}

// lend returns the listener for one run of a member.
func (p *port) lend() net.Listener {
	p.refuser.Close()
	return p.listen()
}

func (p *port) listen() net.Listener {
	listener, err := net.FileListener(p.socket)
	if err != nil {
		p.t.Fatal(err)
	}
	return listener
}
