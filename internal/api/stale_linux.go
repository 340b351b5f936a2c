package api

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceLastData is how long ago the kernel last received data, or zero if it does not say.
func sinceLastData(conn *net.TCPConn) (ago time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			ago = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return ago
}
