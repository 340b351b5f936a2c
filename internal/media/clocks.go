package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// offsetSamples is a second of a cover's frames.
	offsetSamples = 15
	// largeLag is how much longer a large frame may take to encode than its small twin.
	largeLag = 30 * ms
)

// frameStart is when a frame's first packet came, and the frame's RTP timestamp.
type frameStart struct {
	at        time.Duration
	timestamp uint32
}

// cameraClocks compares the RTP clocks of a camera's two encodings by when their frames arrive.
type cameraClocks struct {
	large   frameStart // the newest, until a small frame has been compared with it
	sampled int
	offsets [offsetSamples]uint32
}

// onFrame takes the first packet of a camera's frame.
func (c *cameraClocks) onFrame(s *stream, frame frameStart) {
	if !s.small {
		c.large = frame
	} else if c.large.at != 0 {
		c.offsets[c.sampled%offsetSamples] = frame.timestamp - c.large.timestamp - wire.Ticks(frame.at-c.large.at, s.codec.ClockRate)
		c.large, c.sampled = frameStart{}, c.sampled+1
	}
}

// smallOffset is the RTP timestamp of the camera's small encoding less that of the large one, for one
// instant. Each starts at random, and their sender reports tie them to one clock. But Chromium stamps each
// encoding by itself, and after a hiccup one may stay 150 ms out. Twin frames arrive together, so the reports
// are believed only as far as the arrivals allow. See journal/cover.md.
func (u *uplink) smallOffset() (offset uint32, known bool) {
	if u.clocks.sampled < offsetSamples {
		return 0, false
	}
	camera, _ := track.Find(u.peer.config.Tracks, track.Camera)
	large, small := u.streamOf(camera.Encodings[0].SSRC), u.streamOf(camera.Encodings[1].SSRC)
	if large.reception.senderReportAt == 0 || small.reception.senderReportAt == 0 {
		return 0, false
	}
	first, second := large.reception.senderReport, small.reception.senderReport
	apart := time.Duration(float64(int64(second.NTP-first.NTP)) / float64(wire.NTP(time.Second)) * float64(time.Second))
	reported := second.Timestamp - first.Timestamp - wire.Ticks(apart, large.codec.ClockRate)

	var skews [offsetSamples]int32
	for i, seen := range u.clocks.offsets {
		skews[i] = int32(seen - reported)
	}
	slices.Sort(skews[:])
	// Large frames are held up more often than small ones, so the lower quartile is the typical frame.
	skew := skews[offsetSamples/4]
	encoding := min(max(skew, 0), int32(wire.Ticks(largeLag, large.codec.ClockRate)))
	return reported + uint32(skew-encoding), true
}
