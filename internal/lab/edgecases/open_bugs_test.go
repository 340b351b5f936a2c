package edgecases

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// This policer holds one packet. A few lessons can meet the bound by luck.
func TestAPublisherIsSlowedToItsPolicersRate(t *testing.T) {
	late := simulate(t, `
duration: 30s
warmup: 10s
media: {client: sdk, adapts: true}
links: {policed: {up: 800kbps, queue: 0ms}}
rooms: [{name: pairs, count: 32, people: [{link: policed}, {link: clean, camera: false}]}]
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

func TestADownloadInAShortBufferLeavesAPicture(t *testing.T) {
	longest := simulate(t, `
duration: 35s
warmup: 10s
media: {client: sdk, adapts: true}
links: {mobile: {loss: 0.06, burst: 30ms, delay: 28ms, down: 4Mbps, queue: 60ms}}
rooms: [{name: pairs, count: 8, people: [{link: clean}, {link: mobile, camera: false}]}]
events: [{at: 2s, set_link: mobile, to: {down: 900kbps}}, {at: 10s, competing_flow: mobile, for: 20s}]
`, sim.Options{}).Report.Total.LongestFreezeMS
	knownbug.Expect(t, "download-after-a-fall", func(t testing.TB) {
		if longest > 3000 {
			t.Errorf("a picture stopped for %v ms", longest)
		}
	})
}
