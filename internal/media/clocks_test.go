package media

import (
	"encoding/binary"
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
		stamped            bool // the small encoding's frames say when they were captured
	}{
		"no queue":                       {largeLag: 25 * ms},
		"one report is not enough":       {reportAfter: 20},
		"a frame before any report":      {reportAfter: 20, stamped: true, smallLag: 300 * ms},
		"a later report":                 {reportsApart: 700 * ms},
		"a report from hours before":     {reportsApart: -8 * time.Hour},
		"an encoder short of CPU":        {largeLag: 300 * ms},
		"a full uplink":                  {smallLag: 300 * ms},
		"encodings that never coincided": {oneAtATime: true},
	} {
		camera := track.Track{Source: track.Camera, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: large, RTX: large + 1}, {SSRC: small, RTX: small + 1}}}
		out := &recorder{}
		p := NewCore(1).NewRoom(DefaultBudget).Join(time.Minute, PeerConfig{Tracks: []track.Track{camera}, Output: out})
		ticks := func(d time.Duration) uint32 { return uint32(d.Milliseconds() * 90) }
		report := func(ssrc, start uint32, at time.Duration) {
			p.ReceiveRTCP(time.Minute, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: ssrc, NTP: wire.NTP(24*time.Hour + at), Timestamp: start + ticks(at)}))
		}
		send := func(at time.Duration, ssrc uint32, seq int, timestamp uint32) {
			header := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: uint16(seq), Timestamp: timestamp, SSRC: ssrc}
			packet := wire.AppendRTPHeader(nil, header)
			if c.stamped && ssrc == small {
				packet[0] |= 0x10
				captured := wire.NTP(24*time.Hour + time.Duration(timestamp-offset)*ms/90)
				packet = append(binary.BigEndian.AppendUint64(append(packet, 0xbe, 0xde, 0, 3, wire.ExtensionCaptureTime<<4|7), captured), 0, 0, 0)
			}
			p.ReceiveRTP(time.Minute+at, append(packet, 0x10, 1))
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
			p.up.upkeep(time.Minute + now)
			known := c.stamped || i >= c.reportAfter
			if (len(out.offsets) == 1) != known || known && out.offsets[0]-offset+rounding > 2*rounding {
				t.Errorf("%s: after %d frames, it has told %v for %d", name, i+1, out.offsets, offset)
			}
		}
	}
}
