package portmux

import (
	"crypto/tls"
	"net"
	"sync"
)

// OptionalTLS is like tls.NewListener for a port that serves only TURN, but lets a client do without the TLS.
func OptionalTLS(inner net.Listener, config *tls.Config) net.Listener {
	return optionalListener{inner, config}
}

type optionalListener struct {
	net.Listener
	config *tls.Config
}

// Accept reads nothing, so that a silent connection holds no other up.
func (l optionalListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalConn{accepted, sync.OnceValues(func() (net.Conn, error) {
		s, err := peek(accepted, accepted)
		if err != nil || s.unread[0] <= lastSTUN {
			return s, err
		}
		return tls.Server(s, l.config), nil
	})}, nil
}

type optionalConn struct {
	net.Conn
	open func() (net.Conn, error)
}

func (c *optionalConn) Read(b []byte) (int, error) {
	conn, err := c.open()
	if err != nil {
		return 0, err
	}
	return conn.Read(b)
}

func (c *optionalConn) Write(b []byte) (int, error) {
	conn, err := c.open()
	if err != nil {
		return 0, err
	}
	return conn.Write(b)
}
