package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

func TestTimeHeldInTheKernelAgesAResendAndBarsNoFirstSend(t *testing.T) {
	for held, resends := range map[time.Duration]int{100 * ms: 1, 300 * ms: 0, time.Hour: 0} {
		p := newPair(t, DefaultBudget)
		p.play(3 * time.Second)
		seq, arrival := p.seq, p.now
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq, SSRC: videoSSRC})
		p.publisher.ReceiveHeldRTP(arrival, held, append(header, 0x10, 1)[:payloadSize])
		p.seq++
		p.play(200 * ms)
		p.nack(seq)
		p.play(10 * ms)
		if counted := p.core.Counters; p.viewed.resends != resends || counted[counter.RefusedLate] != uint64(1-resends) ||
			counted[counter.DroppedQueued] != 0 || p.viewed.latestExpiry > max(0, arrival-held+DefaultBudget.MaxAge) {
			t.Errorf("held for %v: %d resends that expire %v after the arrival, and %d late NACKs",
				held, p.viewed.resends, p.viewed.latestExpiry-arrival, counted[counter.RefusedLate])
		}
	}
}
