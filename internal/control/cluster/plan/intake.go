package plan

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A relay takes new lessons only as fast as its own delay allows. Delay builds up strain, each unit of which halves its pace,
// and calm takes that away again. Lessons that have begun never wait, but use the pace up. See journal/intake.md.
const (
	// fullPace is in streams a second for each core, and nearly four times the peak's. A relay with no strain at all has no bound.
	fullPace = 50
	// Strain changes by these in a second: behind a long queue, with loss alone, while the relay is short in any other way, and in calm.
	queueStrain, lossStrain, shortStrain, calmStrain = 4, 1, 0.5, -0.5
	// What rationing saves is the slack for a death. So calm counts for only this much meanwhile, and a spent relay takes nobody.
	rationedCalm = 0.25
	// The heartbeats' delay counts from calmDelay, and in full from longDelay.
	calmDelay, longDelay = 40 * time.Millisecond, 100 * time.Millisecond
	// Clients' queues count from calmPlaces, since some are their own, and in full from mostPlaces.
	calmPlaces = 0.3
	// From spentStrain on, a relay takes too few for a crowd to wait for it.
	spentStrain, mostStrain = 4, 6
)

func paceOf(cores, strain float64) float64 { return fullPace * cores * math.Exp2(-strain) }

// intake bounds the growth of a relay's load.
type intake struct {
	strain float64
	halted bool
	// ceiling is in streams. It rises at the pace, and leads the load by a second of that at most.
	ceiling, pace float64
	at            time.Duration // of the last update
}

// note is due every detect.PingEvery. A relay that has stood still for longer has learnt nothing meanwhile.
func (in *intake) note(now time.Duration, strainPerSecond, cores float64, load int) {
	elapsed := min(now-in.at, 2*detect.PingEvery).Seconds()
	wasFree := in.strain == 0
	in.at, in.strain = now, min(max(in.strain+strainPerSecond*elapsed, 0), mostStrain)
	if wasFree {
		in.ceiling = float64(load)
	}
	in.pace = paceOf(cores, in.strain)
	in.ceiling = min(max(in.ceiling+in.pace*elapsed, float64(load)-paceOf(cores, 0)), float64(load)+in.pace)
}

// leads reports whether the ceiling is above a load by more than so many seconds of the pace.
func (in *intake) leads(load int, seconds float64) bool {
	return !in.halted && (in.strain == 0 || in.ceiling-float64(load) > in.pace*seconds)
}

func (p *Planner) noteIntake(now time.Duration) {
	rate := calmStrain
	if p.health.People >= leastLoad {
		byHeartbeats := float64(p.Peers.OwnDelay(now)-calmDelay) / float64(longDelay-calmDelay)
		byClients := (p.health.QueuedPlaces - calmPlaces) / (mostPlaces - calmPlaces)
		rate += (queueStrain - calmStrain) * min(max(byHeartbeats, byClients, 0), 1)
	}
	switch {
	case p.network.overflowing || p.OwnQueue(now) > 0:
		rate = queueStrain
	case p.network.full && p.network.overflow.present(now):
		rate = max(rate, lossStrain)
	case p.network.full || p.shortage.present(now) && p.health.People > 0:
		rate = max(rate, shortStrain)
	}
	// A spent relay does not wait to see whether a new queue is a hitch.
	isSpent := p.intake.strain >= spentStrain
	rations := p.rations(now, isSpent || !p.health.Brief) && p.network.remembered(now)
	if rate < 0 && rations {
		rate *= rationedCalm
	}
	p.intake.halted = p.network.full || p.health.QueuedPlaces >= mostPlaces || rations && isSpent
	p.intake.note(now, rate, p.cores(), p.rooms.reserved-p.rooms.awaited)
}

// takesNow reports whether a lesson may begin here. No report has a say in that.
func (p *Planner) takesNow() bool {
	return p.intake.leads(p.rooms.reserved-p.rooms.awaited+p.placer.pending[p.self.Name], 0)
}

// invites reports whether peers may send lessons here. They get only what this relay's own dials leave of its pace.
func (p *Planner) invites() bool { return p.intake.leads(p.rooms.reserved, 0.5) }

// Brimful reports whether this relay's network has no room for more than it carries now.
func (p *Planner) Brimful(now time.Duration) bool {
	return p.intake.strain >= spentStrain && p.network.choked(now)
}
