package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestAQueueThatSeemsToClearInEachCycleIsStillARivals(t *testing.T) {
	var r rival
	for at := time.Duration(0); at < 10*time.Second; at += 50 * ms {
		r.observe(time.Minute+at, 50*ms, &delayMeter{queue: at % (2 * time.Second) / 8}, 2*unit.Mbps, false)
	}
	if r.floor == 0 {
		t.Error("there is no floor")
	}
}

func TestLossBehindARivalsQueueLowersTheFloorToTheLeast(t *testing.T) {
	r := rival{floor: unit.Mbps, most: unit.Mbps}
	for n := range 5000 {
		r.onQueued(n%20 == 0, 0)
	}
	if r.floor > leastFloor*1.01 || r.floor < leastFloor {
		t.Errorf("the floor is %v", r.floor)
	}
}
