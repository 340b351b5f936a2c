package detect

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	step = 5 * time.Millisecond
	// spread is how many neighbours a node judges.
	spread = 16
)

// world plays the heartbeats of a cluster in virtual time. Every node judges its neighbours.
type world struct {
	now        time.Duration
	names      []string
	neighbours map[string][]string
	detectors  map[string]*Detector

	stopped   map[string]bool
	stuckAt   map[string]time.Duration // when a shard stopped making progress
	storeless map[string]bool
	lost      func(from, to string) bool
	samples   int // peers that each node pings in turn, for their load

	pings int
	// condemned holds when each node first found each other one dead.
	condemned map[[2]string]time.Duration
}

func newWorld(nodes int) *world {
	w := &world{
		now: time.Hour, detectors: map[string]*Detector{}, stopped: map[string]bool{}, stuckAt: map[string]time.Duration{},
		storeless: map[string]bool{}, lost: func(_, _ string) bool { return false }, condemned: map[[2]string]time.Duration{},
	}
	for i := range nodes {
		name := fmt.Sprint("n", i)
		w.names, w.detectors[name] = append(w.names, name), New()
	}
	w.neighbours = map[string][]string{}
	for i, name := range w.names {
		w.neighbours[name] = slices.Concat(w.names[i+1:], w.names[:i])[:min(spread, nodes-1)]
	}
	w.run(time.Second)
	return w
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += step
		for i, name := range w.names {
			if w.stopped[name] {
				continue
			}
			if (w.now+time.Duration(i)*step)%TickEvery == 0 { // out of phase with each other
				w.tick(i, name)
			}
			for _, peer := range w.neighbours[name] {
				pair := [2]string{name, peer}
				if w.detectors[name].Verdict(w.now, peer) == Dead && w.condemned[pair] == 0 {
					w.condemned[pair] = w.now
				}
			}
		}
	}
}

func (w *world) stall(name string) time.Duration {
	if w.stuckAt[name] == 0 {
		return 0
	}
	return w.now - w.stuckAt[name]
}

func (w *world) tick(index int, name string) {
	d := w.detectors[name]
	for _, peer := range w.neighbours[name] {
		d.Judge(w.now, peer)
		d.Enlist(w.now, peer)
	}
	for i := range w.samples { // nodes started at different times, so their turns are far apart
		if peer := w.names[(37*index+int(w.now/PingEvery)*w.samples+i)%len(w.names)]; peer != name {
			d.Watch(w.now, peer)
		}
	}
	d.StoreProbed(w.now, !w.storeless[name])
	for _, ping := range d.Tick(w.now, w.stall(name)) {
		peer := ping.To
		w.pings++
		if w.stopped[peer] || w.lost(name, peer) {
			continue
		}
		word := w.detectors[peer].Testify(w.now, slices.DeleteFunc(slices.Clone(ping.About), func(n string) bool { return n == peer }))
		if !w.lost(peer, name) {
			d.Pong(w.now, peer, Report{Stall: w.stall(peer)}, word)
		}
	}
}

// expectCondemned checks that exactly the victim's watchers have found exactly it dead.
func (w *world) expectCondemned(t *testing.T, victim string, by time.Duration) {
	t.Helper()
	others := maps.Clone(w.condemned)
	for _, name := range w.names {
		if pair := [2]string{name, victim}; slices.Contains(w.neighbours[name], victim) {
			if at := w.condemned[pair]; at == 0 || at > by {
				t.Errorf("%s found %s dead at %v, want by %v", name, victim, at, by)
			}
			delete(others, pair)
		}
	}
	if len(others) > 0 {
		t.Errorf("found dead wrongly (judge, peer): %v", others)
	}
}

func TestADeathIsKnownWithinHalfASecondAtAnySize(t *testing.T) {
	for _, nodes := range []int{3, 40, 400} {
		w := newWorld(nodes)
		w.stopped["n1"] = true
		died := w.now
		w.run(time.Second)
		w.expectCondemned(t, "n1", died+500*time.Millisecond)
	}
}

func TestHeartbeatsPerRelayDoNotGrowWithTheCluster(t *testing.T) {
	perRelay := func(nodes int) int { return newWorld(nodes).pings / nodes }
	if small, large := perRelay(40), perRelay(400); small != large {
		t.Errorf("pings a second for each relay: %d among 40, %d among 400", small, large)
	}
}

func TestARelayWithAStuckShardIsDeadThoughItAnswers(t *testing.T) {
	w := newWorld(3)
	w.stuckAt["n1"] = w.now
	stuck := w.now
	w.run(time.Second)
	w.expectCondemned(t, "n1", stuck+500*time.Millisecond)
}

func TestAPausedNodeWakesAndCondemnsNobody(t *testing.T) {
	for _, pause := range []time.Duration{600 * time.Millisecond, 5 * time.Second} {
		w := newWorld(3)
		w.stopped["n1"] = true
		paused := w.now
		w.run(pause)
		w.stopped["n1"] = false
		w.run(3 * time.Second)
		w.expectCondemned(t, "n1", paused+500*time.Millisecond)
	}
}

func TestAPauseOfTheWholeClusterCondemnsNobody(t *testing.T) {
	w := newWorld(5)
	w.now += 2 * time.Second
	w.run(3 * time.Second)
	w.expectCondemned(t, "", 0)
}

func TestACutBetweenTwoNodesCondemnsNeither(t *testing.T) {
	for name, lost := range map[string]func(from, to string) bool{
		"one way":   func(from, to string) bool { return from == "n0" && to == "n1" },
		"both ways": func(from, to string) bool { return from+to == "n0n1" || from+to == "n1n0" },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(3)
			w.lost = lost
			w.run(10 * time.Second)
			w.expectCondemned(t, "", 0)
		})
	}
}

func TestANodeThatIsCutOffCondemnsNobodyBeforeOrAfterTheCutHeals(t *testing.T) {
	w := newWorld(3)
	w.lost = func(from, to string) bool { return from == "n1" || to == "n1" }
	w.storeless["n1"] = true
	cut := w.now
	w.run(5 * time.Second)
	w.storeless["n1"] = false
	w.lost = func(from, to string) bool { return from+to == "n1n2" } // one path heals a little later
	w.run(200 * time.Millisecond)
	w.lost = func(_, _ string) bool { return false }
	w.run(3 * time.Second)
	w.expectCondemned(t, "n1", cut+500*time.Millisecond)
}

func TestANetworkThatFailsForEveryoneAndHealsCondemnsNobody(t *testing.T) {
	w := newWorld(10)
	for _, down := range []bool{true, false} {
		w.lost = func(_, _ string) bool { return down }
		for _, name := range w.names {
			w.storeless[name] = down
		}
		w.run(3 * time.Second)
	}
	w.expectCondemned(t, "", 0)
}

func TestWithoutWitnessesTheStoreVouchesForTheJudge(t *testing.T) {
	w := newWorld(2)
	w.stopped["n1"] = true
	died := w.now
	w.run(3 * time.Second)
	w.expectCondemned(t, "n1", died+aloneAfter+2*PingEvery)
}

func TestANodeThatLosesOnlyItsHeartbeatsCondemnsNobody(t *testing.T) {
	for _, nodes := range []int{3, 5, 40} {
		w := newWorld(nodes)
		w.lost = func(from, to string) bool { return from == "n1" || to == "n1" }
		cut := w.now
		w.run(10 * time.Second)
		w.expectCondemned(t, "n1", cut+500*time.Millisecond)
	}
}

func TestLostHeartbeatsCondemnNobody(t *testing.T) {
	w := newWorld(40)
	random := rand.New(rand.NewPCG(1, 2))
	w.lost = func(_, _ string) bool { return random.Float64() < 0.05 }
	w.run(30 * time.Second)
	w.expectCondemned(t, "", 0)
}

func TestARelayInDoubtIsNotPingedByTheWholeCluster(t *testing.T) {
	w := newWorld(200)
	w.samples, w.stopped["n0"] = 2, true
	w.run(2 * time.Second)
	pinging := 0
	for _, d := range w.detectors {
		if d.peers["n0"] != nil {
			pinging++
		}
	}
	if pinging > 4*spread {
		t.Errorf("%d relays ping it", pinging)
	}
}

func TestAHiccupCondemnsNobody(t *testing.T) {
	w := newWorld(5)
	for range 8 { // at each phase of the pings
		w.stopped["n1"] = true
		w.run(125 * time.Millisecond)
		w.stopped["n1"] = false
		w.run(time.Second)
	}
	w.expectCondemned(t, "", 0)
}

func TestPingsAreBriskOnlyWhileADoubtIsNew(t *testing.T) {
	w := newWorld(3)
	w.stopped["n1"] = true
	pingsIn := func(d time.Duration) int { w.pings = 0; w.run(d); return w.pings }
	if early, _, late := pingsIn(time.Second), pingsIn(time.Second), pingsIn(time.Second); late != 40 || early < 70 {
		t.Errorf("%d pings in the first second, and %d in the third", early, late)
	}
}

// judging returns a detector that has heard some peers until a second ago, and is judging them.
func judging(names ...string) (*Detector, time.Duration) {
	d, now := New(), time.Hour
	for ; now < time.Hour+2*time.Second; now += TickEvery {
		for _, name := range names {
			d.Judge(now, name)
			if d.Enlist(now, name); now <= time.Hour+time.Second {
				d.Pong(now, name, Report{}, Testimony{})
			}
		}
		d.Tick(now, 0)
	}
	return d, now
}

func TestAWitnessThatWasJustSilentItselfIsNotBelieved(t *testing.T) {
	d, now := judging("witness", "peer")
	if d.Pong(now, "witness", Report{}, Testimony{Silent: []string{"peer"}}); d.Verdict(now, "peer") == Dead {
		t.Error("the peer is dead")
	}
}

func TestANodeThatStandsStillCountsNoSilence(t *testing.T) {
	d, now := judging("peer")
	if d.Silence(now, "peer") == 0 || d.Silence(now+time.Second, "peer") > 0 {
		t.Error("it counts a time without ticks")
	}
	if d.Tick(now, time.Second); d.Silence(now, "peer") > 0 {
		t.Error("it counts a time in which its own shard was stuck")
	}
}

func TestAPingAsksAboutNoMoreThanFitADatagram(t *testing.T) {
	d, now := judging(newWorld(60).names...)
	if pings := d.Tick(now+PingEvery, 0); len(pings[0].About) != 16 {
		t.Errorf("it asks about %d", len(pings[0].About))
	}
}

func TestAPeerIsHeardOfThroughAWitness(t *testing.T) {
	d, now := New(), time.Hour
	d.Judge(now, "suspect")
	d.Enlist(now, "witness")
	unheard := !d.HeardSince(now-DeadAfter, "suspect")
	d.Pong(now, "witness", Report{}, Testimony{HeardAgo: map[string]time.Duration{"suspect": PingEvery}})
	if !unheard || !d.HeardSince(now-DeadAfter, "suspect") || d.HeardSince(now, "suspect") {
		t.Error("want it heard of only while the witness's word is fresh")
	}
}

func TestANodeThatLosesItsHeartbeatsPeerByPeerCondemnsNobody(t *testing.T) {
	w, cut := newWorld(3), []string{}
	w.lost = func(from, to string) bool {
		return from == "n0" && slices.Contains(cut, to) || to == "n0" && slices.Contains(cut, from)
	}
	for _, peer := range []string{"n1", "n2"} {
		cut = append(cut, peer)
		w.run(5 * time.Second)
	}
	for pair := range w.condemned {
		if pair[0] == "n0" {
			t.Errorf("it condemns %s", pair[1])
		}
	}
}

func TestTheLastNodeFindsItsLastPeerDeadUnlessAnotherHasStartedAgain(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(3)
		w.stopped["n2"] = true
		w.run(3 * time.Second)
		if w.stopped["n1"] = true; restarts {
			w.detectors["n0"].Expect("n2")
		}
		w.run(aloneAfter + 2*PingEvery)
		if dead := w.detectors["n0"].Verdict(w.now, "n1") == Dead; dead == restarts {
			t.Errorf("restarts = %v: dead = %v", restarts, dead)
		}
	}
}

func TestRelaysThatStoppedLongAgoDoNotCrowdOutAQuestion(t *testing.T) {
	d, now := judging(newWorld(60).names...)
	d.Pong(now, "n9", Report{}, Testimony{})
	d.Tick(now+PingEvery, 0)
	if pings := d.Tick(now+2*PingEvery, 0); !slices.Contains(pings[0].About, "n9") {
		t.Errorf("it asks about %v", pings[0].About)
	}
}
