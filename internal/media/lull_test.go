package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestOnlyASpotlessLinkGetsFewerSignsOfLife(t *testing.T) {
	const every, packets = 200 * ms, 100
	for name, c := range map[string]struct {
		lost, lastReported int
		few                bool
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
				if _, lulled := viewer.SilentFrom(); lulled {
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
		if few := out.packets <= 6; few != c.few {
			t.Errorf("%s: %d RTCP packets in a second", name, out.packets)
		}
		// Loss does not end a lull. Silence does, however many packets are sent into it.
		from, lulled := viewer.SilentFrom()
		if from != viewer.LastFeedback()+lull || lulled != (c.lastReported == packets) {
			t.Errorf("%s: silent from %v after its last report (lull: %t)", name, from-viewer.LastFeedback(), lulled)
		}
	}
}

func TestASilenceCountsFromWhenAReportCouldHaveCome(t *testing.T) {
	const rtt = 100 * ms
	p := newPair(t, DefaultBudget)
	viewer := p.room.Join(p.now, PeerConfig{Output: &rtcpCounter{}})
	viewer.viewAll(p.now, p.publisher)
	send := func() time.Duration {
		p.publish(true)
		p.now += TickInterval
		p.room.Tick(p.now)
		return p.now
	}
	report := func(number uint16, sentAt time.Duration) {
		p.now = sentAt + rtt
		packet, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: number, Count: uint8(number), Arrivals: []time.Duration{p.now}})
		viewer.ReceiveRTCP(p.now, packet)
	}
	expect := func(when string, want time.Duration, wantLull bool) {
		if from, lulled := viewer.SilentFrom(); from != want || lulled != wantLull {
			t.Errorf("%s: silent from %v (lull: %t), want %v", when, from, lulled, want)
		}
	}
	first, second := send(), send()
	report(0, first)
	expect("with a packet on its way", second+rtt, false)
	report(1, second)
	expect("owing nothing", p.now+lull, true)
	third := send()
	expect("after an early packet", third+rtt, false)
	report(2, third)
	reportedAt := p.now
	p.now += lull - rtt/2
	send()
	expect("after a late packet", reportedAt+lull, false)
}
