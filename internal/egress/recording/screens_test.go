package recording

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestAScreenThatAloneIsLostUntilItsEndIsListedAsLost(t *testing.T) {
	for want, lacks := range map[string][]int64{"": {9000, 9900}, "loss 30.0-60.0": {9000, 9900, 30_000, 30_900, 31_000}} {
		a := newArchive(t)
		s := newScript(t, a, 0, sending("ann", track.Microphone, track.Screen))
		for _, ms := range []int64{20, 10_000} { // the second is slow to come
			s.send("ann", track.Screen, track.VP8, ms, 1, ms > 20, []frame{{key: true, data: keyframe}})
		}
		for _, ms := range lacks {
			s.steps = append(s.steps, step{ms, func() { s.lackScreen(at(ms), "ann") }})
		}
		s.sound("ann", 20, 60_000, false)
		s.finish(60_000)
		wantGaps(t, recordings(a)[0].Tracks[1], want)
	}
}
