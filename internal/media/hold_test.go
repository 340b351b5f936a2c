package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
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

// The publisher has not left, so its next packet is fresh when the relay wakes.
func TestARepairFromTheUplinkThatSatOutAPauseIsNotForwarded(t *testing.T) {
	sentAfter := func(pause time.Duration) int {
		p := newPair(t, Budget{MaxAge: 400 * ms})
		p.play(3 * time.Second)
		p.room.peers[0], p.room.peers[1] = p.viewer, p.publisher // so its turn comes before the stream forgets
		missing := p.seq
		p.seq++
		p.play(80 * ms)
		p.seq, missing = missing, p.seq
		p.publish(false)
		p.seq, p.now = missing, p.now+pause
		audio := wire.RTP{PayloadType: codec.Opus.PayloadType, SSRC: videoSSRC - 1}
		p.publisher.ReceiveRTP(p.now, append(wire.AppendRTPHeader(p.buffer, audio), 0))
		sent := p.viewed.mediaBytes
		p.room.Tick(p.now)
		return (p.viewed.mediaBytes - sent) / payloadSize
	}
	if sent := sentAfter(TickInterval); sent != 1 {
		t.Fatalf("%d packets left with no pause", sent)
	}
	for _, pause := range []time.Duration{time.Second, 3500 * ms, time.Minute} {
		if sentAfter(pause) > 0 {
			t.Errorf("it left after a pause of %v", pause)
		}
	}
}
