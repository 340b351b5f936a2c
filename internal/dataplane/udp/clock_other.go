//go:build !linux

package udp

import "time"

func readSuspended() time.Duration { return 0 }
