package recording

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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

// The recorder gets only what a still screen sends, so a fix must add the relay's evidence to this script.
func TestAScreenThatItsUplinkDropsIsListedAsLost(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, sending("ann", track.Microphone, track.Screen))
	s.send("ann", track.Screen, track.VP8, 20, 1, false, []frame{{key: true, data: keyframe}}) // no later page arrives
	s.sound("ann", 20, 60_000, false)
	s.finish(60_000)
	gaps := recordings(a)[0].Tracks[1].Gaps
	knownbug.Expect(t, "last-slide-exported-blank", func(t testing.TB) {
		if !slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Until-gap.From >= pictureMS }) {
			t.Error("its gaps are", gaps)
		}
	})
}
