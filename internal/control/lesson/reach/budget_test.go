package reach

import (
	"math/rand/v2"
	"testing"
	"time"
)

// watch is an owner and its first standby, with a client who gets no media and so answers only probes.
type watch struct {
	now, ownerHeard, standbyHeard time.Time
	owner                         Monitor
	standby                       Silences
	replies                       uint64
}

func newWatch() *watch {
	now := time.Now()
	return &watch{now: now, ownerHeard: now, standbyHeard: now}
}

// play returns the probes a second that both sent, and when the standby first had a proof, if it did.
func (w *watch) play(lasts time.Duration, reachesOwner, reachesStandby func() bool) (perSecond float64, provenAfter time.Duration) {
	probes := 0
	for passed := UnheardEvery; passed <= lasts; passed += UnheardEvery {
		w.now = w.now.Add(UnheardEvery)
		probe, unheard := w.owner.listen(w.now, Contact{SinceFeedback: time.Hour, SinceAny: w.now.Sub(w.ownerHeard)}, true)
		if probe {
			if probes++; reachesOwner() {
				w.ownerHeard = w.now
			}
		}
		contact := Contact{SinceAny: w.now.Sub(w.standbyHeard), Replies: w.replies}
		asked := unheard && w.standby.Probes(w.now, contact)
		if unheard && w.standby.Proves(w.now, contact) && provenAfter == 0 {
			provenAfter = passed
		}
		if between, _ := w.standby.Between(w.now, contact); asked || between {
			if probes++; reachesStandby() {
				w.standbyHeard, w.replies = w.now, w.replies+1
			}
		}
	}
	return float64(probes) / lasts.Seconds(), provenAfter
}

func passes(share float64) func() bool {
	random := rand.New(rand.NewPCG(1, uint64(100*share)))
	return func() bool { return random.Float64() < share }
}

func TestProbesGetFewerAsLossLasts(t *testing.T) {
	w, lossy := newWatch(), passes(0.4)
	calm, _ := w.play(10*time.Second, passes(1), passes(1))
	w.play(time.Second, passes(0), passes(0))
	early, _ := w.play(2*time.Second, lossy, lossy)
	w.play(20*time.Second, lossy, lossy)
	if late, _ := w.play(10*time.Minute, lossy, lossy); late > early/2 || late > 2.5*calm {
		t.Errorf("%.1f probes a second while calm, %.1f as the loss began, and %.1f later", calm, early, late)
	}
}

func TestACutIsStillProvenWhileTheProbesRest(t *testing.T) {
	w, lossy := newWatch(), passes(0.4)
	for range 600 {
		if w.play(100*time.Millisecond, lossy, lossy); w.owner.budget.rests(w.now.Add(2 * time.Second)) {
			if _, after := w.play(1200*time.Millisecond, passes(0), passes(1)); after == 0 {
				t.Error("the standby has no proof")
			}
			return
		}
	}
	t.Error("they never rested")
}

func TestOneLongOutageLeavesTheProbesBrisk(t *testing.T) {
	w := newWatch()
	w.play(10*time.Second, passes(0), passes(0))
	if w.play(200*time.Millisecond, passes(1), passes(1)); w.owner.budget.rests(w.now) || w.standby.budget.rests(w.now) {
		t.Error("they rest")
	}
}

func TestALongSilenceDrawsFewProbesAndCanStillBeProven(t *testing.T) {
	w := newWatch()
	calm, _ := w.play(10*time.Second, passes(1), passes(1))
	w.play(2*time.Second, passes(0), passes(0))
	if late, _ := w.play(960*time.Millisecond, passes(0), passes(0)); late > 2.1*calm {
		t.Errorf("two relays send %.1f probes a second, where the owner sent %.1f while calm", late, calm)
	}
	if _, after := w.play(1200*time.Millisecond, passes(0), passes(1)); after == 0 {
		t.Error("the standby has no proof")
	}
}
