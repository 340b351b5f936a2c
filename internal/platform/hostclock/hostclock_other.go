//go:build !linux

package hostclock

import "time"

// Up is not known here.
func Up() Uptime { return Uptime{} }

// Confirms nothing here.
func Confirms(time.Time) bool { return false }
