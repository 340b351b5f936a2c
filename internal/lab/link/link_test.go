package link

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const (
	ms = time.Millisecond
	// payload makes a packet 1,250 bytes, or 10,000 bits, on the link.
	payload = 1250 - wire.IPOverhead
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.IsNaN(got) || math.Abs(got-want) > tolerance*want {
		t.Errorf("%s = %.5g, want %.5g within %g%%", what, got, want, tolerance*100)
	}
}

// offer sends a packet every interval, and returns their fates.
func offer(l *Link, from, to, interval time.Duration) []Fate {
	var fates []Fate
	for now := from; now < to; now += interval {
		fates = append(fates, l.Admit(now, payload, false))
	}
	return fates
}

func deliveredShare(fates []Fate) float64 {
	copies := 0
	for _, fate := range fates {
		copies += fate.Copies
	}
	return float64(copies) / float64(len(fates))
}

func meanLossRun(fates []Fate) float64 {
	lost, runs := 0, 0
	for i, fate := range fates {
		if fate.Copies == 0 {
			lost++
			if i == 0 || fates[i-1].Copies > 0 {
				runs++
			}
		}
	}
	return float64(lost) / float64(runs)
}

func TestBuiltinLinksMeasureAsConfigured(t *testing.T) {
	for _, name := range []string{"wifi2", "wifi8", "mobile15"} {
		t.Run(name, func(t *testing.T) {
			config, _ := Resolve(scenario.BuiltinLinks()[name], 0, 0)
			const interval = ms
			fates := offer(New(config, 1, 0), 0, 2000*time.Second, interval)
			near(t, "loss", 1-deliveredShare(fates), config.Loss, 0.08)
			near(t, "burst", meanLossRun(fates)*float64(interval), float64(config.Burst), 0.1)
			var last time.Duration
			for i, fate := range fates {
				delay := fate.Due - time.Duration(i)*interval
				if fate.Copies > 0 && (delay < config.Delay || delay > config.Delay+config.Jitter || fate.Due < last) {
					t.Fatalf("packet %d took %v, or passed another", i, delay)
				} else if fate.Copies > 0 {
					last = fate.Due
				}
			}
		})
	}
}

func TestLossWithoutBurstsIsIndependent(t *testing.T) {
	fates := offer(New(Config{Loss: 0.2}, 1, 0), 0, 100*time.Second, ms)
	near(t, "loss", 1-deliveredShare(fates), 0.2, 0.03)
	near(t, "run of losses", meanLossRun(fates), 1/(1-0.2), 0.03)
}

func TestDirectionsLoseIndependentlyAndSeedsRepeat(t *testing.T) {
	config := Config{Loss: 0.3, Burst: 10 * ms}
	play := func(l *Link) []Fate { return offer(l, 0, 500*time.Second, 5*ms) }
	access := NewAccess(config, config, 7, 3)
	down, up := play(access.Down), play(access.Up)
	both := 0
	for i := range down {
		if down[i].Copies+up[i].Copies == 0 {
			both++
		}
	}
	near(t, "share lost both ways", float64(both)/float64(len(down)), 0.3*0.3, 0.1)
	if !slices.Equal(down, play(NewAccess(config, config, 7, 3).Down)) {
		t.Error("the same seed gave other fates")
	}
	if slices.Equal(down, play(NewAccess(config, config, 8, 3).Down)) {
		t.Error("another seed gave the same fates")
	}
}

func TestJitterIsUniformOnAnIdleLink(t *testing.T) {
	var sum time.Duration
	fates := offer(New(Config{Delay: 20 * ms, Jitter: 10 * ms}, 1, 0), 0, 200*time.Second, 20*ms)
	for i, fate := range fates {
		sum += fate.Due - time.Duration(i)*20*ms
	}
	near(t, "mean delay", float64(sum)/float64(len(fates)), float64(25*ms), 0.01)
}

func TestQueueCarriesItsRateAndHoldsItsLength(t *testing.T) {
	l := New(Config{Bps: 2e6, Queue: 100 * ms}, 1, 0)
	fates := offer(l, 0, 100*time.Second, ms) // 10 Mbit/s
	near(t, "delivered share", deliveredShare(fates), 0.2, 0.005)
	_, queued := l.State(100 * time.Second)
	near(t, "wait in the full queue", float64(queued), float64(100*ms), 0.06)
	if stats := l.Stats(); stats.Lost != 0 || stats.QueueDrops < 79_000 {
		t.Errorf("stats = %+v", stats)
	}
	l.Set(Config{Bps: 5e6, Queue: 100 * ms})
	near(t, "delivered share after a change", deliveredShare(offer(l, 100*time.Second, 200*time.Second, ms)), 0.5, 0.005)
}

func TestPolicerPassesTenMillisecondsAtOnceAndNeverDelays(t *testing.T) {
	l := New(Config{Bps: 5e6}, 1, 0)
	passed := 0
	for range 20 {
		fate := l.Admit(time.Second, payload, false)
		passed += fate.Copies
		if fate.Due != time.Second {
			t.Fatalf("due at %v", fate.Due)
		}
	}
	if passed != 5 {
		t.Errorf("a burst passed %d packets, want 5", passed)
	}
	near(t, "delivered share", deliveredShare(offer(l, 2*time.Second, 20*time.Second, ms)), 0.5, 0.005)
	if New(Config{Bps: 100e3}, 1, 0).Admit(time.Second, payload, false).Copies != 1 {
		t.Error("a slow policer passed no full packet")
	}
}

func TestPipeReordersAndDuplicates(t *testing.T) {
	down, _ := NewAccess(Config{Delay: 5 * ms, Reorder: 0.1, Duplicate: 0.05}, Config{}, 1, 0).NewPipes()
	const packets = 50_000
	var received, passed int
	var highest uint64
	for i := range uint64(packets + 20) {
		now := time.Duration(i) * ms
		if i < packets {
			down.Send(now, Packet{Data: []byte{byte(i)}, Tag: i})
		}
		for p, ok := down.Receive(now); ok; p, ok = down.Receive(now) {
			if p.Data[0] != byte(p.Tag) || p.Due != now {
				t.Fatalf("at %v came %+v", now, p)
			}
			received++
			if p.Tag < highest {
				passed++
			}
			highest = max(highest, p.Tag)
		}
	}
	near(t, "copies", float64(received), packets*1.05, 0.005)
	near(t, "share that was passed", float64(passed)/float64(received), 0.1, 0.05)
}

func TestSparedMediaEscapesLossButFeedbackDoesNot(t *testing.T) {
	down, up := Resolve(scenario.Link{Loss: 1}, 0, 0)
	access := NewAccess(down, up, 1, 0)
	if access.Up.Admit(0, payload, true).Copies != 1 {
		t.Error("published media was lost")
	}
	if access.Up.Admit(0, payload, false).Copies+access.Down.Admit(0, payload, true).Copies != 0 {
		t.Error("feedback or the downlink was spared")
	}
}

func TestPipeAllocatesNothingOnceGrown(t *testing.T) {
	config := Config{Bps: 20e6, Queue: 100 * ms, Loss: 0.1, Burst: 5 * ms, Delay: 20 * ms, Jitter: 5 * ms, Reorder: 0.1}
	access := NewAccess(config, config, 1, 0)
	access.SharedUp = New(Config{Bps: 20e6, Queue: 100 * ms}, 1, 9)
	_, up := access.NewPipes()
	data := make([]byte, payload)
	var now time.Duration
	step := func() {
		for range 10_000 {
			now += ms
			up.Send(now, Packet{Data: data})
			for _, ok := up.Receive(now); ok; _, ok = up.Receive(now) {
			}
		}
	}
	if allocations := testing.AllocsPerRun(20, step); allocations != 0 {
		t.Errorf("%v allocations in 10,000 packets", allocations)
	}
}

func TestStallHoldsBothDirectionsTogetherAndLosesNothing(t *testing.T) {
	const step = ms
	config := Config{Bps: 10e6, Queue: 10 * step, Stall: scenario.Stall{Every: 2 * time.Second, For: 150 * step}}
	firstHeld := map[time.Duration]bool{}
	for id := range uint64(5) {
		access := NewAccess(config, config, 1, id)
		var held int
		for now := time.Second; now < 11*time.Second; now += step {
			down, up := access.Down.Admit(now, 1000, false), access.Up.Admit(now, 1000, false)
			if down != up || down.Copies != 1 || down.Due > now+config.Stall.For+step {
				t.Fatalf("at %v: %+v down, %+v up", now, down, up)
			}
			if down.Due > now+step {
				if held++; held == 1 {
					firstHeld[now] = true
				}
			}
		}
		if held < 5*149 || held > 5*150 {
			t.Errorf("%d packets were held", held)
		}
	}
	if len(firstHeld) < 4 {
		t.Errorf("the links share their phases: %v", firstHeld)
	}
}
