package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/wire"
)

func TestAViewersRequestIsPassedOnUnlessAKeyframeHasJustGoneToIt(t *testing.T) {
	for after, want := range map[time.Duration]uint64{500 * ms: 0, 1500 * ms: 1} {
		p := newPair(t, DefaultBudget)
		p.play(4 * time.Second)
		p.publish(true)
		p.play(after)
		asked := p.core.Counters[counter.KeyframesRequested]
		p.viewer.ReceiveRTCP(p.now, wire.AppendPLI(nil, 1, videoSSRC))
		if p.play(20 * ms); p.core.Counters[counter.KeyframesRequested]-asked != want {
			t.Errorf("%v after a keyframe, want %d requests", after, want)
		}
	}
}

func TestAPacketThatItsPublisherDoesNotResendBringsAKeyframeBeforeItIsGivenUp(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(4 * time.Second)
	asked := p.core.Counters[counter.KeyframesRequested]
	p.seq++
	p.play(DefaultBudget.MaxAge - 20*ms)
	if counts := &p.core.Counters; counts[counter.KeyframesRequested] != asked+1 || counts[counter.UplinkUnrepaired] != 0 {
		t.Errorf("%d requests, %d packets given up", counts[counter.KeyframesRequested]-asked, counts[counter.UplinkUnrepaired])
	}
}

func TestThinVideoIsPacedForItsKeyframe(t *testing.T) {
	const keyframePackets = 60
	p := newPair(t, DefaultBudget)
	idle := func(d time.Duration) {
		for end := p.now + d; p.now < end; p.room.Tick(p.now) {
			p.now += TickInterval
		}
	}
	for range 30 {
		p.publish(false)
		idle(100 * ms)
	}
	sent, timestamp := p.viewed.mediaBytes, uint32(p.seq)
	for i := range keyframePackets {
		p.publishAt(timestamp, i == 0)
	}
	if idle(350 * ms); p.viewed.mediaBytes-sent < keyframePackets*payloadSize {
		t.Errorf("%d bytes of it have left", p.viewed.mediaBytes-sent)
	}
}

func TestAKeyframeThatOutlastsTheUsualWaitStillGetsThrough(t *testing.T) {
	const keyframePackets = 120
	p := newPair(t, DefaultBudget)
	p.play(2 * time.Second)
	sent, timestamp := p.viewed.mediaBytes, uint32(p.seq)
	for i := range keyframePackets {
		p.publishAt(timestamp, i == 0)
	}
	for range 700 * ms / TickInterval { // A link that takes a packet a tick, and so 600 ms for this.
		p.now += TickInterval
		if sub := p.viewer.down.subscriptionTo(videoSSRC); sub.next(p.now) != nil {
			p.viewer.down.sendFirst(p.now, sub, sub.repair.Next())
		}
	}
	if got := p.viewed.mediaBytes - sent; got < keyframePackets*payloadSize {
		t.Errorf("%d bytes of it were sent", got)
	}
}
