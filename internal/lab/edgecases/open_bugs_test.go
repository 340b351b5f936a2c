package edgecases

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestAPublisherIsSlowedToItsPolicersRate(t *testing.T) {
	late := simulate(t, `
duration: 30s
warmup: 10s
media: {client: sdk, adapts: true}
links: {policed: {up: 800kbps, queue: 0ms}}
rooms: [{name: pairs, count: 4, people: [{link: policed}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total.LateFrames
	knownbug.Expect(t, "policed-uplink", func(t testing.TB) {
		if late > 0.02 {
			t.Errorf("%.3f of the frames are late", late)
		}
	})
}

func TestPicturesResumeInTimeWhereKeyframesOftenFail(t *testing.T) {
	for bug, file := range map[string]string{
		"small-budget-resumes-late": underfundedPairs, // whose publishers follow no limit
		"small-burst-and-short-age": hurriedClasses,   // the same
		"slides-on-lossy-links-resume-late": `
media: {client: sdk, adapts: true}
rooms: [{name: class, count: 24, people: [{link: mobile15, screen: true}, {link: mobile15, count: 2}]}]`,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			worst := worstResume(t, file)
			knownbug.Expect(t, bug, func(t testing.TB) {
				if worst > mostResumeMS {
					t.Errorf("the worst resume took %v ms", worst)
				}
			})
		})
	}
}
