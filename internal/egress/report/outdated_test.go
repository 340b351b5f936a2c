package report

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
)

// r2 takes the room at 15 s. If r1 is only cut off from it, Ann stays there, and r1 goes on serving her.
func TestAMoveThatAMemberNeverMadeDropsNoSample(t *testing.T) {
	start := time.Unix(1_900_000_000, 0)
	keptOf := func(before, after quality.Sample, atR2 ...quality.Sample) int {
		m := quality.Member{Events: []quality.Event{{Time: start, Type: quality.Joined, Relay: "r1"}, {Time: start.Add(15 * time.Second), Type: quality.Moved, Relay: "r2", From: "r1"}}}
		for i, s := range []quality.Sample{before, before, after} {
			s.Relay, s.Time, s.DurationMS = "r1", start.Add(time.Duration(i+1)*10*time.Second), 10_000
			m.Samples = append(m.Samples, s)
		}
		for _, s := range atR2 {
			s.Relay, s.Time, s.DurationMS = "r2", start.Add(30*time.Second), 15_000
			m.Samples = append(m.Samples, s)
		}
		dropOutdated(&m)
		return len(m.Samples) - len(atR2)
	}
	served := quality.Sample{MediaBps: 64_000}
	if kept := keptOf(served, served); kept != 3 {
		t.Errorf("of one who stayed, it keeps %d samples", kept)
	}
	if kept := keptOf(served, quality.Sample{SilentMS: 10_000}); kept != 1 {
		t.Errorf("of one who moved, it keeps %d samples", kept)
	}
	var alone quality.Sample
	if kept, beside := keptOf(alone, alone), keptOf(alone, alone, quality.Sample{SilentMS: 15_000}); kept != 3 || beside != 3 {
		t.Errorf("of one who stayed alone, it keeps %d samples, and %d if the other relay waits for her", kept, beside)
	}
	if kept := keptOf(alone, alone, alone); kept != 1 {
		t.Errorf("of one who moved alone, and keeps her old path alive, it keeps %d samples", kept)
	}
}
