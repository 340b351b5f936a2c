package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestOnlyALinkThatSlowsDownHasMoved(t *testing.T) {
	type spell struct {
		lasts      time.Duration
		link, sent unit.Rate // in kbit/s
	}
	calm, sag, dip := spell{11 * time.Second, 3000, 1500}, spell{160 * ms, 850, 1500}, spell{time.Second, 400, 1500}
	for name, c := range map[string]struct {
		spells []spell
		want   Motion
	}{
		"a small link that is overfilled": {[]spell{{11 * time.Second, 600, 500}, {2 * time.Second, 600, 1500}, {5 * time.Second, 600, 100}, {time.Second, 600, 1500}}, Steady},
		"one short queue":                 {[]spell{calm, sag, {time.Second, 850, 850}, calm}, Moved},
		"two":                             {[]spell{calm, sag, {time.Second, 850, 850}, calm, sag, {time.Second, 850, 850}}, Moved},
		"a short one after a long one":    {[]spell{calm, dip, calm, calm, sag, {time.Second, 850, 850}, calm}, Restless},
		"one long queue":                  {[]spell{calm, dip, calm}, Restless},
		"long ago":                        {[]spell{calm, dip, {limitMemory + 8*time.Second, 3000, 1500}}, Steady},
	} {
		const size = 1000
		onWire := func(rate unit.Rate) time.Duration { return time.Duration(size * 8 * float64(ms) / float64(rate)) }
		var m motionMeter
		now, arrived := time.Minute, time.Minute
		for _, s := range c.spells {
			for end := now + s.lasts; now < end; now += onWire(s.sent) {
				next := max(now, arrived) + onWire(s.link)
				m.add(now, next-arrived, next-now, size)
				arrived = next
			}
		}
		if m.motion != c.want {
			t.Errorf("%s: the motion is %d, and not %d", name, m.motion, c.want)
		}
	}
}

// With no sound and no video, nothing would be reported.
func TestALinkIsCloggedOnlyForAsLongAsItsQueue(t *testing.T) {
	var e Estimator
	e.estimate, e.updatedAt, e.delay.queue, e.delay.motion.motion = minEstimate, time.Minute, time.Second, Restless
	if soon, later := e.Clogged(time.Minute+900*ms), e.Clogged(time.Minute+1100*ms); !soon || later {
		t.Errorf("clogged within that time: %v, and after it: %v", soon, later)
	}
}
