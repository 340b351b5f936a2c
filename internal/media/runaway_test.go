package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

// publishTiny sends packets that cost next to nothing of the publisher's rate, and skips numbers before each.
func (p *pair) publishTiny(count int, skip uint16) {
	for range count {
		p.seq += skip + 1
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq - 1, SSRC: videoSSRC})
		p.publisher.ReceiveRTP(p.now, append(header, 0x10, 1))
	}
}

func (p *pair) rest(d time.Duration) {
	for end := p.now + d; p.now < end; {
		p.now += TickInterval
		p.room.Tick(p.now)
	}
}

func TestAPublishersNumbersCostNoViewerItsConnection(t *testing.T) {
	for name, run := range map[string]func(*pair){
		"over its rate": func(p *pair) {
			for range 12 * 25 {
				for range 126 {
					p.publish(false)
				}
				p.rest(40 * ms)
			}
		},
		"a burst of skips while the flow has stopped": func(p *pair) {
			p.publishTiny(1, maxGap+1)
			p.publishTiny(340, 0)
			p.publishTiny(640, 3)
			p.rest(1200 * ms)
			p.publishTiny(1, 7500)
			p.publishTiny(4700, 3)
		},
	} {
		p := newPair(t, DefaultBudget)
		p.play(3 * time.Second)
		run(p)
		p.rest(1200 * ms)
		p.play(2 * time.Second)
		before := p.viewed.mediaBytes
		p.publish(true)
		if p.play(time.Second); p.viewed.desynced || p.published.desynced || p.viewed.mediaBytes-before < 100*payloadSize {
			t.Errorf("%s: the viewer got %d bytes; desynced are it: %v, and the publisher: %v",
				name, p.viewed.mediaBytes-before, p.viewed.desynced, p.published.desynced)
		}
	}
}

func (p *pair) refusals() (all uint64) {
	for _, why := range []Counter{
		counter.RefusedLate, counter.RefusedBudget, counter.RefusedBandwidth, counter.RefusedUnsent, counter.RefusedDuplicate,
		counter.RefusedAwaited, counter.RefusedDelivered, counter.RefusedDistrusted,
	} {
		all += p.core.Counters[why]
	}
	return all
}

func TestEachNumberOfANACKOverTheBudgetIsCounted(t *testing.T) {
	p := newPair(t, Budget{Ratio: 0.02, BurstBytes: 8000, MaxAge: 400 * ms})
	p.play(3 * time.Second)
	p.nack(run(p.sentAgo(200*ms), 30)...)
	if p.play(time.Second); p.viewed.resends != 0 || p.core.Counters[counter.RefusedBudget] != 30 || p.refusals() != 30 {
		t.Errorf("%d were resent and %d refused, %d for the budget", p.viewed.resends, p.refusals(), p.core.Counters[counter.RefusedBudget])
	}
}

func TestEachNumberOfANACKForAVideoThatIsOffOrGoneIsCounted(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	asked := run(p.sentAgo(200*ms), 30)
	p.viewer.View(p.now, p.publisher, track.Camera, track.Off)
	p.play(600 * ms)
	if p.nack(asked...); p.core.Counters[counter.RefusedLate] != 30 {
		t.Errorf("%d are counted as late", p.core.Counters[counter.RefusedLate])
	}
	p.publisher.Leave()
	if p.nack(asked...); p.refusals() != 60 {
		t.Errorf("%d are counted in all", p.refusals())
	}
}

func TestOnePeersDroppedPacketsAgeNoOthers(t *testing.T) {
	for _, own := range []bool{true, false} {
		p := newPair(t, DefaultBudget)
		p.play(time.Second)
		before, missing := p.now, p.seq
		p.now += 300 * ms
		map[bool]*Peer{true: p.publisher, false: p.viewer}[own].Overflowed(p.now)
		p.seq++
		p.publish(false)
		packets := &p.publisher.up.videos[0].packets
		if born := packets.At(packets.Place(missing)).Born(); (born == before) != own {
			t.Errorf("the drop was its publisher's: %v, and its age runs from %v after the packet before", own, born-before)
		}
	}
}

func TestAViewerWhoMayHaveLostItsFirstPacketsAtTheWrapAndKeepsAskingIsToldToReconnect(t *testing.T) {
	for _, decrypts := range []bool{false, true} {
		p := newDarkPair(t, 65530)
		for range 3 { // So slowly that the stream starts all the same.
			p.publish(true)
			p.rest(700 * ms)
		}
		if p.play(time.Second); decrypts {
			p.nack(p.sentAgo(50 * ms))
		}
		for range 5 {
			p.viewer.down.onKeyframeRequest(p.now, videoSSRC)
			p.play(time.Second)
		}
		if p.viewed.desynced == decrypts || p.viewed.mediaBytes == 0 {
			t.Errorf("it decrypts: %v, was sent %d bytes, and desynced is %v", decrypts, p.viewed.mediaBytes, p.viewed.desynced)
		}
	}
}

func TestACameraThatComesOnLateAndJustBeforeItsWrapWaitsForIt(t *testing.T) {
	p := newDarkPair(t, 65533)
	p.publish(true)
	if p.rest(100 * ms); p.viewed.mediaBytes != 0 {
		t.Fatal("a keyframe was sent before the wrap")
	}
	for range 5 {
		p.publish(false)
	}
	p.publish(true)
	if p.rest(100 * ms); p.viewed.mediaBytes == 0 {
		t.Error("none was sent after it")
	}
}

// newDarkPair is a pair whose camera has yet to send its first packet, two seconds into the lesson.
func newDarkPair(t *testing.T, first uint16) *pair {
	p := newPair(t, DefaultBudget)
	p.publisher.Leave()
	p.publisher = p.room.Join(p.now, PeerConfig{Tracks: plainTracks(videoSSRC - 1), Output: &p.published})
	p.viewer.viewAll(p.now, p.publisher)
	p.rest(2 * time.Second)
	p.seq = first
	return p
}
