//go:build !linux

package node

import "net"

func retryEvenly(*net.TCPConn) {}

func acknowledgeWithReplies(net.Listener) {}
