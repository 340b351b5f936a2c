package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestTheOffsetBetweenACamerasEncodingsIsExactHoweverTheirFramesArrive(t *testing.T) {
	const large, small, offset, frames, frameTime = 11, 13, uint32(0xfff0_0000), 30, 33 * ms
	for name, c := range map[string]struct {
		reportsApart       time.Duration
		reportAfter        int           // so many frames, for the small encoding
		largeLag, smallLag time.Duration // from capture to arrival
		oneAtATime         bool
	}{
		"no queue":                       {largeLag: 25 * ms},
		"one report is not enough":       {reportAfter: 20},
		"a later report":                 {reportsApart: 700 * ms},
		"a report from hours before":     {reportsApart: -8 * time.Hour},
		"an encoder short of CPU":        {largeLag: 300 * ms},
		"a full uplink":                  {smallLag: 300 * ms},
		"encodings that never coincided": {oneAtATime: true},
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
		for i := range frames {
			if i == c.reportAfter {
				report(small, offset, c.reportsApart)
			}
			now := time.Duration(i+10) * frameTime
			if !c.oneAtATime || i < frames/2 {
				send(now, large, i, ticks(now-c.largeLag))
			}
			if !c.oneAtATime || i >= frames/2 {
				send(now, small, i, offset+ticks(now-c.smallLag))
			}
			const rounding = 1
			stats := p.Stats()
			if wrongBy := int32(stats.SmallOffset - offset); stats.KnowsSmallOffset != (i >= c.reportAfter) || stats.KnowsSmallOffset && max(wrongBy, -wrongBy) > rounding {
				t.Errorf("%s: after %d frames, known is %v, and the offset is %d ticks out", name, i+1, stats.KnowsSmallOffset, wrongBy)
			}
		}
	}
}
