package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// shortQueue is that of a network which drops its excess almost at once.
const shortQueue = 20 * ms

var longQueues = []time.Duration{200 * ms, time.Second}

// onCards is a scenario. Limit lets every card send a share of what its first lessons need.
type onCards func(w *world, limit func(share float64))

// shareCards gives each relay 20 pairs, and one queue for all that it sends.
func (w *world) shareCards(depth time.Duration) (limit func(share float64)) {
	w.fillWithPairs(20)
	w.promised = false
	calm := map[*node]int{}
	for _, n := range w.nodes {
		const heartbeats = 20 // a second, for each peer
		n.shared, n.depth, calm[n] = true, depth, n.process.people*personPackets+heartbeats*(len(w.nodes)-1)
	}
	return func(share float64) {
		for n, packets := range calm {
			n.packetLimit = share * float64(packets)
		}
	}
}

func (scenario onCards) play(w *world, depth time.Duration) {
	scenario(w, w.shareCards(depth))
	if w.expectAllPlaying(); w.mistaken > 0 {
		w.violate("mistaken", "%d rooms were taken from sound relays as dead", w.mistaken)
	}
	if queue := w.longestQueue(); queue > longQueue {
		w.violate("collapse", "a queue of %v remains", queue)
	}
}

// onSharedCards plays a scenario as subtests named DEPTH/SEED.
func onSharedCards(t *testing.T, relays, zones int, depths []time.Duration, scenario onCards) {
	skipUnderRace(t)
	t.Parallel()
	for _, depth := range depths {
		for i := range uint64(*times) {
			t.Run(fmt.Sprint(depth, "/", *firstSeed+i), func(t *testing.T) {
				t.Parallel()
				w := newWorld(*firstSeed+i, relays, zones, 600)
				w.tracing = *traceTo != ""
				scenario.play(w, depth)
				report(t, w)
			})
		}
	}
}

func (w *world) longestQueue() (longest time.Duration) {
	for _, n := range w.nodes {
		if n.running() {
			longest = max(longest, n.queue)
		}
	}
	return longest
}

// longestOutageIn runs for a while, and returns the longest time for which the store had no quorum.
func (w *world) longestOutageIn(d time.Duration) (longest time.Duration) {
	for end, upAt := w.now+d, w.now; w.now < end; w.run(50 * ms) {
		if longest = max(longest, w.now-upAt); w.store.serves(w.store.leader) {
			upAt = w.now
		}
	}
	return longest
}

func TestADipInEveryNetworkIsSatOut(t *testing.T) {
	onSharedCards(t, 5, 1, longQueues, func(w *world, limit func(float64)) {
		limit(0.5)
		moves := w.movesIn(6 * time.Second)
		limit(1.4)
		if moves += w.movesIn(15 * time.Second); moves > len(w.lessons)/10 {
			w.violate("restless", "%d rooms moved %d times", len(w.lessons), moves)
		}
	})
}

func TestADeathAmongFullNetworksIsStillFoundInTime(t *testing.T) {
	onSharedCards(t, 5, 1, longQueues, func(w *world, limit func(float64)) {
		limit(0.9)
		victim := pick(w, w.nodes)
		if w.run(4 * time.Second); !victim.process.congested {
			w.violate("idle", "%s has a queue of %v", victim.name, victim.queue)
		}
		w.inflict(crash, victim)
		if !w.runUntil(resumeWithin-500*ms, func() bool { return w.load[victim.name] == 0 }) {
			w.violate("resume", "%s still has %d streams", victim.name, w.load[victim.name])
		}
		limit(2)
		w.run(10 * time.Second)
	})
}

func TestLessonsAndTheStoreOutlastACrowdThatFillsTheNetworksAndAZonesLoss(t *testing.T) {
	onSharedCards(t, 9, 3, longQueues, crowdAndZoneLoss)
}

// With this seed, the zone's first takeovers fill the network of the store's new leader before its last relay is found dead.
func TestAZonesFirstTakeoversDoNotHoldUpItsLast(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	w := newWorld(5, 9, 3, 600)
	onCards(crowdAndZoneLoss).play(w, time.Second)
	report(t, w)
}

func TestADipWithShortQueuesIsSatOutOnceItsLossHasShown(t *testing.T) {
	onSharedCards(t, 5, 1, []time.Duration{shortQueue}, func(w *world, limit func(float64)) {
		limit(0.5)
		w.run(time.Second)
		w.mistaken = 0 // its first 300 ms cannot be told from a death
		moves := w.movesIn(5 * time.Second)
		limit(2)
		if moves += w.movesIn(4 * time.Second); moves > len(w.lessons)/10 {
			w.violate("restless", "%d rooms moved %d times", len(w.lessons), moves)
		}
	})
}

func TestTheStartOfADipWithShortQueuesPassesForNoDeath(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	mistaken := 0
	for seed := uint64(1); seed <= 12 && mistaken == 0; seed++ {
		onCards(func(w *world, limit func(float64)) {
			limit(0.5)
			w.run(time.Second)
			mistaken = w.mistaken
		}).play(newWorld(seed, 5, 1, 600), shortQueue)
	}
	knownbug.Over(t, "full-network-moves-rooms", "the count of rooms that were taken from sound relays as dead", mistaken, 0, 35)
}

func TestNetworksWithShortQueuesRefuseACrowdInTime(t *testing.T) {
	onSharedCards(t, 9, 3, []time.Duration{shortQueue}, crowdAndZoneLoss)
}

func TestNetworksWithNoQueueRefuseACrowdInTime(t *testing.T) {
	onSharedCards(t, 9, 3, []time.Duration{ms}, crowdAndZoneLoss)
}

// Their loss begins with the crowd, as a full network's would.
func TestLinksThatAreMerelyBadRefuseNobody(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) {
		w.admitsAllDespite(func() { w.loss = 0.07 })
	})
}

func TestABurstOfLossRefusesNobody(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) {
		w.admitsAllDespite(func() { w.burstOfLoss(3 * time.Second) })
	})
}

func (w *world) twoBursts() { w.burstOfLoss(time.Second); w.burstOfLoss(7 * time.Second) }

func TestASecondBurstOfLossRefusesNobody(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) { w.admitsAllDespite(w.twoBursts) })
}

func TestASecondBurstOfLossThatMeetsTheClientsTooRefusesNobody(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) {
		w.admitsAllDespite(func() {
			w.twoBursts()
			for _, l := range w.lessons {
				for _, c := range l.clients {
					c.loss = 0.1
				}
			}
		})
	})
}

// refusedInBursts doubles the lessons while the relays lose packets for half of the time, and counts those that have not begun.
func (w *world) refusedInBursts(clientsLoss float64) (refused int) {
	w.fillWithPairs(10)
	w.promised = false
	for _, l := range w.lessons {
		for _, c := range l.clients {
			c.loss = clientsLoss
		}
	}
	for i := range 5 {
		w.burstOfLoss(time.Duration(1+4*i) * time.Second)
	}
	for range len(w.lessons) {
		w.after(w.between(0, 24*time.Second), func() { w.newLesson(2, time.Second) })
	}
	w.run(35 * time.Second)
	for _, l := range w.lessons {
		if !l.clients[0].playing {
			refused++
		}
	}
	return refused
}

func TestAnyNumberOfBurstsBetweenRelaysRefusesNobody(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) {
		if refused := w.refusedInBursts(0); refused > 0 {
			w.violate("refused", "%d lessons have not begun", refused)
		}
	})
}

func TestManyBurstsOfLossThatMeetTheClientsTooRefuseNobody(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	refused := 0
	for seed := range uint64(3) {
		refused += newWorld(1+seed, 5, 3, 600).refusedInBursts(0.1)
	}
	if refused > 0 {
		t.Errorf("%d lessons have not begun", refused)
	}
}

func (w *world) burstOfLoss(in time.Duration) {
	w.after(in, func() { w.loss = 0.1 })
	w.after(in+2*time.Second, func() { w.loss = 0 })
}

// admitsAllDespite doubles the lessons of relays that have space for them.
func (w *world) admitsAllDespite(fault func()) {
	w.fillWithPairs(10)
	w.promised = false
	fault()
	for range len(w.lessons) {
		w.after(w.between(0, 10*time.Second), func() { w.newLesson(2, time.Second) })
	}
	w.run(25 * time.Second)
	for _, l := range w.lessons {
		if !l.clients[0].playing {
			w.violate("refused", "%s has not begun", l.id)
		}
	}
}

func crowdAndZoneLoss(w *world, limit func(float64)) {
	limit(1.6)
	first := len(w.lessons)
	var change func()
	change = func() { w.change(pick(w, w.lessons[:first]), func() {}); w.after(200*ms, change) }
	change()
	for range 2 * first {
		w.after(w.between(0, 20*time.Second), func() { w.newLesson(2, time.Second) })
	}
	outage := w.longestOutageIn(22 * time.Second)
	zone := w.zoneOf(w.store.leader)
	w.inflictOnAll(crash, zone)
	outage = max(outage, w.longestOutageIn(resumeWithin))
	if slices.ContainsFunc(zone, func(n *node) bool { return w.load[n.name] > 0 }) {
		w.violate("resume", "the lost zone still has lessons: %v", w.load)
	}
	if outage = max(outage, w.longestOutageIn(12*time.Second)); outage > 5*time.Second {
		w.violate("store", "it had no quorum for %v", outage)
	}
	admitted := 0
	for _, l := range w.lessons[first:] {
		if l.clients[0].playing {
			admitted++
		}
	}
	for _, l := range w.lessons[first*2/3:] { // so each survivor has as many as at first
		for _, c := range l.clients {
			if c.present() {
				c.leave()
			}
		}
	}
	if admitted > first {
		w.violate("admitted", "%d more lessons got in, where %d fit", admitted, first*6/10)
	}
	w.run(15 * time.Second)
	before := w.acknowledgements
	if w.run(2 * time.Second); w.acknowledgements-before < 9 {
		w.violate("store", "it acknowledged %d changes of 10 after the crowd had left", w.acknowledgements-before)
	}
}
