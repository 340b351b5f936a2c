package edgecases

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/knownbug"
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
		"small-budget-resumes-late": `
budget: {ratio: 0.08, burst_bytes: 1400}
links: {far: {loss: 0.15, burst: 0ms, delay: 50ms}}
rooms: [{name: pairs, count: 30, people: [{count: 2, link: far}]}]`,
		"slides-on-lossy-links-resume-late": `
media: {client: sdk, adapts: true}
rooms: [{name: class, count: 24, people: [{link: wifi8, screen: true}, {link: mobile15, count: 2}]}]`,
		"thin-uplink-resumes-late": `
media: {adapts: true, keyframe_factor: 9}
links: {thin: {up: 500kbps, loss: 0.08, burst: 25ms, delay: 35ms}}
rooms: [{name: pairs, count: 30, people: [{link: thin}, {link: clean, camera: false}]}]`,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			worst := simulate(t, fmt.Sprintln("duration: 12s\nwarmup: 10s", file), sim.Options{Takeover: time.Second}).Report.Total.ResumeMaxMS
			knownbug.Expect(t, bug, func(t testing.TB) {
				if worst > 3000 {
					t.Errorf("the worst resume took %v ms", worst)
				}
			})
		})
	}
}
