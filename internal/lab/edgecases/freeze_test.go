package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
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

// With no budget, each chain breaks at once, which would use up the publisher's whole allowance. Then three keyframes in a row fail.
func TestKeyframesAreKeptForAPictureThatStands(t *testing.T) {
	const failFrom, failures = 20 * time.Second, 3
	var keyframe uint32
	var shownAt, stood time.Duration
	var failed int
	var spoiled bool
	simulate(t, `
duration: 30s
budget: {ratio: 0}
rooms: [{name: pair, people: [{link: clean}, {link: clean, camera: false}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		_, payload, _, isVideo := video(p.Data)
		if !isVideo || p.Up || p.RTCP || p.Person != student || p.At < 0 || stood != 0 {
			return true
		}
		h, _ := wire.ParseRTP(p.Data)
		switch {
		case !codec.VP8.StartsKeyframe(payload):
			if !spoiled && (h.Timestamp != keyframe || failed > 0) {
				spoiled = true
				return false
			}
			return true
		case failed == failures:
			stood = p.At - shownAt
		case p.At > failFrom:
			failed++
		default:
			shownAt = p.At
		}
		keyframe, spoiled = h.Timestamp, false
		return true
	}})
	if stood == 0 || stood > 3*time.Second {
		t.Errorf("the picture stood for %v", stood)
	}
}

func TestAShortAgeLimitDoesNotEndTheRepairOfAnUplink(t *testing.T) {
	play(t, `
duration: 20s
budget: {max_age: 60ms}
rooms: [{name: pairs, count: 4, people: [{link: mobile15}, {link: clean, camera: false}]}]
expect: {pairs.keyframes_per_min: {max: 15}}
`, nil)
}
