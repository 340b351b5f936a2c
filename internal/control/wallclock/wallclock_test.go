package wallclock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneWrongClockIsOutvoted(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct {
		own      time.Duration
		peers    []time.Duration
		want     time.Duration
		agreeing int
	}{
		"alone":            {week, nil, week, 1},
		"nearly right":     {time.Second / 5, []time.Duration{0, 0}, time.Second / 5, 3},
		"a second ahead":   {time.Second, []time.Duration{0, 0}, 0, 3},
		"a second behind":  {-time.Second, []time.Duration{0, 0}, 0, 3},
		"seconds ahead":    {4500 * time.Millisecond, []time.Duration{0, 0}, 0, 3},
		"ahead":            {week, []time.Duration{0, 0}, 0, 2},
		"behind":           {-week, []time.Duration{0, 0, 0}, 0, 3},
		"a peer is wrong":  {0, []time.Duration{week, 0}, 0, 2},
		"one against one":  {week, []time.Duration{0}, week, 1},
		"two wrong in all": {week, []time.Duration{-week, 0, 0, 0}, 0, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := New(func() time.Time { return time.Now().Add(c.own) })
			for i, lead := range c.peers {
				clock.Observe(fmt.Sprint(i), time.Now().Add(lead), 0)
			}
			time.Sleep(time.Minute)
			if now, agreeing := clock.Vote(); time.Until(now) != c.want || agreeing != c.agreeing {
				t.Errorf("%s: %v ahead, with %d agreeing", name, time.Until(now), agreeing)
			}
		})
	}
}

func TestSilentPeersOutvoteAWrongClockUntilTheyAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := New(func() time.Time { return time.Now().Add(time.Hour) })
		clock.Observe("a", time.Now(), 0)
		if clock.Corroborated() {
			t.Error("one against one is corroborated")
		}
		clock.Observe("b", time.Now(), 0)
		time.Sleep(2 * rememberFor)
		if lead := time.Until(clock.Now()); lead != 0 || !clock.Corroborated() {
			t.Errorf("after a long cut, it is %v ahead", lead)
		}
		clock.Retain(func(string) bool { return false })
		if lead := time.Until(clock.Now()); lead != time.Hour || !clock.Alone() {
			t.Errorf("alone, it is %v ahead", lead)
		}
	})
}

func TestAForgottenPeerBreaksATieUntilAnotherVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := New(func() time.Time { return time.Now().Add(time.Hour) })
		clock.Observe("a", time.Now(), 0)
		clock.Observe("gone", time.Now(), 0)
		for range 2 {
			clock.Retain(func(peer string) bool { return peer != "gone" })
			time.Sleep(2 * rememberFor)
			clock.Observe("a", time.Now(), 0)
			if lead := time.Until(clock.Now()); lead != 0 {
				t.Errorf("beside one peer, it is %v ahead", lead)
			}
		}
		clock.Observe("new", time.Now(), 0)
		if _, agreeing := clock.Vote(); agreeing != 2 {
			t.Errorf("%d clocks agree, of two peers", agreeing)
		}
	})
}

func TestOfTwoClocksThatAgreedTheOneThatIsSetIsOutvoted(t *testing.T) {
	const step = 7 * time.Hour
	for name, c := range map[string]struct{ own, peer, want time.Duration }{
		"its own, forward": {step, 0, 0},
		"its own, back":    {-step, 0, 0},
		"the peer's":       {0, step, 0},
		"both alike":       {step, step, step},
	} {
		synctest.Test(t, func(t *testing.T) {
			var lead time.Duration
			clock := New(func() time.Time { return time.Now().Add(lead) })
			clock.Observe("a", time.Now(), 0)
			time.Sleep(time.Second)
			lead = c.own
			if got := time.Until(clock.Now()); got != 0 {
				t.Errorf("%s: before the peer answers, it is %v ahead", name, got)
			}
			for range 3 {
				time.Sleep(rememberFor)
				clock.Observe("a", time.Now().Add(c.peer), 0)
				if got := time.Until(clock.Now()); got != c.want {
					t.Errorf("%s: it is %v ahead", name, got)
				}
			}
		})
	}
}

func TestTwoClocksThatDifferBySecondsCorroborateEachOther(t *testing.T) {
	clock := New(time.Now)
	clock.Observe("a", time.Now().Add(-30*time.Second), 0)
	if !clock.Corroborated() {
		t.Error("not corroborated")
	}
}

func TestAJumpOfTheOwnClockCountsForDeadlinesUntilAPeerHasExplainedIt(t *testing.T) {
	for name, peersJump := range map[string]time.Duration{"a suspend": time.Hour, "a wrong setting": 0} {
		synctest.Test(t, func(t *testing.T) {
			var jump time.Duration
			clock := New(func() time.Time { return time.Now().Add(jump) })
			for _, peer := range []string{"a", "b", "c", "d"} {
				clock.Observe(peer, time.Now(), 0)
			}
			time.Sleep(time.Second)
			jump = time.Hour
			clock.Observe("a", time.Now(), time.Millisecond) // it lay in the socket
			if latest, now := time.Until(clock.Latest()), time.Until(clock.Now()); latest != time.Hour || now != 0 {
				t.Errorf("just after %s, it is %v ahead, and at the latest %v", name, now, latest)
			}
			time.Sleep(time.Second)
			clock.Observe("a", time.Now().Add(peersJump), 0)
			if latest, now := time.Until(clock.Latest()), time.Until(clock.Now()); latest != peersJump || now != peersJump {
				t.Errorf("one answer after %s, it is %v ahead, and at the latest %v", name, now, latest)
			}
		})
	}
}

func TestATokenIsDatedByTheLaterOfTwoClocksThatNothingDecidesBetween(t *testing.T) {
	for name, c := range map[string]struct {
		peers []time.Duration
		want  time.Duration
	}{
		"the peer is ahead":    {[]time.Duration{time.Hour}, time.Hour},
		"the peer is behind":   {[]time.Duration{-time.Hour}, 0},
		"the peer is outvoted": {[]time.Duration{time.Hour, 0}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := New(time.Now)
			for i, lead := range c.peers {
				clock.Observe(fmt.Sprint(i), time.Now().Add(lead), 0)
			}
			if got := time.Until(clock.Foremost()); got != c.want {
				t.Errorf("%s: it is dated %v ahead", name, got)
			}
		})
	}
}

func BenchmarkNowInALargeCluster(b *testing.B) {
	clock := New(time.Now)
	for peer := range 2 * maxPeers {
		clock.Observe(string(rune('a'+peer)), time.Now(), time.Millisecond)
	}
	for b.Loop() {
		clock.Now()
	}
}
