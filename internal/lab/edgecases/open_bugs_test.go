package edgecases

import (
	"fmt"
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
	knownbug.Over(t, "policed-uplink", "the share of late frames", late, 0.02, 0.06)
}

func TestARadioThatNeverWorksWellIsNoOverload(t *testing.T) {
	t.Parallel()
	small := simulate(t, browsers+`
seed: 27
duration: 30s
warmup: 12s
links: {radio: {loss: 0.35, burst: 40ms, delay: 35ms, jitter: 10ms}}
rooms: [{name: pairs, count: 16, people: [{link: radio}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total.ShownLow
	knownbug.Over(t, "heavy-loss-taken-for-overload", "the share of small frames", *small, 0.2, 0.6)
}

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

func TestDownloadsInADeepBufferDoNotStopAPictureForOneTrialAfterAnother(t *testing.T) {
	t.Parallel()
	longest := simulate(t, `
seed: 1
duration: 130s
media: {adapts: true, video: 600kbps, client: sdk}
links: {deep: {delay: 25ms, down: 2Mbps, up: 20Mbps, queue: 300ms}}
rooms: [{name: pairs, count: 12, people: [{link: clean}, {link: deep, camera: false}]}]
events: [{at: 2s, competing_flow: deep, flows: 6}]
`, sim.Options{}).Report.Total.LongestFreezeMS
	if longest > 25_000 {
		t.Fatalf("a picture stopped for %v ms, which is more than one trial", longest)
	}
	t.Run("nor for one", func(t *testing.T) {
		knownbug.Expect(t, "crowd-keeps-queue-full", func(t testing.TB) {
			if longest > 10_000 {
				t.Errorf("a picture stopped for %v ms", longest)
			}
		})
	})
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
	knownbug.Over(t, "download-after-a-fall", "the longest freeze in ms", longest, 3000, 12_000)
}

func TestHardLinksMeetTheirBoundsOnEverySeed(t *testing.T) {
	for bug, c := range map[string]bugCase{
		"crowd-overloads-a-short-buffer": {0.25, `
duration: 5s
warmup: 12s
media: {client: sdk, adapts: true}
shared: {school: {down: 16Mbps, queue: 15ms}}
rooms: [{name: behind, count: 30, join_over: 2s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {school.queue_drops: {max: 0.02}}`},
		"crowd-keeps-queue-full": {0.4, `
duration: 20s
media: {adapts: true, video: 600kbps}
shared: {school: {down: 4800kbps, queue: 500ms}}
rooms: [{name: behind, count: 24, join_over: 12s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.02}}`},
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
