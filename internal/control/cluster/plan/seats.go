package plan

import (
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Each person has a connection with their room's owner, and one with its first standby. So a relay's limit on
// connections bounds its lessons too. A seat is one person of a running room that it owns, present or not.

func seatsOf(r room.Room) int {
	seated, watchers := r.Headcount()
	return max(seated+watchers, 1)
}

// seats is the most people that this relay has connections for, or zero if that is not known.
func (p *Planner) seats() int {
	if p.sharers == 0 {
		return p.health.MaxConnections
	}
	return (p.health.MaxConnections + 1) / 2
}

// reportSeats leaves the slack for a death. A relay that has no seats left says so in its Limit too, which is all that older nodes read.
func (p *Planner) reportSeats(r *detect.Report) {
	const pair = 2
	if p.health.MaxConnections == 0 {
		return
	}
	r.Seats, r.SeatLimit = p.rooms.seats, max(admissionLimit(p.seats(), p.sharers), pair)
	r.StandbyFull = p.health.StandbyFull
	if free := r.SeatLimit - r.Seats; free < pair {
		r.Limit = max(0, min(r.Limit, r.Reserved+free))
	}
}

// limitWithSeats is a relay's Limit for rooms like this one.
func limitWithSeats(relay detect.Report, r room.Room) int {
	if relay.SeatLimit == 0 {
		return relay.Limit
	}
	return min(relay.Limit, relay.Reserved+(relay.SeatLimit-relay.Seats)*cost(r)/seatsOf(r))
}
