//go:build !linux

package uptime

import "time"

func readSuspended() time.Duration { return 0 }
