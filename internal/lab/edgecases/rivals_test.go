package edgecases

import (
	"fmt"
	"testing"
)

// Those who joined first see a queue that outlasts their backing off. If they take it
// for a download's, they keep it full, and half of all frames are late for good.
func TestCrowdOnATightLinkDoesNotTakeItselfForADownload(t *testing.T) {
	const file = `
duration: 10s
warmup: 12s
media: {adapts: true}
shared: {campus: {down: 0.2x, up: 2x, queue: 200ms}}
rooms: [{name: behind, count: 40, join_over: 3s, people: [{count: 2, link: wifi2, via: campus}]}]
expect:
  behind.late_frames: {max: 0.02}
  behind.fairness: {min: 0.85}
`
	const seeds = 3
	for seed := range seeds {
		file := fmt.Sprintf("seed: %d%s", seed, file)
		play(t, file, nil)
	}
}

// Sound takes from a third to three quarters of these links, and the least video does not fit everyone beside it.
func TestACrowdGivesUpItsFloorsForItsSound(t *testing.T) {
	for _, c := range []struct{ kbpsEach, bufferMS int }{{120, 300}, {200, 100}, {200, 500}, {280, 500}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			const viewers = 20
			play(t, fmt.Sprintf(`
duration: 40s
warmup: 15s
media: {adapts: true, video: 600kbps}
shared: {campus: {down: %dkbps, queue: %dms}}
rooms: [{name: behind, count: %d, join_over: 2s, people: [{link: clean}, {via: campus, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.01}, behind.video_kbps: {min: %d}}
`, viewers*c.kbpsEach, c.bufferMS, viewers, (c.kbpsEach-100)/2), nil)
		})
	}
}

func TestVideoGoesOnBesideADownloadWhoseQueueSeemsToClear(t *testing.T) {
	play(t, `
duration: 60s
media: {adapts: true}
links: {shallow: {delay: 25ms, down: 2Mbps, up: 20Mbps, queue: 100ms}}
rooms: [{name: pairs, count: 4, join_over: 2s, people: [{count: 2, link: shallow}]}]
events: [{at: 0s, competing_flow: shallow, rtt: 60ms}]
expect:
  pairs.late_frames: {max: 0.25}           # up to 9 s pass before the queue counts as a rival's
`, nil)
}

// Those who come late join behind the others' queue, and a deep one stays full with little loss.
func TestACrowdThatGathersSlowlyDrainsItsQueue(t *testing.T) {
	for _, c := range []struct {
		kbpsEach, bufferMS int
		client, link       string
	}{{160, 300, "plain", "wifi2"}, {180, 350, "plain", "wifi2"}, {200, 200, "sdk", "clean"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			const viewers = 24
			play(t, fmt.Sprintf(`
duration: 30s
warmup: 15s
media: {adapts: true, video: 600kbps, client: %s}
shared: {campus: {down: %dkbps, queue: %dms}}
rooms: [{name: behind, count: %d, join_over: 12s, people: [{link: clean}, {link: %s, via: campus, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.1}, behind.video_kbps: {min: %d}}
`, c.client, viewers*c.kbpsEach, c.bufferMS, viewers, c.link, (c.kbpsEach-100)/2), nil)
		})
	}
}

func TestADownloadOnALossyLinkThatHasShrunkLeavesAPicture(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 35s
warmup: 10s
media: {client: sdk, adapts: true}
links: {mobile: {loss: 0.06, burst: 30ms, delay: 28ms, down: 4Mbps, queue: 200ms}}
rooms: [{name: pairs, count: 6, people: [{link: clean}, {link: mobile, camera: false}]}]
events: [{at: 2s, set_link: mobile, to: {down: 1800kbps}}, {at: 10s, competing_flow: mobile, for: 20s}]
expect: {pairs.frozen_on_screen: {max: 0.09}, pairs.longest_freeze_ms: {max: 3000}}
`, nil)
}

// The audio's repeats take most of each probe there, and no report gives their arrival.
func TestAPausedPictureReturnsOnAThinFarLossyLink(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 25s
warmup: 20s
media: {client: sdk, adapts: true}
links: {far: {loss: 0.12, burst: 15ms, delay: 150ms, down: 450kbps}}
rooms: [{name: pairs, count: 6, people: [{link: clean}, {link: far, camera: false}]}]
expect: {pairs.longest_freeze_ms: {max: 4000}}
`, nil)
}

func TestDownloadsInADeepBufferDoNotStopAPicture(t *testing.T) {
	t.Parallel()
	play(t, `
seed: 1
duration: 130s
media: {adapts: true, video: 600kbps, client: sdk}
links: {deep: {delay: 25ms, down: 2Mbps, up: 20Mbps, queue: 300ms}}
rooms: [{name: pairs, count: 12, people: [{link: clean}, {link: deep, camera: false}]}]
events: [{at: 2s, competing_flow: deep, flows: 6}]
expect: {pairs.longest_freeze_ms: {max: 10000}}
`, nil)
}

func TestADownloadInAShortBufferLeavesAPicture(t *testing.T) {
	play(t, `
duration: 35s
warmup: 10s
media: {client: sdk, adapts: true}
links: {mobile: {loss: 0.06, burst: 30ms, delay: 28ms, down: 4Mbps, queue: 60ms}}
rooms: [{name: pairs, count: 8, people: [{link: clean}, {link: mobile, camera: false}]}]
events: [{at: 2s, set_link: mobile, to: {down: 900kbps}}, {at: 10s, competing_flow: mobile, for: 20s}]
expect: {pairs.longest_freeze_ms: {max: 3000}}
`, nil)
}
