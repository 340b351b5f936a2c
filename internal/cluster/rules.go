package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
)

const (
	// complaintEvery is how often one member's word alone may move a room.
	complaintEvery = time.Minute
	// releaseAfter is how long an empty room keeps its relays and its share of
	// their capacity. It is placed again when someone joins.
	releaseAfter = time.Minute
)

// heed reports whether the complaints are enough to move a room, and if so notes
// them in it. Two members who agree are always believed.
func heed(r *room.Room, complaining []string, now time.Time) bool {
	recent := func(member string) bool { return now.Sub(r.Complained[member]).Abs() < complaintEvery }
	if len(complaining) == 0 || len(complaining) == 1 && recent(complaining[0]) {
		return false
	}
	if r.Complained == nil {
		r.Complained = map[string]time.Time{}
	}
	maps.DeleteFunc(r.Complained, func(member string, _ time.Time) bool { return !recent(member) })
	for _, member := range complaining {
		r.Complained[member] = now.UTC()
	}
	return true
}

// deaf reports whether a relay has stopped hearing three quarters of its people.
// That may be their outage or its own. A complaint tells which.
func deaf(unheard map[string][]string, people int) bool {
	silent := 0
	for _, members := range unheard {
		silent += len(members)
	}
	return len(unheard) > 1 && 4*silent >= 3*people
}

// dropDeparted takes out of a room the clients that the owner no longer has, and
// those that have left a former owner. It reports whether there were any.
func dropDeparted(r *room.Room, p signal.Presence, now time.Time) (changed bool) {
	before := len(r.Clients)
	r.Clients = slices.DeleteFunc(r.Clients, func(client string) bool { return !slices.Contains(p.Clients, client) })
	if len(r.Clients) < before {
		r.Used, changed = now.UTC(), true
	}
	for i := range r.Former {
		former := &r.Former[i]
		before := len(former.Clients)
		former.Clients = slices.DeleteFunc(former.Clients, func(client string) bool { return p.LeftBelow[client] > former.Epoch })
		changed = changed || len(former.Clients) < before
	}
	r.Former = slices.DeleteFunc(r.Former, func(f room.Former) bool { return len(f.Clients) == 0 })
	return changed
}

// dropFormer takes a relay off the list of former owners, for the epochs below one.
func dropFormer(r *room.Room, relay string, below uint64) (changed bool) {
	before := len(r.Former)
	r.Former = slices.DeleteFunc(r.Former, func(f room.Former) bool { return f.Relay == relay && f.Epoch < below })
	return len(r.Former) < before
}

// carriers lists the relays that may carry a room's media under a record of the
// given epoch or older. A later owner needs no telling: it serves the record that it swapped.
func carriers(r room.Room, epoch uint64) []string {
	var names []string
	if r.Epoch <= epoch && len(r.Clients) > 0 {
		names = append(names, r.Owner)
	}
	for _, former := range r.Former {
		if former.Epoch <= epoch && !slices.Contains(names, former.Relay) {
			names = append(names, former.Relay)
		}
	}
	return names
}

// silent reports whether no relay can be carrying the room's media.
func silent(r room.Room) bool { return len(r.Clients) == 0 && len(r.Former) == 0 }

// interrupted reports whether a room lost its owner in mid-lesson, and waits for its people.
func interrupted(r room.Room) bool { return len(r.Former) > 0 }

// unusedFor is the time since a room was made, changed, joined or left.
func unusedFor(r room.Room, now time.Time) time.Duration {
	return min(now.Sub(r.Created), now.Sub(r.Used))
}

// expired reports whether a room's record can go.
func expired(r room.Room, now time.Time, expiry time.Duration) bool {
	return silent(r) && (r.Closed || unusedFor(r, now) > expiry && now.After(r.Booked))
}
