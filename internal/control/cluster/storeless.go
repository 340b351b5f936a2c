package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Lessons outlast a quorum or a cut. These files let them be billed even if their relay restarts before the store is back.
const ownPulseFile, unbilledFile = "pulse", "unbilled"

// ownPulse has, by room, when each member was last connected to this relay while it had no store, up to their firstAbsences.
type ownPulse map[string]room.LastSeen

// ownOutage is a time in which this relay ran on without the store. It never changes.
type ownOutage struct {
	room.Span
	ranOn ownPulse
}

// lastsUntil allows time for the takeovers that have waited for the store.
func (o *ownOutage) lastsUntil(now time.Time) bool {
	return o != nil && now.Sub(o.Until.Time()) < room.LeaveAfter
}

// hasOutlasted reports whether a running lesson's attendance was last stored before a stop ended. Any node that starts would end it there.
// An outage that is too short for this relay to note can still make a stop, since pulses are missed at both of its ends.
func (c *Cluster) hasOutlasted(a room.Attendance, now time.Time) bool {
	until := room.Millis(c.resumed.Load())
	if until > room.MillisOf(now) { // by another node's clock
		until = 0
	}
	if o := c.outage.Load(); o != nil {
		until = max(until, o.Until)
	}
	return a.AnyoneThere() && max(a.Started, a.Observed) < until
}

// bound makes the outage the stop of a room that this relay gets as it ends. That room's owner may have died as it began.
func (o *ownOutage) bound(id string, present *room.Presence, now time.Time) {
	if o.lastsUntil(now) && o.ranOn[id] != nil {
		present.Stop, present.RanOn = room.Span{From: o.From, Until: room.MillisOf(now)}, o.ranOn[id]
	}
}

func (p ownPulse) outage(storeless time.Duration, now time.Time) *ownOutage {
	o := &ownOutage{room.Span{From: room.MillisOf(now.Add(-storeless)), Until: room.MillisOf(now)}, ownPulse{}}
	for id, seen := range p {
		o.ranOn[id] = maps.Clone(seen)
	}
	return o
}

// pulseAlone stands in for the store's pulse, and keeps on disk the visits that the store may lack.
// A standby does so too, since it may get the room after a restart, and the owner may have no disk.
func (c *Cluster) pulseAlone(ctx context.Context) {
	pulse, hasSaved := ownPulse{}, c.recallUnbilled()
	every(ctx, store.PulseEvery, func(context.Context) {
		var visits []lateVisits
		storeless := ask(c, (*plan.Planner).Storeless)
		if storeless <= writeWithin {
			clear(pulse)
		} else {
			for _, id := range c.heldRooms(func(r *room.Room) bool { return r.Attendance.AnyoneThere() }) {
				late := c.unstored(ask(c, func(p *plan.Planner, _ time.Duration) room.Room { r, _ := p.Room(id); return r }))
				pulse.note(id, c.config.Hub.Presence(id), c.config.Clock.Now(), late.Spans...)
				if len(late.Spans) > 0 {
					visits = append(visits, late)
				}
			}
		}
		if storeless > room.LeaveAfter {
			c.outage.Store(pulse.outage(storeless, c.config.Clock.Now()))
		}
		for late := range c.unbilled.Range {
			visits = append(visits, *late.(*lateVisits))
		}
		if pulse.write(c.config.DataDir); hasSaved || len(visits) > 0 {
			hasSaved = writeOwn(c.config.DataDir, unbilledFile, visits) != nil || len(visits) > 0
		}
	})
}

// recallUnbilled takes over the visits that the process before had saved, and reports whether there are any.
func (c *Cluster) recallUnbilled() bool {
	saved := readOwn[[]lateVisits](c.config.DataDir, unbilledFile)
	for _, late := range saved {
		c.unbilled.Store(&late, nil)
	}
	return len(saved) > 0
}

func (p ownPulse) note(id string, present room.Presence, at time.Time, unstored ...room.Span) {
	if p[id] == nil {
		p[id] = room.LastSeen{}
	}
	p[id].Note(present.Ready, room.MillisOf(at)) // Clients also has those whose places are only kept
	maps.Copy(p[id], firstAbsences(unstored))
}

// firstAbsences returns when each member's first visit ends. An estimate must stop there, since their later ones are billed from the spans.
func firstAbsences(spans []room.Span) room.LastSeen {
	ends := room.LastSeen{}
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b room.Span) int { return cmp.Compare(a.From, b.From) }) {
		if end, heard := ends[s.Member]; !heard || s.From.Time().Sub(end.Time()) <= room.LeaveAfter {
			ends[s.Member] = max(end, s.Until)
		}
	}
	return ends
}

func (p ownPulse) write(dir string) {
	if len(p) > 0 {
		_ = writeOwn(dir, ownPulseFile, p) // the next is as good
	}
}

func readOwnPulse(dir string) ownPulse { return readOwn[ownPulse](dir, ownPulseFile) }

func writeOwn(dir, name string, value any) error {
	if dir == "" {
		return nil
	}
	text, _ := json.Marshal(value) // it has only plain fields
	return durable.WritePrivate(filepath.Join(dir, name), text)
}

func readOwn[T any](dir, name string) (value T) {
	if dir != "" {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		_ = json.Unmarshal(text, &value) // most nodes have none
	}
	return value
}
