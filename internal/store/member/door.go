package member

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// doorWait is how long a client's connection waits for the member to get ready.
// Waiting spares it the back-off before another try.
const doorWait = 2 * time.Second

// door is a listener through which the port's HTTP server passes connections to
// gRPC. Serving gRPC as an HTTP handler instead would take twice the CPU.
type door struct {
	addr  net.Addr
	conns chan net.Conn
}

func newDoor(addr net.Addr) *door { return &door{addr, make(chan net.Conn)} }

// admit returns when gRPC is done with the connection, since the HTTP server then closes it.
func (d *door) admit(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	done := make(chan struct{})
	select {
	case d.conns <- lentConn{conn, sync.OnceFunc(func() { close(done) })}:
		<-done
	case <-time.After(doorWait):
	}
}

func (d *door) Accept() (net.Conn, error) { return <-d.conns, nil }
func (d *door) Close() error              { return nil }
func (d *door) Addr() net.Addr            { return d.addr }

type lentConn struct {
	net.Conn
	giveBack func()
}

func (c lentConn) Close() error {
	defer c.giveBack()
	return c.Conn.Close()
}
