package bwe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestOnTCPAStallIsNoQueueButABacklogIs(t *testing.T) {
	// longestQueue sends for 5 s, and lets arrival say when each packet comes.
	longestQueue := func(ordered bool, arrival func(sent time.Duration) time.Duration) (longest time.Duration) {
		e := NewEstimator(rand.New(rand.NewPCG(1, 2)), new(Changes))
		e.SetOrdered(ordered)
		for sent := time.Second; sent < 6*time.Second; sent += 5 * ms {
			e.delay.add(sent, arrival(sent), 1000, true)
			longest = max(longest, e.Queue())
		}
		return longest
	}
	stall := func(sent time.Duration) time.Duration {
		if sent > 4*time.Second {
			return max(sent, 4250*ms)
		}
		return sent
	}
	backlog := func(sent time.Duration) time.Duration { return sent + max(0, sent-4*time.Second)/4 }
	if onUDP, onTCP := longestQueue(false, stall), longestQueue(true, stall); onUDP <= congestedQueue || onTCP > 0 {
		t.Errorf("a stall of 250 ms reads as a queue of %v on UDP, and of %v on TCP", onUDP, onTCP)
	}
	if queue := longestQueue(true, backlog); queue <= convincingQueue {
		t.Errorf("a link that carries four fifths of what is sent has a queue of %v", queue)
	}
}

func TestAPublisherOnTCPStaysLowAfterTwoBacklogsAndThenReturns(t *testing.T) {
	u, now := NewUplink(new(Changes)), time.Minute
	u.SetOrdered(true)
	send := func(span, wait time.Duration) { // 1.6 Mbit/s, in trains that show a link of 8
		for end := now + span; now < end; now += unit.Upkeep {
			for i := range 20 {
				u.OnPacket(now+wait+time.Duration(i)*ms, wire.AbsSendTime(now), 1000)
			}
			u.Upkeep(now+wait+20*ms, 50*ms)
		}
		now += wait
	}
	if send(5*time.Second, 0); u.Estimate() != MaxPublish {
		t.Fatalf("with no backlog the limit is %v", u.Estimate())
	}
	send(200*ms, 400*ms)
	if send(5*time.Second, 0); u.Estimate() < 2*unit.Mbps {
		t.Errorf("5 s after one backlog the limit is %v", u.Estimate())
	}
	send(200*ms, 400*ms)
	if send(5*time.Second, 0); u.Estimate() > 1200*unit.Kbps {
		t.Errorf("5 s after the second the limit is %v", u.Estimate())
	}
	if send(limitMemory, 0); u.Estimate() < 2*unit.Mbps {
		t.Errorf("long after it the limit is %v", u.Estimate())
	}
}
