package media

import (
	"testing"
	"time"
)

// The viewer's stream has stopped, and its newest packet is due to keep SRTP in step when the relay is paused.
func TestNothingIsSentThatWasHeldForLongerThanLongestHold(t *testing.T) {
	sentAfter := func(pause time.Duration) int {
		p := newPair(t, Budget{MaxAge: 2 * time.Second})
		p.play(3 * time.Second)
		p.room.peers[0], p.room.peers[1] = p.viewer, p.publisher // so its turn comes before the stream forgets
		for _, sub := range p.viewer.down.subscriptions {
			sub.stop(p.now)
		}
		p.seq += keepInStep
		p.publish(false)
		sent := p.viewed.mediaBytes
		p.room.Tick(p.now + pause)
		return p.viewed.mediaBytes - sent
	}
	if inTime, late := sentAfter(LongestHold), sentAfter(LongestHold+ms); inTime == 0 || late > 0 {
		t.Errorf("%d bytes left at the limit, and %d after it", inTime, late)
	}
}

func TestNoBudgetLetsAResendOutlastLongestHold(t *testing.T) {
	if (Budget{MaxAge: LongestHold + ms}).Validate() == nil {
		t.Error("the age limit can be set above it")
	}
}
