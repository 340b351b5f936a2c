package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// The student breaks each chain half a second after its keyframe, which uses up their share of the keyframes. Then two in a row fail.
func TestAViewerWhoKeepsNeedingKeyframesDoesNotWaitSecondsForEachTry(t *testing.T) {
	const failFrom, failures = 20 * time.Second, 2
	var keyframeAt, stoodFrom, stood time.Duration
	var failed int
	simulate(t, `
duration: 30s
rooms: [{name: class, people: [{link: clean}, {count: 2, link: clean, camera: false}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		_, payload, resent, isVideo := video(p.Data)
		if !isVideo || p.Up || p.RTCP || p.Person != student || p.At < 0 || stood != 0 {
			return true
		}
		if !resent && codec.VP8.StartsKeyframe(payload) {
			switch keyframeAt = p.At; {
			case failed == failures:
				stood = p.At - stoodFrom
			case p.At > failFrom:
				failed++
			default:
				stoodFrom = p.At + 500*ms
			}
		}
		return failed == 0 && p.At < keyframeAt+500*ms
	}})
	if stood == 0 || stood > 3*time.Second {
		t.Errorf("the picture stood for %v", stood)
	}
}
