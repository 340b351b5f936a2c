package bwe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestTCPsRepeatsLowerTheEstimateOnlyIfTheyAreAFullBuffers(t *testing.T) {
	const demand = 1600 * unit.Kbps
	for name, c := range map[string]struct {
		repeated float64
		wait     time.Duration
		full     bool
	}{
		"a radio":                               {repeated: 0.2},
		"a short queue":                         {wait: 10 * ms},
		"a shallow buffer":                      {repeated: 0.2, wait: 10 * ms, full: true},
		"a buffer that was full from the start": {repeated: 0.45, full: true},
	} {
		e, now := NewEstimator(rand.New(rand.NewPCG(1, 2)), new(Changes)), time.Minute
		e.SetOrdered(true)
		e.Expect(now, demand)
		send := func(span, wait time.Duration, repeated float64) unit.Rate {
			e.SetRepeated(repeated)
			for end := now + span; now < end; now += 20 * ms {
				e.delay.add(now, now+wait, 1000, true)
				e.Update(now, Sender{RTT: 40 * ms, LastRTT: 40 * ms, Demand: demand, Tested: true})
			}
			return e.Estimate()
		}
		send(time.Second, 0, 0)
		if got := send(6*time.Second, c.wait, c.repeated); c.full && got > demand/4 || !c.full && got < demand {
			t.Errorf("%s leaves an estimate of %v", name, got)
		}
		if got := send(capRamp, 0, 0); got < demand {
			t.Errorf("long after %s, the estimate is %v", name, got)
		}
	}
}

func TestLatePacketsOnSeveralConnectionsSlowAPublisherOnlyIfMostAreLate(t *testing.T) {
	// limit sends 1.6 Mbit/s. Of each ten packets, so many come 600 ms late.
	limit := func(late int) (unit.Rate, bool) {
		const every, lateBy = 5 * ms, 120
		u := NewUplink(new(Changes))
		u.SetOrdered(true)
		u.SetSpread(true)
		for n := 1000; n < 3000; n++ {
			now := time.Duration(n) * every
			if n%10 < 10-late {
				u.OnPacket(now, wire.AbsSendTime(now), 1000)
			} else {
				u.OnPacket(now, wire.AbsSendTime(now-lateBy*every), 1000)
			}
			if now%unit.Upkeep == 0 {
				u.Upkeep(now, 50*ms)
			}
		}
		return u.Estimate(), u.TakeStall()
	}
	_, clean := limit(0)
	few, stalled := limit(2)
	if most, _ := limit(7); few < 2*unit.Mbps || most > 500*unit.Kbps || clean || !stalled {
		t.Errorf("the limit is %v with few late and %v with most; stalls: %v with none, %v with few", few, most, clean, stalled)
	}
}
