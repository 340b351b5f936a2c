//go:build !linux

package cluster

import "net"

// sendQueue is empty where a datagram that cannot go is dropped.
func sendQueue(*net.UDPConn) (queued, size int) { return 0, 0 }
