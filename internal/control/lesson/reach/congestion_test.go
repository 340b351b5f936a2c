package reach

import (
	"fmt"
	"testing"
	"time"
)

func contactBehind(aQueue bool) Contact {
	if aQueue {
		return Contact{Queue: time.Second}
	}
	return Contact{}
}

func TestCongestionTakesAQueueOnMostPathsAndEndsAtOnceInACut(t *testing.T) {
	var c Congestion
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		after                  time.Duration
		queued, prompt, silent int
		want                   bool
	}{
		{queued: 8},
		{queued: 300, prompt: 300},
		{queued: 70, prompt: 30, silent: 50, want: true},
		{after: 4 * time.Second, prompt: 100, want: true},
		{after: 2 * time.Second, prompt: 100},
		{queued: 100, want: true},
		{queued: 20, silent: 80},
	} {
		for contact, count := range map[Contact]int{{Queue: time.Second}: step.queued, {}: step.prompt, {Queue: time.Second, SinceFeedback: time.Second}: step.silent} {
			for range count {
				c.Add(contact, Address{})
			}
		}
		if now = now.Add(UnheardEvery + step.after); c.EndTurn(now) != step.want {
			t.Errorf("wrong at %+v", step)
		}
	}
}

func TestAQueueIsBriefUntilItHasStoodOrKeepsReturning(t *testing.T) {
	var c Congestion
	now := time.Unix(1000, 0)
	for i, step := range []struct {
		lasts         time.Duration
		queued, brief bool
	}{
		{400 * ms, true, true}, {3000 * ms, false, true},
		{400 * ms, true, true}, {400 * ms, false, true},
		{400 * ms, true, false}, {4000 * ms, false, false},
		{400 * ms, true, false}, {1000 * ms, false, true},
	} {
		for range step.lasts / UnheardEvery {
			for range 100 {
				c.Add(contactBehind(step.queued), Address{})
			}
			if now = now.Add(UnheardEvery); !c.EndTurn(now) {
				t.Fatalf("it is not congested in step %d", i)
			}
		}
		if c.Brief() != step.brief {
			t.Errorf("wrong after step %d", i)
		}
	}
}

func TestRationedProbesReachEveryRoomInTurn(t *testing.T) {
	seen := map[int]bool{}
	for second := range int64(monitoredOneIn) {
		before := len(seen)
		for room := range 1000 {
			if Monitored(time.Unix(second, 0), fmt.Sprint("room", room)) {
				seen[room] = true
			}
		}
		if len(seen)-before > 60 {
			t.Errorf("%d rooms at once", len(seen)-before)
		}
	}
	if len(seen) != 1000 {
		t.Errorf("only %d rooms had a turn", len(seen))
	}
}

func TestTheQueueIsTheMedianClients(t *testing.T) {
	for prompt, want := range map[int]time.Duration{0: 300 * ms, 2: 200 * ms, 4: 0} {
		var c Congestion
		for _, queue := range append(make([]time.Duration, prompt), 9*time.Second, 200*ms, 300*ms) {
			c.Add(Contact{Queue: queue}, Address{})
		}
		if c.Queue() != want {
			t.Errorf("with %d prompt clients it is %v", prompt, c.Queue())
		}
	}
}

func TestLostHeartbeatsAreCongestionOnlyIfClientsLosePacketsToo(t *testing.T) {
	for _, losing := range []bool{false, true} {
		var c Congestion
		for range 100 {
			c.Add(Contact{Losing: losing}, Address{})
		}
		if c.AddHeartbeats(Heartbeats{Dropped: true}); c.EndTurn(time.Unix(1000, 0)) != losing {
			t.Errorf("wrong with losing = %v", losing)
		}
	}
}
