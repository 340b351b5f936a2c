package api

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceLastData is how long ago the kernel last received data, or zero if it does not say.
func sinceLastData(conn *net.TCPConn) (ago time.Duration) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			ago = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return ago
}

// limitUnacknowledged has the kernel drop a connection whose data or probes go unanswered for so long.
func limitUnacknowledged(conn *net.TCPConn, limit time.Duration) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// control does nothing on a connection that has ended.
func control(conn *net.TCPConn, do func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}
