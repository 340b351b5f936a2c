package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/wire"
)

func TestTheSenderReportsTieTheEncodingsClocksTogether(t *testing.T) {
	const large, small, offset = 11, 13, uint32(0xfff0_0000)
	camera := track.Track{Source: track.Camera, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: large, RTX: large + 1}, {SSRC: small, RTX: small + 1}}}
	for _, apart := range []time.Duration{0, 700 * ms, -700 * ms, -8 * time.Hour} {
		p := NewCore(1).NewRoom(DefaultBudget).Join(time.Minute, PeerConfig{Tracks: []track.Track{camera}, Output: &recorder{}})
		report := func(ssrc, start uint32, at time.Duration) {
			timestamp := start + uint32(at.Milliseconds()*90)
			p.ReceiveRTCP(time.Minute, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: ssrc, NTP: wire.NTP(at), Timestamp: timestamp}))
		}
		if report(large, 0, 24*time.Hour); p.Stats().KnowsSmallOffset {
			t.Error("one report gives an offset")
		}
		report(small, offset, 24*time.Hour+apart)
		if stats := p.Stats(); !stats.KnowsSmallOffset || stats.SmallOffset-offset+1 > 2 {
			t.Errorf("reports %v apart give %#x", apart, stats.SmallOffset)
		}
	}
}
