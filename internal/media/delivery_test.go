package media

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestAPeerIsLosingForTwoSecondsAfterItHasMissedAPacket(t *testing.T) {
	for _, missed := range []bool{false, true} {
		s := newShare(t)
		s.show(codec.VP8, 3, 100*ms)
		base := s.viewer.down.path.FirstNumber
		arrivals := slices.Repeat([]time.Duration{s.now}, int(s.viewer.down.path.NextNumber()-base))
		if missed {
			arrivals[1] = 0
		}
		report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: base, Arrivals: arrivals})
		s.viewer.ReceiveRTCP(s.now, report)
		if soon, later := s.viewer.Losing(s.now+time.Second), s.viewer.Losing(s.now+2*time.Second); soon != missed || later {
			t.Errorf("with missed = %v, it is losing: %v, and then %v", missed, soon, later)
		}
	}
}

func TestAReportThatComesTooLateForItsPacketsShowsAQueueAndNoSilence(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(15 * time.Second)
	packet, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Arrivals: []time.Duration{ms, 2 * ms}})
	p.viewer.ReceiveRTCP(p.now, packet)
	heardAt := p.now
	if p.viewer.LastFeedback() != heardAt || p.viewer.Queue() < 9*time.Second {
		t.Errorf("at %v the last feedback is of %v, behind %v", p.now, p.viewer.LastFeedback(), p.viewer.Queue())
	}
	p.play(time.Second)
	if p.viewer.ReceiveRTCP(p.now, packet); p.viewer.LastFeedback() != heardAt {
		t.Error("a repeat of it counted")
	}
}
