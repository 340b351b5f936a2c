package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestOnlyASpotlessLinkThatHasReportedEverythingHasLulls(t *testing.T) {
	const every, packets = 200 * ms, 100
	for name, c := range map[string]struct {
		lost, lastReported int
		lulls              bool
	}{
		"spotless":          {-1, packets, true},
		"lost one long ago": {10, packets, true},
		"lost one lately":   {packets - 20, packets, false},
		"fell silent":       {-1, packets - 10, false},
	} {
		p, out := newPair(t, DefaultBudget), &rtcpCounter{}
		viewer := p.room.Join(p.now, PeerConfig{Output: out})
		viewer.viewAll(p.now, p.publisher)
		var reported uint16
		for i := range packets {
			if p.publish(true); i == packets-5 {
				out.packets = 0
			}
			for range every / TickInterval {
				p.now += TickInterval
				p.room.Tick(p.now)
				if viewer.down.path.AllReported() || i >= c.lastReported {
					continue
				}
				if viewer.Lull(p.now) != 0 {
					t.Fatalf("%s: a lull while a report is due", name)
				}
				arrival := p.now
				if i == c.lost {
					arrival = 0
				}
				report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: reported, Count: uint8(reported), Arrivals: []time.Duration{arrival}})
				viewer.ReceiveRTCP(p.now, report)
				reported++
			}
		}
		if lulls, few := viewer.Lull(p.now) > 0, out.packets <= 6; lulls != c.lulls || few != c.lulls {
			t.Errorf("%s: a lull of %v, and %d RTCP packets in a second", name, viewer.Lull(p.now), out.packets)
		}
	}
}
