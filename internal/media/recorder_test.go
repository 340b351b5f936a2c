package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// socket notes arrivals as a kernel does, whether or not its process runs.
type socket struct {
	recorder
	now    *time.Duration
	unread []time.Duration
	videos int
}

func (s *socket) SendRTP(header, _ []byte, _ uint64, _ time.Duration) {
	s.unread = append(s.unread, *s.now)
	if h, ok := wire.ParseRTP(header); ok && h.SSRC == videoSSRC {
		s.videos++
	}
}

func TestVideoGoesOnToARecorderThatStallsForUnderASecond(t *testing.T) {
	for _, records := range []bool{false, true} {
		p := newPair(t, Budget{Ratio: 1, BurstBytes: 64 << 10, MaxAge: 400 * ms})
		s, base := &socket{now: &p.now}, uint16(0)
		peer := p.room.Join(p.now, PeerConfig{Output: s, Records: records})
		peer.viewAll(p.now, p.publisher)
		p.publish(true)
		answerFor := func(d time.Duration) {
			for end := p.now + d; p.now < end; {
				if p.play(20 * ms); len(s.unread) > 0 {
					report, covered := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: base, Arrivals: s.unread})
					base, s.unread = base+uint16(covered), s.unread[covered:]
					peer.ReceiveRTCP(p.now, report)
				}
			}
		}
		answerFor(10 * time.Second)
		first, before := p.seq, s.videos
		p.play(900 * ms)
		answerFor(2 * time.Second)
		if missed := int(p.seq-first) - (s.videos - before); (missed == 0) != records {
			t.Errorf("a peer with Records %t has missed %d packets", records, missed)
		}
	}
}
