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
