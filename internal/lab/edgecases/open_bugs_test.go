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
	knownbug.Expect(t, "download-after-a-fall", func(t testing.TB) {
		if longest > 3000 {
			t.Errorf("a picture stopped for %v ms", longest)
		}
	})
}

func TestHardLinksMeetTheirBoundsOnEverySeed(t *testing.T) {
	for bug, file := range map[string]string{
		"crowd-overloads-a-short-buffer": `
duration: 5s
warmup: 12s
media: {client: sdk, adapts: true}
shared: {school: {down: 16Mbps, queue: 15ms}}
rooms: [{name: behind, count: 30, join_over: 2s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {school.queue_drops: {max: 0.02}}`,
		"crowd-keeps-queue-full": `
duration: 20s
media: {adapts: true, video: 600kbps}
shared: {school: {down: 4800kbps, queue: 500ms}}
rooms: [{name: behind, count: 24, join_over: 12s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.02}}`,
		"fall-stops-the-picture": `
duration: 10s
warmup: 15s
media: {client: sdk, adapts: true, least_keyframe: 16000}
links: {mobile: {delay: 20ms, jitter: 5ms, down: 3Mbps, up: 3Mbps}}
rooms: [{name: pairs, count: 6, people: [{link: clean}, {link: mobile}]}]
events: [{at: 0s, set_link: mobile, to: {down: 600kbps, up: 600kbps}}]
expect: {pairs.longest_freeze_ms: {max: 500}}`,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			miss := firstMiss(t, file)
			knownbug.Expect(t, bug, func(t testing.TB) {
				if miss != "" {
					t.Error(miss)
				}
			})
		})
	}
}

// firstMiss plays one seed after another, since any change to the relay draws a scenario's luck anew.
func firstMiss(t *testing.T, file string) string {
	for seed := range 60 {
		o := simulate(t, fmt.Sprintf("seed: %d%s", seed, file), sim.Options{}).Report.Expectations[0]
		if o.Value > *o.Max {
			return fmt.Sprintf("with seed %d, %s is %.4g, against %v", seed, o.Field, o.Value, *o.Max)
		}
	}
	return ""
}

func TestPicturesResumeInTimeOnFarLossyLinks(t *testing.T) {
	t.Parallel()
	worst := worstResume(t, `
seed: 15
links: {mobile15: {delay: 100ms}}
rooms: [{name: pairs, count: 30, people: [{count: 2, link: mobile15}]}]`)
	knownbug.Tolerate(t, "far-lossy-links-resume-late", func(t testing.TB) { // one seed of 16 showed it
		if worst > mostResumeMS {
			t.Errorf("the worst resume took %v ms", worst)
		}
	})
}
