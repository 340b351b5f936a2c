package reach

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/media"
)

// link says whether a packet passes at a time.
type link func(at time.Duration) bool

func flapping(down, up time.Duration) link {
	return func(at time.Duration) bool { return at%(down+up) >= down }
}

func loses(share float64, seed uint64) link {
	random := rand.New(rand.NewPCG(seed, 1))
	return func(time.Duration) bool { return random.Float64() >= share }
}

const packetEvery = 10 * ms

// lossTrial is a client with a link to its owner, and one to the first standby.
type lossTrial struct {
	toOwner, toStandby link
	// A reply passes a link so long after its probe, and reaches the relay after rtt.
	returnsAfter, rtt time.Duration
	reportEvery       time.Duration
	// silencesCount adds the proof by silences, which long gaps between reports leave the room to.
	silencesCount bool
	seed          uint64
}

func ordinary(toOwner, toStandby link) lossTrial {
	return lossTrial{toOwner: toOwner, toStandby: toStandby, returnsAfter: UnheardEvery / 2, rtt: UnheardEvery / 2, reportEvery: 2 * UnheardEvery}
}

func (p lossTrial) wire(l link) *wire {
	return &wire{rtt: p.rtt, down: func(at time.Duration) bool { return !l(at) || !l(at+p.returnsAfter) }}
}

// play returns when the standby first has a proof by its share of replies, if it does, and the probes that this has added.
func (p lossTrial) play(lasts time.Duration) (provenAfter time.Duration, added int) {
	var owner Monitor
	var standby Losses
	var silences Silences
	random, began := rand.New(rand.NewPCG(p.seed, 3)), time.Now()
	soon := func(at time.Duration) time.Duration { return at + time.Duration(random.Int64N(int64(ProbeSpread))) }
	toOwner, toStandby := p.wire(p.toOwner), p.wire(p.toStandby)
	fedBack, reportAt := time.Duration(0), soon(0)
	var delivery media.Delivery
	for at := UnheardEvery; at < lasts; at += UnheardEvery {
		for ; reportAt <= at; reportAt += p.reportEvery {
			if !p.toOwner(reportAt) {
				continue
			}
			fedBack, delivery.Reported = reportAt, int(reportAt/packetEvery)
			for n := int(max(0, reportAt-p.reportEvery) / packetEvery); n < delivery.Reported; n++ {
				if p.toOwner(time.Duration(n) * packetEvery) {
					delivery.Confirmed++
				}
			}
		}
		now, contact := began.Add(at), toOwner.contact(at)
		contact.SinceFeedback, contact.SinceAny = at-fedBack, min(at-fedBack, contact.SinceAny)
		probed, unheard := owner.listen(now, contact, true)
		count, faint := owner.loss.listen(now, contact, probed, !owner.budget.rests(now))
		if owner.loss.media.due(now) {
			owner.loss.media.take(delivery)
		}
		if faint && !unheard {
			toOwner.probe(soon(at))
		} else if probed || faint {
			toOwner.probe(at)
		}
		if faint && !probed {
			added++
		}
		contact = toStandby.contact(at)
		if unheard && p.silencesCount && silences.Proves(now, contact) || faint && !unheard && standby.Proves(now, contact, count) {
			return at, added
		}
		if between, _ := silences.Between(now, contact); unheard || between {
			toStandby.probe(at)
			standby.probes++
		} else if faint {
			toStandby.probe(soon(at))
			standby.probes, added = standby.probes+1, added+1
		}
	}
	return 0, added
}

func runLoss(lasts time.Duration, toOwner, toStandby link) (provenAfter time.Duration, added int) {
	return ordinary(toOwner, toStandby).play(lasts)
}

func TestAnOwnerWhoseLinkFlapsFastIsFoundOutInTime(t *testing.T) {
	const ms = time.Millisecond
	for _, flap := range [][2]time.Duration{{160 * ms, 100 * ms}, {80 * ms, 45 * ms}, {140 * ms, 60 * ms}} {
		if after, _ := runLoss(time.Minute, flapping(flap[0], flap[1]), loses(0, 1)); after == 0 || after > 2200*ms {
			t.Errorf("down for %v and up for %v: proven after %v", flap[0], flap[1], after)
		}
	}
}

func TestEveryFastFlapIsFoundOutInTime(t *testing.T) {
	for _, p := range []lossTrial{
		ordinary(nil, nil),
		{returnsAfter: 0, rtt: 40 * ms, reportEvery: 50 * ms},
		{returnsAfter: 40 * ms, rtt: 40 * ms, reportEvery: 62 * ms},
		{returnsAfter: 0, rtt: 200 * ms, reportEvery: 62 * ms},
	} {
		for down := 80 * ms; down <= 160*ms; down += 40 * ms {
			for up := 40 * ms; up <= down; up += 20 * ms {
				for phase := time.Duration(0); phase < down+up; phase += 7 * ms {
					p.toOwner = func(at time.Duration) bool { return at < phase || flapping(down, up)(at-phase) }
					p.toStandby, p.silencesCount, p.seed = loses(0, 1), true, uint64(phase)
					if after, _ := p.play(10 * time.Second); after == 0 || after-phase > 2500*ms {
						t.Errorf("down for %v and up for %v from %v, with reports every %v: proven after %v, where zero is never", down, up, phase, p.reportEvery, after)
					}
				}
			}
		}
	}
}

func TestAFastFlapIsFoundOutInTimeOnALossyLink(t *testing.T) {
	knownbug.Expect(t, "short-flaps", func(t testing.TB) {
		for seed := range uint64(10) {
			own, from := loses(0.15, seed), time.Minute+time.Duration(seed)*time.Second
			p := ordinary(func(at time.Duration) bool { return own(at) && (at < from || flapping(80*ms, 80*ms)(at)) }, own)
			p.silencesCount, p.seed = true, seed
			if after, _ := p.play(from + 2500*ms); after < from {
				t.Errorf("a flap from %v on is not proven in time", from)
			}
		}
	})
}

// The two relays' probes pass a client's own link at different times, however closely they keep step.
func TestAClientsOwnFlapsMakeNoProofWhateverTheirPhase(t *testing.T) {
	for _, flap := range [][2]time.Duration{{20 * ms, 20 * ms}, {20 * ms, 60 * ms}, {40 * ms, 40 * ms}, {60 * ms, 60 * ms}, {80 * ms, 40 * ms}} {
		for later := 5 * ms; later < UnheardEvery; later += 5 * ms {
			own := flapping(flap[0], flap[1])
			p := ordinary(own, func(at time.Duration) bool { return own(at + later) })
			p.returnsAfter, p.reportEvery = 0, 62*ms
			if after, _ := p.play(10 * time.Minute); after > 0 {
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
		after, added := runLoss(lasts, links[0], links[1])
		if perSecond := float64(added) / lasts.Seconds(); after > 0 || perSecond > 5 {
			t.Errorf("%s: proven after %v, with %.1f more probes a second", name, after, perSecond)
		}
	}
}

// With one queue, the standby's probes share the losses of the media's flow. A queue for each flow serves them first.
func TestAClientsOwnFullQueueMakesNoProofIfItsRouterQueuesByFlow(t *testing.T) {
	const dropped = 0.3
	play := func(t testing.TB, toStandby func(seed uint64) link) {
		for seed := range uint64(10) {
			p := ordinary(loses(dropped, seed), toStandby(seed))
			p.silencesCount, p.seed = true, seed
			if after, _ := p.play(10 * time.Second); after > 0 {
				t.Errorf("seed %d: a sound owner is proven to fail after %v", seed, after)
			}
		}
	}
	t.Run("one queue", func(t *testing.T) {
		play(t, func(seed uint64) link { return loses(dropped, seed+100) })
	})
	t.Run("a queue for each flow", func(t *testing.T) {
		knownbug.Expect(t, "router-that-queues-by-flow", func(t testing.TB) {
			play(t, func(seed uint64) link { return loses(0, seed) })
		})
	})
}
