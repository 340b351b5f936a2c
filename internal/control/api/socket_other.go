//go:build !linux

package api

import (
	"net"
	"time"
)

// sinceLastData is known only on Linux.
func sinceLastData(*net.TCPConn) time.Duration { return 0 }

func sinceHandshake(*net.TCPConn) time.Duration { return 0 }

func limitUnacknowledged(*net.TCPConn, time.Duration) {}
