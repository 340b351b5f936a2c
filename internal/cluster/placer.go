package cluster

import (
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// reportLag is how long a placement takes to show in its owner's pongs.
const reportLag = 300 * time.Millisecond

// reachedBonus is the share of its limit by which a relay may be fuller than another,
// and still keep a client that it has. That saves a write, and the client a connection.
const reachedBonus = 0.02

// cost is a room's outgoing video streams with every member present.
func cost(r room.Room) int {
	n := max(len(r.Members), 2)
	return n * (n - 1)
}

// admissionLimit leaves space for one dead neighbour's share, when the rooms of
// each relay are spread over the given number of standbys.
func admissionLimit(capacity, standbys int) int {
	if standbys == 0 {
		return capacity
	}
	return capacity * standbys / (standbys + 1)
}

// candidate is a relay that takes new rooms.
type candidate struct {
	name            string
	reserved, limit int
	shunned         bool // it is chosen only if no other has space
	reached         bool // a client is joining through it
}

// placer chooses owners. It remembers its recent choices, which reports do not show yet.
type placer struct {
	recent  map[string]placed // by room
	order   []string          // rooms, the oldest choice first
	pending map[string]int    // streams, by relay
}

type placed struct {
	relay string
	cost  int
	at    time.Duration
}

func newPlacer() *placer { return &placer{recent: map[string]placed{}, pending: map[string]int{}} }

// choose returns the least loaded candidate with space for a room. If there is
// none, soon says that one may have space once the reports have caught up.
func (p *placer) choose(now time.Duration, roomID string, cost int, candidates []candidate) (owner string, soon bool) {
	p.reported(roomID)
	p.expire(now)
	var lowest float64
	for _, c := range candidates {
		soon = soon || c.reserved+cost <= c.limit
		after := c.reserved + p.pending[c.name] + cost
		share := float64(after) / float64(c.limit)
		if c.shunned {
			share++
		}
		if c.reached {
			share -= reachedBonus
		}
		if after <= c.limit && (owner == "" || share < lowest) {
			owner, lowest = c.name, share
		}
	}
	if owner != "" {
		p.recent[roomID] = placed{owner, cost, now}
		p.order = append(p.order, roomID)
		p.pending[owner] += cost
	}
	return owner, soon
}

// reported forgets a choice, because its owner's report now covers it.
func (p *placer) reported(roomID string) {
	if choice, ok := p.recent[roomID]; ok {
		p.pending[choice.relay] -= choice.cost
		delete(p.recent, roomID)
	}
}

func (p *placer) expire(now time.Duration) {
	for ; len(p.order) > 0; p.order = p.order[1:] {
		if choice, ok := p.recent[p.order[0]]; ok && now-choice.at < reportLag {
			return
		}
		p.reported(p.order[0])
	}
}
