package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

// limitInward gives each relay 30 pairs, and lets it receive a share of what those send, through a deep queue that heartbeats go round.
func (w *world) limitInward(share float64) {
	const pairs = 30
	w.fillWithPairs(pairs)
	w.promised = false
	for _, n := range w.nodes {
		n.inward, n.depth, n.packetLimit = true, 20*time.Second, share*2*pairs*personPackets
	}
}

func (w *world) expectNoQueue() {
	if w.expectAllPlaying(); w.longestQueue() > longQueue || w.moves[plan.Deaf] > 0 {
		w.violate("collapse", "a queue of %v remains, with the loads %v, after the moves %v", w.longestQueue(), w.load, w.moves)
	}
}

func TestARelayThatReturnsToAFullClusterTakesItsShare(t *testing.T) {
	simulate(t, []size{{6, 2}}, func(w *world) {
		w.limitInward(1.2)
		victim := w.nodes[len(w.nodes)-1]
		heal := w.inflict(pick(w, []fault{crash, pause}), victim)
		w.run(5 * time.Second)
		heal()
		began, mean := w.now, 2*len(w.lessons)/len(w.nodes)
		if !w.runUntil(45*time.Second, func() bool { return 4*w.load[victim.name] >= 3*mean }) {
			w.violate("empty", "%s has %d streams, where the mean is %d", victim.name, w.load[victim.name], mean)
		}
		w.log("it had its share after %v", w.now-began)
		w.runUntil(45*time.Second, func() bool { return w.longestQueue() == 0 })
		w.expectNoQueue()
	})
}

func TestARelayWithMoreThanItsNetworkCarriesLosesOnlyTheExcess(t *testing.T) {
	simulate(t, []size{{6, 2}}, func(w *world) {
		w.limitInward(1.6)
		weak := w.nodes[len(w.nodes)-1]
		fits := float64(w.load[weak.name]) / 1.3
		weak.packetLimit = fits * personPackets
		least, longest := w.load[weak.name], time.Duration(0)
		for end := w.now + 45*time.Second; w.now < end; w.run(100 * ms) {
			least, longest = min(least, w.load[weak.name]), max(longest, w.longestQueue())
		}
		if w.log("it kept %d streams of the %.0f that fit, behind %v", least, fits, longest); float64(least) < 0.7*fits || longest > 2500*ms {
			w.violate("excess", "it kept %d streams of the %.0f that fit, behind %v at most", least, fits, longest)
		}
		w.expectNoQueue()
	})
}

func TestAFullRelayThatLosesHeartbeatsTakesNoCrowd(t *testing.T) {
	simulate(t, []size{{6, 2}}, func(w *world) {
		w.limitInward(0.95)
		w.run(8 * time.Second)
		for range 100 {
			w.newLesson(2, 2*time.Second)
		}
		w.run(2 * time.Second)
		lossy := w.nodes[len(w.nodes)-1]
		before := w.load[lossy.name]
		lossy.zone, lossy.loss = "apart", 0.2
		w.run(2 * time.Second)
		lossy.loss = 0
		if w.runUntil(8*time.Second, func() bool { return w.load[lossy.name] > before*11/10 }) {
			w.violate("leap", "%s went from %d streams to %d", lossy.name, before, w.load[lossy.name])
		}
	})
}
