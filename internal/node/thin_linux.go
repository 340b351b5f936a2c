package node

import (
	"net"

	"golang.org/x/sys/unix"
)

// retryEvenly keeps TCP from doubling its first six timeouts while a connection has under four segments
// in flight. Signalling nearly always has, and on a lossy link that spares a third to a half of the offers that take over 3 s.
func retryEvenly(conn *net.TCPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		// A kernel that refuses is only slower.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1) })
	}
}
