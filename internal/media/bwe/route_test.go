package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// estimateAfterCreep lets the way down grow by 600 ms in steps of 50, and the way back by so many times that.
func estimateAfterCreep(wayBack int) unit.Rate {
	e, start := limitedTo(3 * unit.Mbps)
	for now, reportAt := start, start; now < start+25*time.Second; {
		longer := min(max(now-start-5*time.Second, 0)/4, 600*ms).Truncate(50 * ms)
		e.OnReported(&feedback.Send{At: now, Size: 300}, wire.Arrival{Received: true, At: now + longer}, true)
		if now >= reportAt {
			rtt := 20*ms + longer + time.Duration(wayBack)*longer
			e.Update(now, Sender{RTT: rtt, LastRTT: rtt, LeastRTT: 20 * ms, Demand: 1500 * unit.Kbps, Tested: true})
			reportAt += 62 * ms
		}
		now += time.Duration(300 / min(e.Estimate(), 1500*unit.Kbps).BytesIn(time.Second) * float64(time.Second))
	}
	return e.Estimate()
}

func TestARouteThatGrowsInOneDirectionIsNotTakenForAQueue(t *testing.T) {
	const enough = 300 * unit.Kbps
	if got := estimateAfterCreep(1); got < enough {
		t.Fatalf("grown in both directions, it leaves an estimate of %v", got)
	}
	knownbug.Expect(t, "longer-route", func(t testing.TB) {
		if got := estimateAfterCreep(0); got < enough {
			t.Errorf("the estimate is %v", got)
		}
	})
}
