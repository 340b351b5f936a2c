package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/wire"
)

func TestTheOffsetBetweenACamerasEncodingsIsThatOfTwinFrames(t *testing.T) {
	const large, small, offset, frameTime = 11, 13, uint32(0xfff0_0000), 33 * ms
	for name, c := range map[string]struct {
		reportsApart   time.Duration
		reportAfter    int           // so many frames, for the small encoding
		smallStampedBy time.Duration // later than its twin
		encoding       time.Duration // of a large frame
		heldUp         int           // of each five large frames, by 200 ms
		within         time.Duration
	}{
		"exact stamps":                     {encoding: 25 * ms},
		"one report is not enough":         {reportAfter: offsetSamples + 5},
		"a later report":                   {reportsApart: 700 * ms},
		"a report from hours before":       {reportsApart: -8 * time.Hour},
		"most large frames are held up":    {encoding: 5 * ms, heldUp: 3},
		"the small one is stamped early":   {smallStampedBy: -140 * ms, encoding: 8 * ms, within: 8 * ms},
		"the large one is stamped early":   {smallStampedBy: 140 * ms, encoding: 8 * ms, within: 25 * ms},
		"an encoder that takes two frames": {encoding: 66 * ms, within: 40 * ms},
	} {
		camera := track.Track{Source: track.Camera, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: large, RTX: large + 1}, {SSRC: small, RTX: small + 1}}}
		p := NewCore(1).NewRoom(DefaultBudget).Join(time.Minute, PeerConfig{Tracks: []track.Track{camera}, Output: &recorder{}})
		ticks := func(d time.Duration) uint32 { return uint32(d.Milliseconds() * 90) }
		report := func(ssrc, start uint32, at time.Duration) {
			p.ReceiveRTCP(time.Minute, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: ssrc, NTP: wire.NTP(24*time.Hour + at), Timestamp: start + ticks(at)}))
		}
		send := func(at time.Duration, ssrc uint32, seq int, timestamp uint32) {
			header := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: uint16(seq), Timestamp: timestamp, SSRC: ssrc}
			p.ReceiveRTP(time.Minute+at, append(wire.AppendRTPHeader(nil, header), 0x10, 1))
		}
		report(large, 0, 0)
		for i := range 2 * offsetSamples {
			if i == c.reportAfter {
				report(small, offset, c.reportsApart)
			}
			if known := p.Stats().KnowsSmallOffset; known != (i >= max(offsetSamples, c.reportAfter)) {
				t.Errorf("%s: after %d frames, known is %v", name, i, known)
			}
			now, lag := time.Duration(i+10)*frameTime, c.encoding
			if i%5 < c.heldUp {
				lag += 200 * ms
			}
			send(now, large, i, ticks(now-lag))
			send(now, small, i, offset+ticks(now+c.smallStampedBy))
		}
		const rounding = 1
		if wrongBy := int32(p.Stats().SmallOffset - offset - ticks(c.smallStampedBy)); max(wrongBy, -wrongBy) > int32(ticks(c.within))+rounding {
			t.Errorf("%s: the offset is %d ticks out", name, wrongBy)
		}
	}
}
