package media

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// sendTimed publishes the usual rate with send times, losing every packet that lose picks.
// It returns the lowest limit that the publisher was under.
func (p *pair) sendTimed(d time.Duration, lose func(seq uint16) bool) unit.Rate {
	const publisherLead = 17 * time.Second
	lowest := bwe.MaxPublish
	for end := p.now + d; p.now < end; p.seq++ {
		p.now += TickInterval
		if lose == nil || !lose(p.seq) {
			header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq, SSRC: videoSSRC})
			p.publisher.ReceiveRTP(p.now, append(wire.AppendAbsSendTime(header, p.now+publisherLead), 0x10, 1)[:payloadSize])
		}
		p.room.Tick(p.now)
		lowest = min(lowest, p.publisher.up.limit(p.now))
	}
	return lowest
}

func (p *pair) idle(d time.Duration) {
	for end := p.now + d; p.now < end; {
		p.now += 4 * TickInterval
		p.room.Tick(p.now)
	}
}

func TestPublisherHasItsFullRateAfterAMuteOfAnyLength(t *testing.T) {
	for mute := 3 * time.Second; mute < 200*time.Second; mute += 3 * time.Second {
		p := newPair(t, DefaultBudget)
		p.sendTimed(3*time.Second, nil)
		p.idle(mute)
		if lowest := p.sendTimed(2*time.Second, nil); lowest < bwe.MaxPublish {
			t.Errorf("after %v: a limit of %.0f kbit/s", mute, lowest/unit.Kbps)
		}
	}
}

func TestLossJustBeforeAMuteDoesNotCountAsLastingThroughIt(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.sendTimed(3*time.Second, nil)
	p.sendTimed(900*ms, func(seq uint16) bool { return seq%4 != 0 })
	p.idle(10 * time.Second)
	if lowest := p.sendTimed(3*time.Second, nil); lowest < bwe.MaxPublish {
		t.Errorf("a limit of %.0f kbit/s", lowest/unit.Kbps)
	}
}

func TestCameraThatIsOffIsSeldomAskedForAKeyframeAndAtOnceWhenItIsOn(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.idle(2 * time.Second)
	p.room.Join(p.now, PeerConfig{Output: &recorder{}}).viewAll(p.now, p.publisher)
	p.idle(time.Minute)
	if asked := p.core.Counters[counter.KeyframesRequested]; asked < 12 || asked > 20 {
		t.Errorf("asked %d times in a minute", asked)
	}
	for before := p.core.Counters[counter.KeyframesRequested]; p.core.Counters[counter.KeyframesRequested] == before; {
		p.idle(ms)
	}
	p.idle(time.Second)
	out, before := captured(p.publisher), p.core.Counters[counter.KeyframesRequested]
	if p.play(TickInterval); len(packetsOf[*rtcp.PictureLossIndication](t, out)) == 0 {
		t.Error("not asked when it came on")
	}
	if p.play(time.Second - 2*TickInterval); p.core.Counters[counter.KeyframesRequested]-before != 3 { // all that the limit allows in a row
		t.Errorf("asked %d times in its first second", p.core.Counters[counter.KeyframesRequested]-before)
	}
}

func TestVideoThatComesBackIsPacedForItsFullRateAtOnce(t *testing.T) {
	for name, away := range map[string]func(*pair){
		"muted": func(p *pair) { p.idle(5 * time.Second) },
		"slowed": func(p *pair) {
			p.room.LimitVideo(NoVideo)
			for range 25 {
				p.idle(200 * ms)
				p.publish(false)
			}
			p.room.LimitVideo(AllVideo)
			p.idle(unit.Upkeep)
		},
	} {
		p := newPair(t, DefaultBudget)
		p.play(2 * time.Second)
		away(p)
		p.publish(true)
		if p.play(150 * ms); p.viewer.Stats().PacerDelay > 4*TickInterval {
			t.Errorf("%s: video waits %v", name, p.viewer.Stats().PacerDelay)
		}
	}
}
