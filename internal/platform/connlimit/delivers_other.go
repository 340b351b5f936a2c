//go:build !linux

package connlimit

import (
	"net"
	"time"
)

// Delivers is known only on Linux.
func Delivers(net.Conn, time.Duration) bool { return false }

// Abandoned is known only on Linux.
func Abandoned(net.Conn) bool { return false }
