package media

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestAnEarlyViewAsksForAKeyframeAndHoldsItBack(t *testing.T) {
	p := newPresentation(t)
	for _, early := range []bool{true, false} {
		p.viewer.ViewEncodings(p.now, p.presenter, []track.View{{SSRC: largeCamera, Size: track.Large, Early: early}})
		if asked, seen := p.play(); early && !slices.Equal(asked, []uint32{largeCamera}) || slices.Contains(seen, largeCamera) == early {
			t.Errorf("early: %v, asked %v, saw %v", early, asked, seen)
		}
	}
}
