package member

import (
	"testing"
	"time"
)

func TestOnlyLateWakesInARowAreACrawl(t *testing.T) {
	const throttled, paused = 70 * time.Millisecond, 5 * time.Second
	for name, c := range map[string]struct {
		lateness []time.Duration
		want     bool
	}{
		"throttled":      {[]time.Duration{throttled, throttled, throttled}, true},
		"one long pause": {[]time.Duration{0, 0, paused}, false},
		"now and then":   {[]time.Duration{throttled, throttled, 0, throttled, throttled}, false},
		"relieved":       {[]time.Duration{throttled, throttled, throttled, 0}, false},
	} {
		var pace crawl
		var got bool
		for _, late := range c.lateness {
			got = pace.note(late)
		}
		if got != c.want {
			t.Errorf("%s: crawling is %v", name, got)
		}
	}
}

func TestAMemberResignsAgainSoonOnlyIfItHadRecovered(t *testing.T) {
	const throttled = 70 * time.Millisecond
	for _, c := range []struct {
		calm, crawling time.Duration
		want           bool
	}{
		{0, resignEvery / 2, false},
		{recoveredAfter / 2, time.Second, false},
		{recoveredAfter + heartbeat, time.Second, true},
		{0, resignEvery, true},
	} {
		pace := crawl{rest: resignEvery}
		for range c.calm / heartbeat {
			pace.note(0)
		}
		var got bool
		for range c.crawling / (heartbeat + throttled) {
			got = pace.note(throttled)
		}
		if got != c.want {
			t.Errorf("after %v of calm and %v of crawling, it resigns: %v", c.calm, c.crawling, got)
		}
	}
}
