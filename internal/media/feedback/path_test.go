package feedback

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

type nobody struct{}

func (nobody) OnReported(*Send, wire.Arrival, bool) {}

// reportedPath has had one report, at now, on a round trip of 70 ms. It has lost none of its packets.
func reportedPath(lostReports int) (p *Path, now time.Duration) {
	p, now = new(NewPath()), time.Minute
	p.Enter(Send{At: now - 70*ms})
	report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Arrivals: []time.Duration{now}})
	packet, _, _ := wire.NextRTCP(report)
	p.Read(now, packet, make([]wire.Arrival, 1), nobody{})
	p.Down.Add(0, 1000)
	p.Feedback.Add(lostReports, 1000-lostReports)
	p.Roll()
	p.WatchSilence(now, true)
	return p, now
}

func TestASilenceIsNoOutageWhereReportsAreOftenLost(t *testing.T) {
	for lostReports, want := range map[int]bool{0: true, 400: false} {
		p, now := reportedPath(lostReports)
		p.Enter(Send{At: now})
		if p.WatchSilence(now+p.Patience()+200*ms, true); p.Outage() != want {
			t.Errorf("with %d of 1,000 reports lost, outage is %v", lostReports, p.Outage())
		}
	}
}

// suspect is a Stream that notes a suspicion.
type suspect struct {
	Stream
	suspected bool
}

func (s *suspect) OnSuspected(time.Duration, *Send) bool {
	s.suspected = true
	return true
}

func TestAReportCastsSuspicionOnWhatItShouldHaveCovered(t *testing.T) {
	p, now := reportedPath(0)
	var old, queued, young suspect
	p.Enter(Send{At: now - 100*ms, Stream: p.AddStream(&old)})
	p.Enter(Send{At: now - 75*ms, Stream: p.AddStream(&queued)})
	p.Enter(Send{At: now - 30*ms, Stream: p.AddStream(&young)})
	if p.SuspectTail(now, 20*ms); !old.suspected || queued.suspected || young.suspected {
		t.Errorf("suspected: %v, %v and %v", old.suspected, queued.suspected, young.suspected)
	}
}

func TestASilenceIsNoOutageOnALinkThatIsLossyOrHasYetToShowWhatItIs(t *testing.T) {
	for _, c := range []struct {
		lost, received int
		want           bool
	}{{10, 990, true}, {120, 880, false}, {0, 50, false}} {
		p, now := reportedPath(0)
		p.Down = meter.Loss{}
		p.Down.Add(c.lost, c.received)
		p.Roll()
		p.WatchSilence(now, true)
		p.Enter(Send{At: now})
		if p.WatchSilence(now+p.Patience()+200*ms, true); p.Outage() != c.want {
			t.Errorf("%+v: outage is %v", c, p.Outage())
		}
	}
}

func TestThePaceIsGentleForLessTimeAfterABriefOutage(t *testing.T) {
	for overdue, wantGentle := range map[time.Duration]bool{120 * ms: false, 300 * ms: true} {
		p := NewPath()
		p.silence.outageAt, p.silence.longest = time.Minute, overdue
		if p.WatchSilence(time.Minute+600*ms, true); p.Gentle() != wantGentle {
			t.Errorf("0.6 s after feedback was %v overdue, gentle is %v", overdue, p.Gentle())
		}
	}
}

func TestAStreamThatTakesAFreedIDHearsNothingOfEarlierSends(t *testing.T) {
	p, now := reportedPath(0)
	var gone, stays, next suspect
	id := p.AddStream(&gone)
	p.Enter(Send{At: now - 100*ms, Stream: id})
	p.Enter(Send{At: now - 100*ms, Stream: p.AddStream(&stays)})
	p.RemoveStream(id)
	if reused := p.AddStream(&next); reused != id {
		t.Errorf("it has ID %d, though %d is free", reused, id)
	}
	if p.SuspectTail(now, 0); gone.suspected || next.suspected || !stays.suspected {
		t.Errorf("suspected: %v, %v and %v", gone.suspected, next.suspected, stays.suspected)
	}
}

func TestASilenceOnTCPIsNoOutage(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		p, now := reportedPath(0)
		p.Ordered = ordered
		p.Enter(Send{At: now})
		if p.WatchSilence(now+time.Second, true); p.Outage() == ordered || p.Dark() == ordered {
			t.Errorf("ordered is %v, outage %v and dark %v", ordered, p.Outage(), p.Dark())
		}
	}
}

func TestOnlyALongSilenceTakesTheGainOffALossyLinksRepair(t *testing.T) {
	paceOf := func(s silence) unit.Rate {
		s.usualLoss = 0.15
		return (&Path{silence: s}).GentlePace(1000 * unit.Kbps)
	}
	brief := paceOf(silence{overdue: 100 * ms})
	if long, after := paceOf(silence{overdue: 300 * ms}), paceOf(silence{longest: 300 * ms}); long >= brief || after != long {
		t.Errorf("the pace is %v in a brief silence, %v in a long one, and %v after that", brief, long, after)
	}
}
