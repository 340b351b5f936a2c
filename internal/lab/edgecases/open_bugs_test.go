package edgecases

import (
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

type bugCase struct {
	ceiling float64
	file    string
}

func TestPicturesResumeInTimeWhereKeyframesOftenFail(t *testing.T) {
	for bug, c := range map[string]bugCase{
		"small-budget-resumes-late": {12_000, underfundedPairs}, // whose publishers follow no limit
		"small-burst-and-short-age": {4000, hurriedClasses},     // the same
		"slides-on-lossy-links-resume-late": {4000, `
media: {client: sdk, adapts: true}
rooms: [{name: class, count: 24, people: [{link: mobile15, screen: true}, {link: mobile15, count: 2}]}]`},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			total := resumes(t, c.file)
			if total.ResumeP50MS > 3000 { // the worst may last as long as the run
				t.Errorf("the median resume took %v ms", total.ResumeP50MS)
			}
			knownbug.Over(t, bug, "the worst resume in ms", total.ResumeMaxMS, mostResumeMS, c.ceiling)
		})
	}
}

func TestHardLinksMeetTheirBoundsOnEverySeed(t *testing.T) {
	for bug, c := range map[string]bugCase{
		"groups-miss-on-some-seeds": {0.1, `
duration: 60s
warmup: 1s
` + browsers + `shared: {school: {down: 8Mbps, up: 8Mbps, queue: 30ms}}
rooms: [{name: pairs, count: 25, start: 0s, join_over: 20s, people: [{link: clean}, {link: wifi2, via: school}]}]
expect: {pairs.late_frames: {max: 0.01}}`},
		"fall-stops-the-picture": {1500, `
duration: 10s
warmup: 15s
media: {client: sdk, adapts: true, least_keyframe: 16000}
links: {mobile: {delay: 20ms, jitter: 5ms, down: 3Mbps, up: 3Mbps}}
rooms: [{name: pairs, count: 6, people: [{link: clean}, {link: mobile}]}]
events: [{at: 0s, set_link: mobile, to: {down: 600kbps, up: 600kbps}}]
expect: {pairs.longest_freeze_ms: {max: 500}}`},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			what, got, bound := firstMiss(t, c.file)
			knownbug.Over(t, bug, what, got, bound, c.ceiling)
		})
	}
}

// firstMiss plays one seed after another, since any change to the relay draws a scenario's luck anew.
func firstMiss(t *testing.T, file string) (what string, got, bound float64) {
	for seed := range 60 {
		o := simulate(t, fmt.Sprintf("seed: %d%s", seed, file), sim.Options{}).Report.Expectations[0]
		if o.Value > *o.Max {
			return fmt.Sprintf("with seed %d, %s", seed, o.Field), o.Value, *o.Max
		}
	}
	return "", 0, 0
}

func TestPicturesResumeInTimeOnFarLossyLinks(t *testing.T) {
	t.Parallel()
	var worst float64
	for seed := 15; seed < 15+60 && worst <= mostResumeMS; seed++ { // it begins with one that shows the bug
		worst = worstResume(t, fmt.Sprint("\nseed: ", seed, `
links: {mobile15: {delay: 100ms}}
rooms: [{name: pairs, count: 30, people: [{count: 2, link: mobile15}]}]`))
	}
	knownbug.Over(t, "far-lossy-links-resume-late", "the worst resume in ms", worst, mostResumeMS, 4000)
}
