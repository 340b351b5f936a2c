package capacity

// targetBusy is the share of its cores that a full relay's shards use. The promises are given up to it.
const targetBusy = 0.75

// The reserves: journal/short-of-cpu.md.
const (
	// batchReserve is the part of a shard's work that its longest Cadence can be counted on to save.
	batchReserve = 1.0 / 6
	// rivalReserve is the part of each core that others may take, just when a neighbour dies.
	rivalReserve = 1.0 / 3
	// leastSpare, as a share of the cores, lets people in and out of a saturated relay.
	leastSpare = 0.03
	// leastLeft, in cores, is what the store's member and signalling take from a shard that never sleeps,
	// in a takeover or a crowd. That does not shrink with the relay.
	leastLeft = 0.28
)

// The other thresholds follow from those.
const (
	// saturated is the load that the longest Cadence brings back to the target.
	saturated = targetBusy / (1 - batchReserve)
	// takeoverBusy is the load that lessons which have begun may bring. They get half of that reserve.
	takeoverBusy = (targetBusy + saturated) / 2
	// survivedBusy is what admission lets a death bring.
	survivedBusy = (saturated - leastSpare) * (1 - rivalReserve)
	// mostBusy leaves a shard the time to catch up after a collection. Joins and paused videos get only the time below it.
	mostBusy = (saturated + 1) / 2
)
