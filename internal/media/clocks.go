package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// smallOffset is the RTP timestamp of the camera's small encoding less that of the large one, for one
// instant. Each starts at random, and their sender reports tie them to one clock.
//
// It must not follow the frames' arrivals. Viewers check it against those, and a queue in the
// publisher's encoder or uplink would mislead both alike. See journal/frame-order.md.
func (u *uplink) smallOffset() (offset uint32, known bool) {
	camera, _ := track.Find(u.peer.config.Tracks, track.Camera)
	if len(camera.Encodings) < 2 {
		return 0, false
	}
	large, small := u.streamOf(camera.Encodings[0].SSRC), u.streamOf(camera.Encodings[1].SSRC)
	if large.reception.senderReportAt == 0 || small.reception.senderReportAt == 0 {
		return 0, false
	}
	first, second := large.reception.senderReport, small.reception.senderReport
	apart := time.Duration(float64(int64(second.NTP-first.NTP)) / float64(wire.NTP(time.Second)) * float64(time.Second))
	return second.Timestamp - first.Timestamp - wire.Ticks(apart, large.codec.ClockRate), true
}
