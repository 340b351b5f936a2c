package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// ReportLag is how long a placement takes to show in its owner's pongs.
	ReportLag = 300 * time.Millisecond
	// writeLag bounds the wait for a write that admits a lesson here.
	writeLag = 3 * time.Second

	// A relay keeps a client that has reached it, unless it is this much, or its largest room, fuller than
	// another. That saves the client a connection, and the store a write. It is half the difference at which running rooms are evened out.
	keptShare, keptStreams = evenShare, evenStreams
	// Every neighbour of the emptiest relay would send it all their lessons, and it would be too swamped to report them.
	// So of the choices in rushOver, a peer gets fairTimes its share, or leastSent, while another has space.
	rushOver, fairTimes, leastSent = time.Second, 2, 2
)

// cost is a room's outgoing video streams with every member present.
func cost(r room.Room) int { return max(capacity.Streams(r.Headcount()), 2) }

// admissionLimit leaves space for one dead neighbour's share, when the rooms of
// each relay are spread over the given number of standbys.
func admissionLimit(capacity, standbys int) int {
	if standbys == 0 {
		return capacity
	}
	return capacity * standbys / (standbys + 1)
}

// lending raises a number of streams by what rooms of so many can lend while one person waits in each. That is their
// video, which gives way if too many classes come. An operator's bound may be for the network, so it is never passed.
func (p *Planner) lending(streams, waiting int) int {
	return p.bounded(streams + int(float64(waiting)*(1-capacity.SoundShare)))
}

// candidate is a relay that takes new rooms.
type candidate struct {
	name            string
	reserved, limit int
	largest         int // of its rooms
	cores           float64
	distance        int     // from the room's region
	shunned         bool    // it is chosen only if no other has space
	strain          float64 // as in its report
	closed          bool    // it takes no lesson just now
	jammed          bool    // as in its report
	reached         bool    // it is the one that chooses, and the client has reached it
}

// rank puts a far relay before one that is shunned.
func (c candidate) rank() int {
	const pastAnyDistance = 100
	if c.shunned {
		return c.distance + pastAnyDistance
	}
	return c.distance
}

// nearestWithSpace leaves out the candidates that are farther than one whose report has space for a room.
func nearestWithSpace(candidates []candidate, cost int) []candidate {
	nearest := math.MaxInt
	for _, c := range candidates {
		if !c.shunned && !c.closed && c.reserved+cost <= c.limit {
			nearest = min(nearest, c.distance)
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return c.distance > nearest })
}

// placer chooses owners. It remembers its recent choices, which reports do not show yet.
type placer struct {
	recent  map[string]placed // by room
	pending map[string]int    // streams, by relay
	expired time.Duration
	// writeTakes is as in Health.
	writeTakes time.Duration
	lately     []placed // the choices of the last rushOver, in order
}

type placed struct {
	relay string
	cost  int
	until time.Duration
	from  room.Tenure
}

func newPlacer() *placer {
	return &placer{recent: map[string]placed{}, pending: map[string]int{}}
}

// choose returns the least loaded of the nearest candidates with space for a room, if there is one.
func (p *placer) choose(now time.Duration, roomID string, cost int, candidates []candidate) (owner string) {
	p.reported(roomID)
	p.expire(now)
	var best *candidate
	var lowest float64
	swamped := p.swamped(now, candidates)
	rank := func(c *candidate) int {
		if !c.reached && swamped(*c) {
			return 2*c.rank() + 1
		}
		return 2 * c.rank()
	}
	for i, c := range candidates {
		if c.closed || p.hasUsedPace(c, len(candidates)) {
			continue
		}
		load := float64(c.reserved + p.pending[c.name])
		if int(load)+cost > c.limit {
			continue
		}
		if c.reached {
			load = load*(1-keptShare) - float64(max(keptStreams, c.largest))
		}
		if load /= c.cores; best == nil || cmp.Or(rank(&c)-rank(best), cmp.Compare(load, lowest)) < 0 {
			best, lowest = &candidates[i], load
		}
	}
	if best == nil {
		return ""
	}
	lag := min(ReportLag+2*p.writeTakes, writeLag) // it waits for one write, and is in the next
	if best.reached {
		lag = writeLag
	}
	p.hold(roomID, placed{relay: best.name, cost: cost, until: now + lag})
	p.lately = append(p.lately, placed{relay: best.name, cost: cost, until: now + rushOver})
	return best.name
}

func (p *placer) hold(roomID string, choice placed) {
	p.recent[roomID] = choice
	p.pending[choice.relay] += choice.cost
}

// release forgets a room's choice, and returns it if it could still stand. It cannot once the room has had another owner.
func (p *placer) release(now time.Duration, r room.Room) placed {
	choice := p.recent[r.ID]
	if p.reported(r.ID); now >= choice.until || choice.cost != cost(r) || choice.from != r.Tenure() {
		return placed{}
	}
	return choice
}

// noteFrom notes the record for which a room's choice was made.
func (p *placer) noteFrom(r room.Room) {
	if choice, ok := p.recent[r.ID]; ok {
		choice.from = r.Tenure()
		p.recent[r.ID] = choice
	}
}

// swamped tells which relays have had their part of the latest choices.
func (p *placer) swamped(now time.Duration, among []candidate) func(candidate) bool {
	p.lately = slices.DeleteFunc(p.lately, func(choice placed) bool { return now >= choice.until })
	sent := map[string]float64{}
	for _, choice := range p.lately {
		sent[choice.relay]++
	}
	var cores float64
	for _, c := range among {
		cores += c.cores
	}
	return func(c candidate) bool {
		return sent[c.name] >= max(leastSent, fairTimes*float64(len(p.lately))*c.cores/cores)
	}
}

// hasUsedShare reports whether a peer has been sent this relay's part of its free space, since its report.
// Every node with a crowd would otherwise fill all of it, and the excess would go from relay to relay, for a write and a dial each time.
func (p *placer) hasUsedShare(c candidate, senders int) bool {
	return !c.reached && p.pending[c.name]*senders > c.limit-c.reserved
}

// hasUsedPace reports whether a strained peer has had this relay's part of its pace. It would pass more on, for a write each.
func (p *placer) hasUsedPace(c candidate, senders int) bool {
	if c.reached || c.strain == 0 {
		return false
	}
	left := paceOf(c.cores, c.strain) * rushOver.Seconds() / float64(senders)
	for _, choice := range p.lately {
		if choice.relay == c.name {
			left -= float64(choice.cost)
		}
	}
	return left <= 0
}

// reported forgets a choice, because its owner's report now covers it.
func (p *placer) reported(roomID string) {
	if choice, ok := p.recent[roomID]; ok {
		add(p.pending, choice.relay, -choice.cost)
		delete(p.recent, roomID)
	}
}

// found forgets a choice whose write has lost. A client dials several nodes, and each may have chosen itself.
func (p *placer) found(roomID, owner string) {
	if p.recent[roomID].relay != owner {
		p.reported(roomID)
	}
}

func (p *placer) expire(now time.Duration) {
	if now-p.expired < ReportLag/10 {
		return // a rush need not look through them at each join
	}
	p.expired = now
	for id, choice := range p.recent {
		if now >= choice.until {
			p.reported(id)
		}
	}
}
