package media

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// lastHeader is an Output that keeps one.
type lastHeader struct {
	recorder
	header []byte
}

func (o *lastHeader) SendRTP(header, _ []byte, _ uint64, _ time.Duration) {
	o.header = bytes.Clone(header)
}

func TestAViewerIsToldItsPlayoutDelayOnceItAsksAndThenAlsoOfItsEnd(t *testing.T) {
	p, out := newPair(t, DefaultBudget), &lastHeader{}
	p.viewer.config.Output = out
	for _, step := range []struct {
		asked time.Duration
		steps uint16
	}{{0, 0}, {250 * ms, 25}, {time.Minute, 100}, {0, 1}} {
		p.viewer.ViewEncodings(p.now, p.publisher, []track.View{{SSRC: videoSSRC, Size: track.Large, PlayoutDelay: step.asked}})
		p.play(50 * ms)
		var header rtp.Header
		var delay rtp.PlayoutDelayExtension
		if _, err := header.Unmarshal(out.header); err != nil {
			t.Fatal(err)
		}
		err := delay.Unmarshal(header.GetExtension(wire.ExtensionPlayoutDelay))
		if (err == nil) != (step.steps > 0) || delay.MinDelay != step.steps || len(header.GetExtension(wire.ExtensionTransportSeq)) != 2 {
			t.Errorf("asking for %v gives %+v in %x", step.asked, delay, out.header)
		}
	}
}

func TestTheBudgetOfAPeerWithAESCMCountsItsShorterTags(t *testing.T) {
	gcm, cm := newPair(t, DefaultBudget), newPair(t, DefaultBudget)
	cm.viewer.UseCM()
	gcm.play(100 * ms)
	cm.play(100 * ms)
	packets := uint64(gcm.viewed.mediaBytes / payloadSize)
	if less := gcm.viewer.Stats().MediaBytes - cm.viewer.Stats().MediaBytes; packets == 0 || less != 6*packets {
		t.Errorf("%d packets earn for %d bytes less", packets, less)
	}
}
