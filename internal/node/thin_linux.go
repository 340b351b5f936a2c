package node

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// longestRetry is how long after a cut an offer may still wait. TCP would wait about as long as the cut had lasted.
	longestRetry = 2 * time.Second
	// giveUpAfter is that of Go's keepalive. The kernel goes by a count of tries, which would now end within 30 s.
	giveUpAfter = 150 * time.Second
)

// retryEvenly keeps TCP from doubling its first six timeouts while a connection has under four segments
// in flight. Signalling nearly always has, and on a lossy link that spares a third to a half of the offers that take over 3 s.
// From Linux 6.15 it also caps the later ones.
func retryEvenly(conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		set := func(option, value int) error { return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) }
		_ = set(unix.TCP_THIN_LINEAR_TIMEOUTS, 1) // A kernel that refuses is only slower.
		if set(unix.TCP_RTO_MAX_MS, int(longestRetry.Milliseconds())) == nil {
			_ = set(unix.TCP_USER_TIMEOUT, int(giveUpAfter.Milliseconds()))
		}
	})
}

// acknowledgeWithReplies spares a listener's connections the bare ACKs of a ClientHello and a first request, whose replies follow at once.
func acknowledgeWithReplies(listener net.Listener) {
	if tcp, ok := listener.(*net.TCPListener); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
		}
	}
}
