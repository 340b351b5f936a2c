package fresh

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

// Dialer is for connections that must stay warm, and whose calls may be repeated. It closes one once its name has moved.
type Dialer struct {
	// Dial and LookUp are those of a net.Dialer and a net.Resolver.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	LookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Following returns the Dialer that uses one of net's.
func Following(dialer *net.Dialer) Dialer {
	return Dialer{dialer.DialContext, net.DefaultResolver.LookupNetIP}
}

// DialContext is net.Dialer's.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.Dial(ctx, network, address)
	host, _, _ := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host) != nil {
		return conn, err
	}
	go d.follow(conn, host) // a wrapper would hide the socket from gRPC, which sets its options
	return conn, nil
}

// follow takes a second look before it closes, since a name may give only some of its addresses at a time. A failed lookup shows nothing.
func (d Dialer) follow(conn net.Conn, host string) {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	for misses := 0; misses < 2; {
		if time.Sleep(RedialEvery / 2); isClosed(conn) {
			return
		}
		addresses, err := d.LookUp(context.Background(), "ip", host)
		if misses++; err != nil || slices.ContainsFunc(addresses, func(a netip.Addr) bool { return a.Unmap() == remote.Addr().Unmap() }) {
			misses = 0
		}
	}
	_ = conn.Close()
}

func isClosed(conn net.Conn) bool {
	socket, err := conn.(syscall.Conn).SyscallConn()
	return err != nil || socket.Control(func(uintptr) {}) != nil
}
