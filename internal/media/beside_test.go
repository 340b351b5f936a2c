package media

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestTheRateBesideAudioRecoversFromALimitByItselfOnlyWithoutVideo(t *testing.T) {
	for _, camera := range []track.Size{track.Off, track.Large} {
		p := newPresentation(t)
		p.view(track.Camera, camera)
		estimator := &p.viewer.down.estimator
		estimator.Inherit(p.now, 200*unit.Kbps)
		for range 8 {
			p.play()
		}
		rate, _ := p.viewer.RateBesideAudio(p.now)
		if camera == track.Off && rate < 600*unit.Kbps || camera == track.Large && rate > estimator.Pace() {
			t.Errorf("with the camera %s it is %v, at a pace of %v", camera, rate, estimator.Pace())
		}
	}
}
