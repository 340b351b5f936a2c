package protocol

import "time"

// TypeQueued is from a relay, and has no fields. It says that the dial waits in line, and that another would only add to the wait.
const TypeQueued Type = "queued"

const (
	// QueuedEvery is how often a relay repeats it.
	QueuedEvery = time.Second
	// QueuedHolds is how long a client goes by it.
	QueuedHolds = 2 * QueuedEvery
)

// Welcomed reports whether a relay has welcomed the client in this stay, or the stay is too old to tell.
func (s Seen) Welcomed() bool { return s.AmongDevices() != 0 }
