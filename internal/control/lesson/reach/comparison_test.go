package reach

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestShortCutsInARowAddUp(t *testing.T) {
	const trials, leavesTimeToResume = 300, 2 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	for _, rtt := range []time.Duration{20 * ms, 70 * ms, 200 * ms} {
		var took []time.Duration
		for seed := range uint64(trials) {
			cuts := flaps(random, 250*ms, 470*ms, 100*ms, 400*ms, time.Minute).from(time.Second)
			at, _ := trial{toOwner: cuts, toStandby: clean, rtt: rtt, reportEvery: 100 * ms, seed: seed}.run(time.Minute)
			if took = append(took, at-time.Second); at == 0 {
				t.Fatalf("%v: no complaint", rtt)
			}
		}
		slices.Sort(took)
		if t.Logf("%v: median %v, p95 %v, worst %v", rtt, took[trials/2], took[trials*95/100], took[trials-1]); took[trials*95/100] > leavesTimeToResume {
			t.Error("too late")
		}
	}
	stalls := flaps(random, 250*ms, 300*ms, 100*ms, 400*ms, time.Minute).from(time.Second)
	if at, _ := (trial{toOwner: stalls, toStandby: clean, rtt: 20 * ms, reportEvery: 100 * ms, starved: true}).run(time.Minute); at > 0 {
		t.Error("the stalls of a relay that is short of CPU add up")
	}
}

func TestAClientsOwnTroubleNeverAddsUp(t *testing.T) {
	const lasts = 2 * time.Hour
	random := rand.New(rand.NewPCG(2, 2))
	burst, outage := bursts(random, lasts), flaps(random, 200*ms, 1500*ms, 50*ms, 900*ms, lasts)
	for name, own := range map[string]link{
		"15% loss":           loses(1-0.85*0.85, 2),
		"15% loss in bursts": burst,
		"outages":            outage,
		"outages and bursts": outage.and(burst),
	} {
		for _, rtts := range [][2]time.Duration{{20 * ms, 20 * ms}, {200 * ms, 200 * ms}, {120 * ms, 20 * ms}, {20 * ms, 120 * ms}} {
			if at, _ := (trial{toOwner: own, toStandby: own, rtt: rtts[0], nearer: rtts[0] - rtts[1], reportEvery: 100 * ms}).run(lasts); at > 0 {
				t.Errorf("%s, round trips of %v: a complaint after %v", name, rtts, at)
			}
		}
	}
}

func TestAnOwnerWhoseLinkFlapsFastIsFoundOutInTime(t *testing.T) {
	for _, flap := range [][2]time.Duration{{160 * ms, 100 * ms}, {80 * ms, 45 * ms}, {140 * ms, 60 * ms}} {
		if after, _ := ordinary(flapping(flap[0], flap[1]), clean).run(time.Minute); after == 0 || after > 2200*ms {
			t.Errorf("down for %v and up for %v: proven after %v", flap[0], flap[1], after)
		}
	}
}

func TestEveryFastFlapIsFoundOutInTime(t *testing.T) {
	for _, p := range []trial{
		ordinary(nil, nil),
		{returnsAfter: 0, rtt: 40 * ms, reportEvery: 50 * ms},
		{returnsAfter: 40 * ms, rtt: 40 * ms, reportEvery: 62 * ms},
		{returnsAfter: 0, rtt: 200 * ms, reportEvery: 62 * ms},
	} {
		for down := 80 * ms; down <= 160*ms; down += 40 * ms {
			for up := 40 * ms; up <= down; up += 20 * ms {
				for phase := time.Duration(0); phase < down+up; phase += 7 * ms {
					p.toOwner = func(at time.Duration) bool { return at < phase || flapping(down, up)(at-phase) }
					p.toStandby, p.seed = clean, uint64(phase)
					if after, _ := p.run(10 * time.Second); after == 0 || after-phase > 2500*ms {
						t.Errorf("down for %v and up for %v from %v, with reports every %v: proven after %v, where zero is never", down, up, phase, p.reportEvery, after)
					}
				}
			}
		}
	}
}

func TestAFastFlapIsFoundOutInTimeOnALossyLink(t *testing.T) {
	for seed := range uint64(10) {
		own, from := loses(0.15, seed), time.Minute+time.Duration(seed)*time.Second
		p := ordinary(func(at time.Duration) bool { return own(at) && (at < from || flapping(80*ms, 80*ms)(at)) }, own)
		p.seed = seed
		if after, _ := p.run(from + 2500*ms); after < from {
			t.Errorf("a flap from %v on is not proven in time", from)
		}
	}
}

func TestAFastFlapIsFoundOutInTimeThroughLongBursts(t *testing.T) {
	missed := 0
	for seed := range uint64(100) {
		const from = time.Minute
		own := flaps(rand.New(rand.NewPCG(seed, 9)), 10*ms, 150*ms, 0, 907*ms, 2*from)
		p := ordinary(own.and(flapping(80*ms, 80*ms).from(from)), own)
		p.seed = seed
		if after, _ := p.run(from + 2500*ms); after < from {
			missed++
		}
	}
	knownbug.Over(t, "short-flaps", "the count of flaps, of 100, that are not proven in time", missed, 0, 3)
}

// The two relays' probes pass a client's own link at different times, however closely they keep step.
func TestAClientsOwnFlapsMakeNoProofWhateverTheirPhase(t *testing.T) {
	for _, flap := range [][2]time.Duration{{20 * ms, 20 * ms}, {20 * ms, 60 * ms}, {40 * ms, 40 * ms}, {60 * ms, 60 * ms}, {80 * ms, 40 * ms}} {
		for later := 5 * ms; later < UnheardEvery; later += 5 * ms {
			own := flapping(flap[0], flap[1])
			p := ordinary(own, func(at time.Duration) bool { return own(at + later) })
			p.returnsAfter, p.reportEvery = 0, 62*ms
			if after, _ := p.run(10 * time.Minute); after > 0 {
				t.Errorf("down for %v and up for %v, with the standby %v behind: proven after %v", flap[0], flap[1], later, after)
			}
		}
	}
}

func TestAClientsOwnBadLinkMakesNoProofAndFewProbes(t *testing.T) {
	const lasts = time.Hour
	outages, fast := flapping(2*time.Second, 3*time.Second), flapping(160*time.Millisecond, 100*time.Millisecond)
	for name, links := range map[string][2]link{
		"15% loss": {loses(0.15, 1), loses(0.15, 2)},
		"30% loss": {loses(0.3, 1), loses(0.3, 2)},
		"outages":  {outages, outages},
		"flaps":    {fast, fast},
	} {
		p := ordinary(links[0], links[1])
		after, sent := p.run(lasts)
		p.starved = true // so that it has no runs
		_, inSilences := p.run(lasts)
		if perSecond := sent.perSecond(0, lasts) - inSilences.perSecond(0, lasts); after > 0 || perSecond > 5 {
			t.Errorf("%s: proven after %v, with %.1f more probes a second", name, after, perSecond)
		}
	}
}

// With one queue, the standby's probes share the losses of the media's flow. A queue for each flow serves them first.
// This one is too short to show as a delay.
func TestAClientsOwnFullQueueMakesNoProofIfItsRouterQueuesByFlow(t *testing.T) {
	const dropped = 0.3
	run := func(t testing.TB, toStandby func(seed uint64) link) {
		for seed := range uint64(10) {
			p := ordinary(loses(dropped, seed), toStandby(seed))
			p.seed = seed
			if after, _ := p.run(10 * time.Second); after > 0 {
				t.Errorf("seed %d: a healthy owner is proven to fail after %v", seed, after)
			}
		}
	}
	t.Run("one queue", func(t *testing.T) {
		run(t, func(seed uint64) link { return loses(dropped, seed+100) })
	})
	t.Run("a queue for each flow", func(t *testing.T) {
		knownbug.Expect(t, "router-that-queues-by-flow", func(t testing.TB) {
			run(t, func(seed uint64) link { return loses(0, seed) })
		})
	})
}
