package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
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

// Such a viewer, as pion is, goes on NACKing packets that came as resends. So its NACKs alone prove nothing.
func TestADistrustedNACKAndARequestTogetherBreakAPictureThatNoReportSettled(t *testing.T) {
	for name, c := range map[string]struct {
		reportLost, nacks bool
		want              uint64
	}{
		"both": {true, true, 1}, "no NACK": {true, false, 0}, "the packet was confirmed": {false, true, 0},
	} {
		p := newPair(t, Budget{MaxAge: DefaultBudget.MaxAge}) // with no tokens for a blind copy, whose report would settle it
		var base uint16
		play := func(d time.Duration, reported bool) {
			for range d / TickInterval {
				p.play(TickInterval)
				report := wire.ArrivalReport{Base: base}
				for ; base != p.viewer.down.path.NextNumber(); base++ {
					report.Arrivals = append(report.Arrivals, p.now)
				}
				if reported && len(report.Arrivals) > 0 {
					packet, _ := wire.AppendArrivalReport(nil, report)
					p.viewer.ReceiveRTCP(p.now, packet)
				}
			}
		}
		base = p.viewer.down.path.NextNumber()
		play(4*time.Second, true)
		p.nack(run(p.sentAgo(200*ms), 16)...)
		p.publish(true)
		play(100*ms, true)
		missed := p.seq
		play(20*ms, !c.reportLost)
		play(500*ms, true)
		asked := p.core.Counters[counter.KeyframesRequested]
		if c.nacks {
			p.nack(missed)
		}
		if play(20*ms, true); p.core.Counters[counter.KeyframesRequested] != asked {
			t.Fatalf("%s: the NACK alone was believed", name)
		}
		p.viewer.ReceiveRTCP(p.now, wire.AppendPLI(nil, 1, videoSSRC))
		if play(20*ms, true); p.core.Counters[counter.KeyframesRequested]-asked != c.want {
			t.Errorf("%s: want %d requests", name, c.want)
		}
	}
}
