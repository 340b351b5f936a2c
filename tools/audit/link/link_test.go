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
