package cluster

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ownPulseFile has the last time at which this relay served lessons without the store.
const ownPulseFile = "pulse"

// pulseAlone stands in for the store's pulse. Lessons outlast a quorum, and are billed even if their relays restart before it is back.
func (c *Cluster) pulseAlone(context.Context) {
	if ask(c, (*plan.Planner).Storeless) > writeWithin && len(c.heldRooms(func(r *room.Room) bool { return r.Attendance.AnyoneThere() })) > 0 {
		writeOwnPulse(c.config.DataDir, c.config.Clock.Now())
	}
}

func writeOwnPulse(dir string, at time.Time) {
	if dir != "" {
		_ = durable.WritePrivate(filepath.Join(dir, ownPulseFile), []byte(at.Format(time.RFC3339Nano))) // the next is as good
	}
}

// withOwnPulse takes out of a stop the time for which this relay ran on.
func withOwnPulse(stop store.Stop, dir string) store.Stop {
	if dir == "" || stop.Stopped.IsZero() {
		return stop
	}
	text, _ := os.ReadFile(filepath.Join(dir, ownPulseFile)) // most nodes have none
	if at, err := time.Parse(time.RFC3339Nano, string(text)); err == nil && at.After(stop.Stopped) && at.Before(stop.Resumed) {
		stop.Stopped = at
	}
	return stop
}
