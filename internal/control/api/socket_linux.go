package api

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceLastData is how long ago the kernel last received data.
func sinceLastData(conn *net.TCPConn) time.Duration {
	return time.Duration(tcpInfo(conn).Last_data_recv) * time.Millisecond
}

// sinceHandshake is how long ago the kernel first answered a connection on which nothing has been written.
func sinceHandshake(conn *net.TCPConn) time.Duration { return handshakeAge(tcpInfo(conn)) }

func handshakeAge(info unix.TCPInfo) time.Duration {
	queued := max(0, time.Duration(info.Last_data_sent)*time.Millisecond-kernelTick)
	if info.Total_retrans == 0 {
		return queued + time.Duration(info.Rtt)*time.Microsecond
	}
	// The answer is repeated after 1, 3, 7... s, and the handshake ended before the next repeat.
	return queued + time.Second<<min(info.Total_retrans+1, 10) - time.Second
}

// tcpInfo is all zero for a connection that has ended.
func tcpInfo(conn *net.TCPConn) (info unix.TCPInfo) {
	control(conn, func(fd int) {
		if known, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *known
		}
	})
	return info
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
