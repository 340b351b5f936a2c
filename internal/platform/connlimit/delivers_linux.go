package connlimit

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Delivers reports whether such a connection has data on its way, and has had some acknowledged within the given time.
func Delivers(accepted net.Conn, within time.Duration) (delivers bool) {
	c, ok := unwrap(accepted)
	if !ok {
		return false
	}
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			delivers = err == nil && info.Unacked > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond < within
		})
	}
	return delivers
}

// Abandoned reports whether the other end has closed such a connection, though what it sent may be unread.
func Abandoned(accepted net.Conn) (abandoned bool) {
	if c, ok := unwrap(accepted); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				ends := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
				n, _ := unix.Poll(ends, 0)
				abandoned = n > 0
			})
		}
	}
	return abandoned
}
