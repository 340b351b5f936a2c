package cluster

import (
	"testing"
	"time"
)

func TestAJamIsAQueueThatStandsAndItOutlastsThat(t *testing.T) {
	var j jam
	now := nowAtStart
	for i, step := range []struct {
		after            time.Duration
		queueing, jammed bool
	}{
		{0, true, false}, {jammedAfter / 2, true, false}, {0, false, false}, {jammedAfter / 2, true, false},
		{jammedAfter / 2, true, true}, {jamLasts / 2, false, true}, {jamLasts / 2, false, false},
	} {
		if now += step.after; j.tick(now, step.queueing) != step.jammed {
			t.Errorf("wrong at step %d", i)
		}
	}
}
