package bwe

import (
	"testing"
	"time"
)

// sendOnTCP sends a packet every 10 ms of a span, each of which waits so long.
func sendOnTCP(m *delayMeter, span time.Duration, wait func(elapsed time.Duration) time.Duration) {
	for elapsed := time.Duration(0); elapsed < span; elapsed += 10 * ms {
		sent := m.lastSent + 10*ms
		m.add(sent, sent+wait(elapsed), 600, true)
	}
}

func noWait(time.Duration) time.Duration            { return 0 }
func building(elapsed time.Duration) time.Duration  { return elapsed / 10 }
func longStall(elapsed time.Duration) time.Duration { return max(0, 200*ms-elapsed) }

func TestOnTCPAQueueThatBuildsUpIsSeenAtOnceEachTime(t *testing.T) {
	m := delayMeter{ordered: true}
	for cycle := range 20 {
		sendOnTCP(&m, 500*ms, noWait)
		if sendOnTCP(&m, 400*ms, building); m.queue < 30*ms {
			t.Fatalf("in cycle %d, a queue of %v reads as %v", cycle, m.last, m.queue)
		}
	}
}

func TestAStallOnAFullLinkAsksForNoMoreConnections(t *testing.T) {
	c := controller{delay: delayMeter{ordered: true}}
	sendOnTCP(&c.delay, 400*ms, building)
	if sendOnTCP(&c.delay, time.Second, longStall); c.TakeStall() {
		t.Error("a stall counts just after a queue has built up")
	}
	sendOnTCP(&c.delay, fullFor, noWait)
	if sendOnTCP(&c.delay, time.Second, longStall); !c.TakeStall() {
		t.Error("a stall does not count long after it")
	}
}

func TestOnlyAnUplinkThatHasNotBeenStallingCountsAsFull(t *testing.T) {
	lossy := controller{delay: delayMeter{overTCP: true}}
	sendOnTCP(&lossy.delay, time.Second, noWait)
	full := lossy
	for range 10 {
		if sendOnTCP(&lossy.delay, 300*ms, longStall); !lossy.TakeStall() {
			t.Fatal("a backlog between two losses hides the second")
		}
		sendOnTCP(&lossy.delay, time.Second, building)
	}
	sendOnTCP(&full.delay, time.Second, building)
	if sendOnTCP(&full.delay, 300*ms, longStall); full.TakeStall() {
		t.Error("a stall counts behind a queue that has stood")
	}
}

func TestALittleLossCutsTheCapFurtherOnlyOnAFullLink(t *testing.T) {
	e := Estimator{repeated: 0.03}
	e.SetOrdered(true)
	sendOnTCP(&e.delay, time.Second, noWait)
	if standing, loss := e.overfillSigns(); standing || loss != 0.03 {
		t.Errorf("with no queue the signs are %v and %v", standing, loss)
	}
	sendOnTCP(&e.delay, 200*ms, building)
	if standing, loss := e.overfillSigns(); !standing || loss != fullLoss {
		t.Errorf("behind a new queue they are %v and %v", standing, loss)
	}
}
