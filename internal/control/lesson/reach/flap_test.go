package reach

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// wire is one relay's path to a client, on a simulated clock.
type wire struct {
	rtt     time.Duration
	down    func(at time.Duration) bool // a packet that is sent then is lost, or its reply is
	flying  []time.Duration
	heardAt time.Duration
	replies uint64
}

func (w *wire) probe(now time.Duration) {
	if !w.down(now) {
		w.flying = append(w.flying, now+w.rtt)
	}
}

func (w *wire) contact(now time.Duration) Contact {
	for ; len(w.flying) > 0 && w.flying[0] <= now; w.flying = w.flying[1:] {
		w.heardAt, w.replies = w.flying[0], w.replies+1
	}
	return Contact{SinceAny: now - w.heardAt, Replies: w.replies}
}

// firstComplaint plays an owner and its standby against a client that reports every 100 ms.
func firstComplaint(owner, standby wire, keepsUp bool, until time.Duration) (at time.Duration, complained bool) {
	var l Monitor
	var d Silences
	reports, dawn := owner, time.Now()
	for now := time.Duration(0); now < until; now += 20 * ms {
		if now%(100*ms) == 0 {
			reports.probe(now)
		}
		if now%UnheardEvery != 0 { // the standby's own timer is out of step
			if due, _ := d.Between(dawn.Add(now), standby.contact(now)); due && keepsUp {
				standby.probe(now)
			}
			continue
		}
		contact := owner.contact(now)
		contact.SinceFeedback = reports.contact(now).SinceAny
		contact.SinceAny = min(contact.SinceAny, contact.SinceFeedback)
		probe, unheard := l.listen(dawn.Add(now), contact, keepsUp)
		if probe {
			owner.probe(now)
		}
		if unheard {
			if standby.probe(now); d.Proves(dawn.Add(now), standby.contact(now)) {
				return now, true
			}
		}
	}
	return 0, false
}

// flaps is down and up by turns from the first second on, for times between the given ones.
func flaps(random *rand.Rand, leastDown, mostDown, leastUp, mostUp, until time.Duration) func(time.Duration) bool {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(random.Int64N(int64(most-least)+1))
	}
	var edges []time.Duration
	for at := time.Second + between(0, 100*ms); at < until; {
		edges = append(edges, at, at+between(leastDown, mostDown))
		at = edges[len(edges)-1] + between(leastUp, mostUp)
	}
	return func(at time.Duration) bool { i, _ := slices.BinarySearch(edges, at); return i%2 == 1 }
}

// bursts loses 15% each way, in bursts of 10 to 150 ms.
func bursts(random *rand.Rand, until time.Duration) func(time.Duration) bool {
	there, back := flaps(random, 10*ms, 150*ms, 0, 907*ms, until), flaps(random, 10*ms, 150*ms, 0, 907*ms, until)
	return func(at time.Duration) bool { return there(at) || back(at) }
}

func TestShortCutsInARowAddUp(t *testing.T) {
	const trials, leavesTimeToResume = 300, 2 * time.Second
	random, clean := rand.New(rand.NewPCG(1, 1)), func(time.Duration) bool { return false }
	for _, rtt := range []time.Duration{20 * ms, 70 * ms, 200 * ms} {
		var took []time.Duration
		for range trials {
			cuts := flaps(random, 250*ms, 470*ms, 100*ms, 400*ms, time.Minute)
			at, complained := firstComplaint(wire{rtt: rtt, down: cuts}, wire{rtt: rtt, down: clean}, true, time.Minute)
			if took = append(took, at-time.Second); !complained {
				t.Fatalf("%v: no complaint", rtt)
			}
		}
		slices.Sort(took)
		if t.Logf("%v: median %v, p95 %v, worst %v", rtt, took[trials/2], took[trials*95/100], took[trials-1]); took[trials*95/100] > leavesTimeToResume {
			t.Error("too late")
		}
	}
	stalls := flaps(random, 250*ms, 300*ms, 100*ms, 400*ms, time.Minute)
	if _, complained := firstComplaint(wire{rtt: 20 * ms, down: stalls}, wire{rtt: 20 * ms, down: clean}, false, time.Minute); complained {
		t.Error("the stalls of a relay that is short of CPU add up")
	}
}

func TestAClientsOwnTroubleNeverAddsUp(t *testing.T) {
	const lasts = 2 * time.Hour
	random := rand.New(rand.NewPCG(2, 2))
	byChance := func(time.Duration) bool { return random.Float64() > 0.85*0.85 }
	burst, outage := bursts(random, lasts), flaps(random, 200*ms, 1500*ms, 50*ms, 900*ms, lasts)
	for name, down := range map[string]func(time.Duration) bool{
		"15% loss":           byChance,
		"15% loss in bursts": burst,
		"outages":            outage,
		"outages and bursts": func(at time.Duration) bool { return outage(at) || burst(at) },
	} {
		for _, rtts := range [][2]time.Duration{{20 * ms, 20 * ms}, {200 * ms, 200 * ms}, {120 * ms, 20 * ms}, {20 * ms, 120 * ms}} {
			if at, complained := firstComplaint(wire{rtt: rtts[0], down: down}, wire{rtt: rtts[1], down: down}, true, lasts); complained {
				t.Errorf("%s, round trips of %v: a complaint after %v", name, rtts, at)
			}
		}
	}
}
