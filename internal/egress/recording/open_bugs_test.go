package recording

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAScreenThatAloneIsLostUntilItsEndIsListedAsLost(t *testing.T) {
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
