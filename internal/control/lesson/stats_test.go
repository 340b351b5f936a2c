package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

func TestASampleHasTheLossOfItsOwnTime(t *testing.T) {
	p := newPair(t)
	stats := &p.connect().session.media.(*fakePeer).stats
	stats.Down.All, stats.Up.All = 1000, 1000
	p.a.wait(upkeepEvery)
	stats.Loss, stats.Down.All, stats.Down.Lost, stats.Up.All, stats.Up.Lost = 0.015, 1100, 15, 1100, 10
	p.a.wait(upkeepEvery)
	if samples := p.a.Links()[0].Samples; len(samples) != 2 || samples[1].Loss != 0.15 || samples[1].UplinkLoss != 0.1 {
		t.Errorf("got %+v", samples)
	}
}

func TestLossThatNoReportCoversIsUnknownAndNeverGood(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	stats := &c.session.media.(*fakePeer).stats
	for _, step := range []struct {
		what            string
		sent, confirmed uint64
		level           string
	}{
		{"a report may be on its way", 1000, 0, "unknown"}, {"none has come", 1000, 0, "unknown"}, {"still none", 1000, 0, "unknown"},
		{"one has come", 1000, 1, "good"}, {"nothing is sent", 0, 0, "good"}, {"sending begins again", 1000, 0, "unknown"},
	} {
		stats.MediaBytes, stats.Down.All = stats.MediaBytes+step.sent, stats.Down.All+int(step.confirmed)
		p.a.wait(upkeepEvery)
		samples, told := p.a.Links()[0].Samples, p.a.sent(c, protocol.TypeQuality)
		if level := told[len(told)-1].Quality.Level; level != step.level || samples[len(samples)-1].LossUnknown != (level == "unknown") {
			t.Errorf("%s: the level is %s, and the sample %+v", step.what, level, samples[len(samples)-1])
		}
	}
}

// A link is short for a moment as it starts. The others would take its estimate for a thin link's, and lower their sound for 20 s.
func TestOthersAreToldOfNoLimitThatALinkHasNotShown(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	c.session.features.Adaptive = true
	c.session.media.(*fakePeer).stats.Down.All = 1
	other := &p.a.put("zoe", mirrored).sampled
	other.Short, other.EstimateBps = true, 214_000
	for _, other.LimitBps = range []int{0, other.EstimateBps} {
		p.a.wait(upkeepEvery)
		told := p.a.sent(c, protocol.TypeQuality)
		if got := told[len(told)-1].Quality.Others["zoe"].LimitBps; got != other.LimitBps {
			t.Errorf("told of %d bit/s, want %d", got, other.LimitBps)
		}
	}
}

func TestAClientIsToldWhoseLinkIsThroughTURN(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	c.session.features.Adaptive = true
	own, other := c.session.media.(*fakePeer), p.a.put("zoe", mirrored).media.(*fakePeer)
	own.stats.Down.All = 1
	for _, want := range [][2]bool{{true, false}, {false, true}} {
		own.contact.Tunnelled, other.contact.Tunnelled = want[0], want[1]
		p.a.wait(upkeepEvery)
		told := p.a.sent(c, protocol.TypeQuality)
		if last := told[len(told)-1].Quality; [2]bool{last.TURN, last.Others["zoe"].TURN} != want {
			t.Errorf("want %v, got %+v", want, last)
		}
	}
}
