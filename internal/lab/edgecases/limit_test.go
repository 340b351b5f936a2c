package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
)

// The limit holds through the warm-up, and is lifted half a second before the measured time.
func TestPicturesAndRatesReturnWithinHalfASecondOfAVideoLimit(t *testing.T) {
	for limit, most := range map[media.VideoLimit]int{media.TutorVideo: 1, media.NoVideo: 0} {
		var room *media.Room
		var audio int
		videos := map[uint32]bool{}
		result := simulate(t, `
warmup: 20s
duration: 3s
media: {adapts: true}
rooms: [{name: class, people: [{count: 5, link: wifi2}]}]
`, sim.Options{OnRoom: func(r *media.Room) { room = r }, Tap: func(p sim.Packet) bool {
			if p.At > -500*ms {
				room.LimitVideo(media.AllVideo)
				return true
			}
			room.LimitVideo(limit)
			h, _ := wire.ParseRTP(p.Data)
			switch {
			case p.Up || p.RTCP || p.At < -10*time.Second:
			case h.PayloadType == codec.VP8.PayloadType:
				videos[h.SSRC] = true
			case h.PayloadType == codec.Opus.PayloadType:
				audio++
			}
			return true
		}})
		const audioSent = 5 * 4 * 50 * 9.5
		if total := result.Report.Total; len(videos) != most || audio < audioSent*0.99 || total.LateFrames > 0.005 || total.VideoKbps < 1400 {
			t.Errorf("limit %d let %d videos and %d audio packets through; after it: %+v", limit, len(videos), audio, total)
		}
	}
}
