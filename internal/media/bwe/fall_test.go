package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestADownlinksFallIsReadFromItsArrivalsBeforeItLosesAny(t *testing.T) {
	const size, every, steady = 1200, 5 * ms, 1000
	for onWire, falls := range map[time.Duration]bool{16 * ms: true, 6 * ms: false} { // 600 kbit/s, and 1.6 Mbit/s
		e, now := limitedTo(3 * unit.Mbps)
		var arrived time.Duration
		for n := range steady + 8 {
			now += every
			if arrived = max(arrived, now) + ms; n >= steady {
				arrived += onWire - ms
			}
			e.OnReported(&feedback.Send{At: now, Size: size}, wire.Arrival{Received: true, At: arrived}, true)
			if n%8 == 7 {
				e.Update(arrived, Sender{RTT: 50 * ms, LeastRTT: 50 * ms, Demand: 1900 * unit.Kbps})
			}
		}
		if e.Fallen(arrived) != falls || falls && e.Estimate() > 650*unit.Kbps {
			t.Errorf("with %v a packet, fallen is %v and the estimate %v", onWire, e.Fallen(arrived), e.Estimate())
		}
	}
}
