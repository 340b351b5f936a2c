package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestAPublishersSilenceIsCountedUnlessItHasSwitchedOff(t *testing.T) {
	for off, want := range map[bool]time.Duration{false: 5 * time.Second, true: 0} {
		p := newPair(t, DefaultBudget)
		p.play(2 * time.Second)
		if stats := p.publisher.Stats(); stats.Silent != 0 || !stats.SendsVideo {
			t.Errorf("while it sends: %+v", stats)
		}
		if off {
			p.publisher.SetOff(p.now, track.Sources)
		}
		p.idle(5 * time.Second)
		if stats := p.publisher.Stats(); (stats.Silent-want).Abs() > 200*ms || stats.SendsVideo {
			t.Errorf("with off %v: %+v", off, stats)
		}
	}
}
