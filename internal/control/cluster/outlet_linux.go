package cluster

import (
	"net"

	"golang.org/x/sys/unix"
)

// sendQueue returns the bytes that a socket's unsent datagrams take, and those at which a write blocks.
func sendQueue(socket *net.UDPConn) (queued, size int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // on a closed socket, the write fails too
			queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			size, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
		})
	}
	return queued, size
}
