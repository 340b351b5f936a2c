package turn

import (
	"cmp"
	"slices"
	"time"
)

// journal/bonded-turn.md has the measurements behind these.
const (
	// turnTime gives a connection two or three packets, which is all that its window holds after a loss.
	turnTime = 10 * time.Millisecond
	// leastToSpread is the fewest connections among which a stalled one can be avoided.
	leastToSpread = 3
	// spreadFor is how long after a loss the connections take turns. Otherwise one carries everything, in order.
	spreadFor = 30 * time.Second
	// steerFor outlasts the gap between a shard's signs of life. Steering for longer would pass for one.
	steerFor = 300 * time.Millisecond

	// The client's kernel may be holding packets if a turn has brought none, or if the last to come was overtaken.
	// The connection then goes so much further back in the line, for each of up to mostUnheard turns.
	unheardRest, overtakenRest = 100 * time.Millisecond, 300 * time.Millisecond
	mostUnheard                = 8
)

// condition is how a packet would fare on a connection now, from best to worst.
type condition uint8

const (
	free    condition = iota
	heldUp            // it would wait behind a lost one, or the client's packets would
	full              // it would wait for room in TCP's window
	blocked           // another is waiting for that already, or the connection has closed
)

// carrier is a connection.
type carrier interface {
	comparable
	// inspect also returns a count that grows with each loss.
	inspect() (_ condition, losses uint32)
}

// rotation chooses the connection of a bond that carries the next packet. The client answers by the same one.
// Its methods return the zero carrier while it has none.
type rotation[C carrier] struct {
	seats           []*seat[C]
	turn            *seat[C]
	network         uint32
	mediaAt, lossAt time.Duration
}

type seat[C carrier] struct {
	carrier           C
	turnAt, drainedAt time.Duration
	unheard           int // turns since anything came by it
	losses            uint32
}

func (s *seat[C]) restedAt() time.Duration {
	return max(s.drainedAt, s.turnAt+time.Duration(s.unheard)*unheardRest)
}

func (r *rotation[C]) find(c C) int {
	return slices.IndexFunc(r.seats, func(s *seat[C]) bool { return s.carrier == c })
}

// add keeps to one of the client's network interfaces, since Chromium starts its bandwidth estimate afresh at each change.
func (r *rotation[C]) add(c C, network uint32) {
	if len(r.seats) == 0 {
		r.network = network
	}
	if network == r.network && r.find(c) < 0 {
		r.seats = append(r.seats, &seat[C]{carrier: c})
	}
}

func (r *rotation[C]) remove(c C) {
	if i := r.find(c); i >= 0 {
		if r.turn == r.seats[i] {
			r.turn = nil
		}
		r.seats = slices.Delete(r.seats, i, i+1)
	}
}

// heard takes each packet from the client.
func (r *rotation[C]) heard(now time.Duration, c C, overtaken bool) {
	if i := r.find(c); i >= 0 {
		s := r.seats[i]
		if s.unheard, s.drainedAt = 0, 0; overtaken {
			s.drainedAt = now + overtakenRest
		}
	}
}

// noteLoss starts the turns, or prolongs them.
func (r *rotation[C]) noteLoss(now time.Duration) { r.lossAt = now }

func (r *rotation[C]) spreads(now time.Duration) bool {
	return len(r.seats) >= leastToSpread && r.lossAt != 0 && now-r.lossAt < spreadFor
}

// carry is next, for a packet of the shard's.
func (r *rotation[C]) carry(now time.Duration) C {
	r.mediaAt = now
	return r.next(now)
}

// current is for a packet that does not steer the client.
func (r *rotation[C]) current(now time.Duration) C {
	if r.turn != nil {
		return r.turn.carrier
	}
	return r.next(now)
}

// steerAt is when to begin the next turn if the shard has sent nothing by then, or zero for never.
func (r *rotation[C]) steerAt(now time.Duration) time.Duration {
	if r.turn == nil || !r.spreads(now) || now-r.mediaAt > steerFor {
		return 0
	}
	return r.turn.turnAt + 2*turnTime
}

// next ends the turn if it is over. The next goes to the connection in the best condition that has rested longest.
func (r *rotation[C]) next(now time.Duration) (none C) {
	if len(r.seats) == 0 {
		return none
	}
	if r.turn != nil {
		if found := r.inspect(now, r.turn); !r.spreads(now) || found == free && now-r.turn.turnAt < turnTime {
			return r.turn.carrier
		}
	}
	slices.SortFunc(r.seats, func(a, b *seat[C]) int { return cmp.Compare(a.restedAt(), b.restedAt()) })
	best := blocked + 1
	for _, s := range r.seats {
		if found := r.inspect(now, s); found < best {
			if r.turn, best = s, found; best == free {
				break
			}
		}
	}
	r.turn.turnAt, r.turn.unheard = now, min(r.turn.unheard+1, mostUnheard)
	return r.turn.carrier
}

func (r *rotation[C]) inspect(now time.Duration, s *seat[C]) condition {
	found, losses := s.carrier.inspect()
	if losses > s.losses {
		s.losses = losses
		r.noteLoss(now)
	}
	return found
}
