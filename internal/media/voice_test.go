package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// sound publishes so many bytes of Opus, and lets a time pass.
func (p *pair) sound(size int, then time.Duration) {
	h := wire.RTP{PayloadType: codec.Opus.PayloadType, Seq: p.seq, Timestamp: wire.Ticks(p.now, codec.Opus.ClockRate), SSRC: videoSSRC - 1}
	p.seq++
	p.publisher.ReceiveRTP(p.now, wire.AppendRTPHeader(p.buffer, h)[:wire.FixedHeaderSize+size])
	p.idle(then)
}

func TestAPauseInSpeechIsNoFaultOfTheUplinkAndKeepsItsRoom(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.publisher.SetOff(p.now, []track.Source{track.Camera})
	up := &p.publisher.up
	forVideo := func() unit.Rate {
		up.estimator.Inherit(p.now, 500*unit.Kbps)
		return up.estimator.ForVideo(0)
	}
	for range 150 {
		p.sound(160, 20*ms)
	}
	inSpeech := forVideo()
	if !up.speaking() {
		t.Error("speech is taken for a pause")
	}
	for range 5 {
		for _, packet := range []struct {
			size int
			then time.Duration
		}{{1, 800 * ms}, {160, 20 * ms}} { // as if every other pair were lost
			if p.sound(packet.size, packet.then); up.speaking() {
				t.Fatalf("after %d bytes, quiet is taken for a burst of loss", packet.size)
			}
		}
	}
	if silent, inPause := p.publisher.Stats().Silent, forVideo(); silent != 0 || inPause > inSpeech+10*unit.Kbps {
		t.Errorf("silent for %v, and the video may take %v, from %v", silent, inPause, inSpeech)
	}
}
