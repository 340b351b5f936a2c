package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

func TestALargeCamerasLossesAreNotAskedForWhileItFloodsAFallenUplink(t *testing.T) {
	p := newPair(t, DefaultBudget)
	sent := p.now
	// send has a packet leave every 5 ms, and take so long on the link.
	send := func(packets int, onWire time.Duration) {
		for range packets {
			sent += 5 * ms
			p.now = max(p.now, sent) + onWire
			h := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq, Timestamp: uint32(p.seq), SSRC: videoSSRC}
			packet := append(wire.AppendAbsSendTime(wire.AppendRTPHeader(p.buffer, h), sent), 0x10, 1)
			p.seq++
			p.publisher.ReceiveRTP(p.now, packet[:payloadSize])
			p.room.Tick(p.now)
		}
	}
	askedForALoss := func(onWire time.Duration) bool {
		before := p.core.Counters[counter.UplinkNACKed]
		p.seq++
		send(8, onWire)
		return p.core.Counters[counter.UplinkNACKed] > before
	}
	if send(200, ms); !askedForALoss(ms) {
		t.Fatal("a steady uplink is not asked")
	}
	send(1000, ms)
	if send(12, 13*ms); askedForALoss(13*ms) || !p.publisher.up.estimator.Flooded(p.now) {
		t.Errorf("it was asked for %d packets, and flooded is %v", p.core.Counters[counter.UplinkNACKed], p.publisher.up.estimator.Flooded(p.now))
	}
}
