package reach

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const (
	ms          = time.Millisecond
	packetEvery = 10 * ms
)

// link says whether a packet passes at a time.
type link func(at time.Duration) bool

func clean(time.Duration) bool { return true }

func flapping(down, up time.Duration) link {
	return func(at time.Duration) bool { return at%(down+up) >= down }
}

func loses(share float64, seed uint64) link {
	random := rand.New(rand.NewPCG(seed, 1))
	return func(time.Duration) bool { return random.Float64() >= share }
}

// flaps is down and up by turns, for times between the given ones.
func flaps(random *rand.Rand, leastDown, mostDown, leastUp, mostUp, until time.Duration) link {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(random.Int64N(int64(most-least)+1))
	}
	var edges []time.Duration
	for at := between(0, 100*ms); at < until; {
		edges = append(edges, at, at+between(leastDown, mostDown))
		at = edges[len(edges)-1] + between(leastUp, mostUp)
	}
	return func(at time.Duration) bool { i, _ := slices.BinarySearch(edges, at); return i%2 == 0 }
}

// bursts loses 15% each way, in bursts of 10 to 150 ms.
func bursts(random *rand.Rand, until time.Duration) link {
	return flaps(random, 10*ms, 150*ms, 0, 907*ms, until).and(flaps(random, 10*ms, 150*ms, 0, 907*ms, until))
}

func (l link) and(other link) link {
	return func(at time.Duration) bool { return l(at) && other(at) }
}

// from is clean until a time, at which l begins.
func (l link) from(start time.Duration) link {
	return func(at time.Duration) bool { return at < start || l(at-start) }
}

// wire is one relay's path to a client, on a simulated clock.
type wire struct {
	trial
	link    link
	flying  []time.Duration
	heardAt time.Duration
	replies uint64
	probes  []time.Duration
}

func (w *wire) probe(at time.Duration) {
	if w.probes = append(w.probes, at); w.link(at) && w.link(at+w.returnsAfter) {
		w.flying = append(w.flying, at+w.rtt)
		slices.Sort(w.flying)
	}
}

func (w *wire) contact(now time.Duration) Contact {
	for ; len(w.flying) > 0 && w.flying[0] <= now; w.flying = w.flying[1:] {
		w.heardAt, w.replies = w.flying[0], w.replies+1
	}
	return Contact{SinceAny: now - w.heardAt, SinceMove: time.Hour, RoundTrip: w.rtt, Replies: w.replies}
}

// trial is a client with a link to its owner, and one to the first standby.
type trial struct {
	toOwner, toStandby link
	// A reply passes a link so long after its probe. It reaches the owner after rtt, and the standby sooner by nearer.
	returnsAfter, rtt, nearer time.Duration
	reportEvery               time.Duration // zero for a client that gets no media
	starved                   bool
	goesOn                    bool // after a proof
	seed                      uint64
}

func ordinary(toOwner, toStandby link) trial {
	return trial{toOwner: toOwner, toStandby: toStandby, returnsAfter: UnheardEvery / 2, rtt: UnheardEvery / 2, reportEvery: 2 * UnheardEvery}
}

// probes are the times of both relays'.
type probes []time.Duration

func (p probes) perSecond(from, until time.Duration) float64 {
	within := slices.DeleteFunc(slices.Clone(p), func(at time.Duration) bool { return at < from || at >= until })
	return float64(len(within)) / (until - from).Seconds()
}

// run returns when the standby first has a proof, or zero.
func (p trial) run(lasts time.Duration) (provenAt time.Duration, sent probes) {
	var owner Monitor
	var standby Witness
	random, began := rand.New(rand.NewPCG(p.seed, 3)), time.Now()
	soon := func(at time.Duration) time.Duration { return at + time.Duration(random.Int64N(int64(UnheardEvery))) }
	toOwner, toStandby := wire{trial: p, link: p.toOwner}, wire{trial: p, link: p.toStandby}
	toStandby.rtt -= p.nearer
	fedBack, reportAt := time.Duration(0), soon(0)
	var delivery media.Delivery
	for at := UnheardEvery; at < lasts && (provenAt == 0 || p.goesOn); at += UnheardEvery {
		for ; p.reportEvery > 0 && reportAt <= at; reportAt += p.reportEvery {
			if p.toOwner(reportAt) {
				fedBack, delivery = reportAt, p.report(reportAt, delivery)
			}
		}
		now, contact := began.Add(at), toOwner.contact(at)
		contact.SinceFeedback, contact.SinceAny = at-fedBack, min(at-fedBack, contact.SinceAny)
		turn := owner.Turn(now, contact, !p.starved)
		if turn.Sample {
			owner.Delivered(delivery)
		}
		leaves, count := func() time.Duration { return at }, (*Count)(nil)
		if turn.Lossy {
			leaves, count = func() time.Duration { return soon(at) }, &turn.Count
		}
		for i := 0; turn.Probe && i < turn.Count.PerTurn(); i++ {
			toOwner.probe(leaves())
		}
		if !turn.Unheard && !turn.Lossy {
			continue
		}
		probe, proven := standby.Report(now, toStandby.contact(at), count)
		for i := 0; probe && i < turn.Count.PerTurn(); i++ {
			toStandby.probe(leaves())
		}
		if proven {
			provenAt = at
		}
	}
	return provenAt, append(toOwner.probes, toStandby.probes...)
}

// report adds what a client's report says of the media since its last.
func (p trial) report(at time.Duration, delivery media.Delivery) media.Delivery {
	delivery.Reported = int(at / packetEvery)
	for n := int(max(0, at-p.reportEvery) / packetEvery); n < delivery.Reported; n++ {
		if p.toOwner(time.Duration(n) * packetEvery) {
			delivery.Confirmed++
		}
	}
	return delivery
}
