package edgecases

import (
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// This policer holds one packet. A few lessons can meet the bound by luck.
func TestAPublisherIsSlowedToItsPolicersRate(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 30s
warmup: 10s
media: {client: sdk, adapts: true}
links: {policed: {up: 800kbps, queue: 0ms}}
rooms: [{name: pairs, count: 32, people: [{link: policed}, {link: clean, camera: false}]}]
expect: {total.late_frames: {max: 0.02}}`, nil)
}

func TestAPolicerOfSinglePacketsLeavesAMovingPicture(t *testing.T) {
	t.Parallel()
	frozen := simulate(t, browsers+`
duration: 30s
warmup: 10s
links: {policed: {up: 800kbps, queue: 0ms}}
rooms: [{name: pairs, count: 16, people: [{link: policed}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total.FrozenOnScreen
	knownbug.Over(t, "policed-uplink", "the frozen share", frozen, 0.02, 0.15)
}

func TestAPlainClientFollowsItsPolicer(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 30s
warmup: 10s
media: {adapts: true}
links: {policed: {up: 700kbps, queue: 0ms, bucket: 60ms}}
rooms: [{name: pairs, count: 6, people: [{link: policed}, {link: clean, camera: false}]}]
expect: {total.late_frames: {max: 0.02}, total.video_kbps: {min: 380}}`, nil)
}

func TestARadioThatNeverWorksWellIsNoOverload(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
seed: 27
duration: 30s
warmup: 12s
links: {radio: {loss: 0.35, burst: 40ms, delay: 35ms, jitter: 10ms}}
rooms: [{name: pairs, count: 16, people: [{link: radio}, {link: clean, camera: false}]}]
expect: {total.shown_low: {max: 0.2}, total.frozen_on_screen: {max: 0.1}}`, nil)
}

// strangers is 25 students who come within 10 s to one link, each on a network of their own.
func strangers(link string) string {
	file := browsers + "duration: 30s\nshared: {cell: {" + link + "}}\nrooms:\n"
	for i := range 25 {
		file += fmt.Sprintf("  - {name: r%d, start: %dms, people: [{link: clean}, {link: wifi2, via: cell, address: n%[1]d}]}\n", i, 400*i)
	}
	return file
}

func TestACrowdWithNoCommonNetworkBacksOff(t *testing.T) {
	t.Parallel()
	play(t, strangers("down: 10Mbps, up: 10Mbps, queue: 50ms")+"expect: {total.late_frames: {max: 0.12}, total.video_kbps: {min: 160}}", nil)
	play(t, strangers("down: 8Mbps, up: 8Mbps, queue: 300ms")+"expect: {total.late_frames: {max: 0.33}}", nil)
}

// No resend is in time behind this buffer, and the link loses too little for the page to ask for a cover.
func TestADownloadThatFillsADeepBufferHardlyStopsThePicture(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 40s
warmup: 12s
links: {home: {delay: 15ms, down: 10Mbps, queue: 300ms}}
rooms: [{name: pairs, count: 3, join_over: 2s, people: [{link: clean}, {link: home, camera: false}]}]
events: [{at: 3s, competing_flow: home, control: cubic, flows: 4, rtt: 40ms}]
expect: {pairs.frozen_on_screen: {max: 0.03}, pairs.longest_freeze_ms: {max: 1000}}`, nil)
}

func TestAViewerBehindAPolicerKeepsTheLargePicture(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 15s
warmup: 8s
links:
  brief: {down: 800kbps, queue: 0ms, bucket: 20ms}
  deep: {down: 1Mbps, queue: 0ms, bucket: 150ms}
rooms:
  - {name: brief, count: 6, people: [{link: clean}, {link: brief, camera: false}]}
  - {name: deep, count: 6, people: [{link: clean}, {link: deep, camera: false}]}
expect: {brief.video_kbps: {min: 300}, deep.video_kbps: {min: 400}, total.shown_low: {max: 0.3}, total.frozen_on_screen: {max: 0.02}}`, nil)
}

func TestAnUplinkWhoseScatteredLossIsRepairedKeepsTheLargePicture(t *testing.T) {
	t.Parallel()
	total := simulate(t, browsers+`
duration: 10s
links: {radio: {loss: 0.3, burst: 0ms, delay: 20ms}}
rooms: [{name: pairs, count: 4, people: [{link: radio}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total
	if total.LateFrames > 0.02 {
		t.Errorf("%v of the frames are late", total.LateFrames)
	}
	if *total.ShownLow > 0.2 {
		t.Errorf("%v of the frames are small", *total.ShownLow)
	}
}

func TestANearUplinkThatLosesHalfInBurstsSeldomFreezes(t *testing.T) {
	t.Parallel()
	total := simulate(t, `
media: {client: sdk, adapts: true, least_keyframe: 16000, encoder_lags: true}
duration: 20s
warmup: 8s
links: {home: {loss: 0.45, burst: 12ms, delay: 15ms, down: 8Mbps, up: 6Mbps}}
rooms: [{name: p, count: 6, join_over: 1s, people: [{link: home}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total
	if total.FrozenOnScreen > 0.05 || total.LateAudio > 0.01 {
		t.Errorf("%v of the time is frozen, and %v of the sound is late", total.FrozenOnScreen, total.LateAudio)
	}
}

func TestAVoiceBehindALossyPolicerIsInTime(t *testing.T) {
	t.Parallel()
	late := simulate(t, browsers+`
duration: 20s
warmup: 8s
links: {policed: {down: 100kbps, queue: 0ms, loss: 0.08, burst: 25ms}}
rooms: [{name: pairs, count: 3, join_over: 1s, people: [{link: policed}, {link: clean, camera: false}]}]
`, sim.Options{}).Report.Total.LateAudio
	t.Log(late)
	knownbug.Over(t, "voice-behind-a-policer", "the share of late sound", late, 0.03, 0.09)
}
