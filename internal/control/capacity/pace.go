package capacity

import "time"

const (
	// recently is a few ticks. Work that crowds a shard out must stop before a frame is late.
	recently = 25 * time.Millisecond
	// halvesAt is a wait for the processor that is still far below the silence that means a relay's death.
	halvesAt = 10 * time.Millisecond
	// saved is how much spare time may be spent at once: a few ticks' worth.
	saved = 20 * time.Millisecond
	// owed bounds the debt, so that a dead neighbour's standby sessions do not shut the door for seconds.
	owed = 250 * time.Millisecond
)

// Pressure is the share of the last few ticks in which a shard was awake. Unlike its
// CPU time, it rises when other work takes the processor.
type Pressure float64

// After counts one stretch of work and the sleep that followed it.
func (p Pressure) After(awake, asleep time.Duration) Pressure {
	if awake+asleep <= 0 {
		return p
	}
	approach(&p, Pressure(awake)/Pressure(awake+asleep), awake+asleep, recently)
	return p
}

// Spare is how many cores are free, given those that the shards can use, how many of them other processes have Left, the shards' summed
// Pressure and CPU, and how long other work now waits for a processor. Further cores do not count, since they may well be another process's.
func Spare(cores, left float64, shards int, pressure, cpu float64, queueing time.Duration) float64 {
	busy := max(pressure/float64(shards), cpu/left)
	crowding := float64(queueing) / float64(halvesAt)
	return max(left*(mostBusy-busy)/(1+crowding*crowding), cores*leastSpare)
}

// Purse saves up spare time, and spends it on work other than media. Prices need only be
// rough: work that takes more than it paid for raises the Pressure, and then less is spare.
type Purse struct {
	credit, at time.Duration
}

// Wait says how long it is until more work may begin, or until it is worth asking again. Spare is in cores.
func (p *Purse) Wait(now time.Duration, spare float64) time.Duration {
	worth := func(d time.Duration) time.Duration { return time.Duration(float64(d) * spare) }
	p.credit, p.at = min(max(p.credit, -worth(owed))+worth(min(now-p.at, time.Hour)), worth(saved)), now
	if p.credit < 0 {
		return min(time.Duration(float64(-p.credit)/spare)+1, saved)
	}
	return 0
}

// Charge pays for work, if need be from time to come.
func (p *Purse) Charge(price time.Duration) { p.credit -= price }
