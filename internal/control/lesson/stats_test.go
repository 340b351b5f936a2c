package lesson

import "testing"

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
