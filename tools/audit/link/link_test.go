package link

import (
	"math"
	"testing"
	"time"
)

func TestLossHasItsRateAndComesInBursts(t *testing.T) {
	const packets = 200_000
	lane := New(t.Context(), Shape{Loss: 0.15}, 1).Up
	var losses, bursts float64
	before := false
	for range packets {
		_, lost := lane.fate(time.Now(), Path{}, 1000)
		if lost {
			losses++
		}
		if lost && !before {
			bursts++
		}
		before = lost
	}
	if math.Abs(losses/packets-0.15) > 0.01 || math.Abs(losses/bursts-meanBurst) > 0.2 {
		t.Errorf("lost %.3f, in bursts of %.2f", losses/packets, losses/bursts)
	}
}

func TestABurstDoesNotOutlastASilence(t *testing.T) {
	const packets = 200_000
	lane, now := New(t.Context(), Shape{Loss: 0.15}, 1).Up, time.Now()
	var losses, again float64
	before := false
	for range packets {
		now = now.Add(time.Second)
		_, lost := lane.fate(now, Path{}, 1000)
		if lost {
			losses++
		}
		if lost && before {
			again++
		}
		before = lost
	}
	if math.Abs(losses/packets-0.15) > 0.01 || math.Abs(again/losses-0.15) > 0.01 {
		t.Errorf("lost %.3f, and %.3f of those after a loss", losses/packets, again/losses)
	}
}
