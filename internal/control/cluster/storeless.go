package cluster

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const ownPulseFile = "pulse"

// ownPulse has, by room, when each member was last connected to this relay while it had no store.
type ownPulse map[string]room.LastSeen

// pulseAlone stands in for the store's pulse. Lessons outlast a quorum, and are billed even if their relays restart before it is back.
func (c *Cluster) pulseAlone(ctx context.Context) {
	pulse := ownPulse{}
	every(ctx, store.PulseEvery, func(context.Context) {
		if ask(c, (*plan.Planner).Storeless) <= writeWithin {
			clear(pulse)
			return
		}
		for _, id := range c.heldRooms(func(r *room.Room) bool { return r.Attendance.AnyoneThere() }) {
			pulse.note(id, c.config.Hub.Presence(id), c.config.Clock.Now())
		}
		pulse.write(c.config.DataDir)
	})
}

func (p ownPulse) note(id string, present room.Presence, at time.Time) {
	if p[id] == nil {
		p[id] = room.LastSeen{}
	}
	p[id].Note(present.Ready, room.MillisOf(at)) // Clients also has those whose places are only kept
}

func (p ownPulse) write(dir string) {
	if dir != "" && len(p) > 0 {
		text, _ := json.Marshal(p)                                       // it has only strings and numbers
		_ = durable.WritePrivate(filepath.Join(dir, ownPulseFile), text) // the next is as good
	}
}

func readOwnPulse(dir string) (p ownPulse) {
	if dir != "" {
		text, _ := os.ReadFile(filepath.Join(dir, ownPulseFile))
		_ = json.Unmarshal(text, &p) // most nodes have none
	}
	return p
}
