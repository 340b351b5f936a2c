package report

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// r2 takes the room at 15 s. If r1 is only cut off from it, Ann stays there, and r1 goes on serving her.
func TestAMoveThatAMemberNeverMadeDropsNoSample(t *testing.T) {
	start := time.Unix(1_900_000_000, 0)
	keptOf := func(before, after quality.Sample) int {
		m := quality.Member{Events: []quality.Event{{Time: start, Type: quality.Joined, Relay: "r1"}, {Time: start.Add(15 * time.Second), Type: quality.Moved, Relay: "r2", From: "r1"}}}
		for i, s := range []quality.Sample{before, before, after} {
			s.Relay, s.Time, s.DurationMS = "r1", start.Add(time.Duration(i+1)*10*time.Second), 10_000
			m.Samples = append(m.Samples, s)
		}
		dropOutdated(&m)
		return len(m.Samples)
	}
	served := quality.Sample{MediaBps: 64_000}
	if kept := keptOf(served, served); kept != 3 {
		t.Errorf("of one who stayed, it keeps %d samples", kept)
	}
	if kept := keptOf(served, quality.Sample{SilentMS: 10_000}); kept != 1 {
		t.Errorf("of one who moved, it keeps %d samples", kept)
	}
	knownbug.Expect(t, "cut-leaves-a-hole-in-a-report", func(t testing.TB) {
		if kept := keptOf(quality.Sample{}, quality.Sample{}); kept != 3 {
			t.Errorf("of one who stayed alone, it keeps %d samples", kept)
		}
	})
}
