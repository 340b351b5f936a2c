package edgecases

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

const browsers = "media: {client: sdk, adapts: true, least_keyframe: 16000, encoder_lags: true}\n"

// dip is a link of 10 Mbit/s with a deep buffer, which slows down 2 s into the measured time.
func dip(t *testing.T, kbps, seconds int) string {
	t.Helper()
	trace := fmt.Appendf(nil, "0 10000 10000\n2000 %d %[1]d\n%d 10000 10000\n60000 0 0\n", kbps, 2000+1000*seconds)
	return fmt.Sprintf("{trace: '%s', buffer: 300000}", traceFile(t, trace))
}

// A queue that is full from the start shows no delay, and a short one shows little.
func TestASharedUplinkDoesNotCollapseUnderItsResends(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]string{"always-full": "up: 4Mbps, queue: 100ms", "short-buffer": "up: 7.5Mbps, queue: 15ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, browsers+fmt.Sprintf(`
seed: 21
duration: 20s
warmup: 10s
shared: {school: {%s}}
rooms: [{name: pairs, count: 12, join_over: 4s, people: [{link: clean, camera: false}, {link: wifi2, via: school}]}]
expect: {pairs.late_frames: {max: 0.08}, school.up_queue_drops: {max: 0.2}}`, link), nil)
		})
	}
}

func TestARadiosLossIsNoOverload(t *testing.T) {
	t.Parallel()
	result := simulate(t, browsers+`
seed: 22
duration: 30s
warmup: 10s
links: {thin: {loss: 0.08, burst: 25ms, delay: 20ms, jitter: 5ms, up: 550kbps}}
rooms:
  - {name: wide, count: 6, people: [&viewer {link: clean, camera: false}, {link: mobile15}]}
  - {name: narrow, count: 20, people: [*viewer, {link: thin}]}`, sim.Options{})
	var counters strings.Builder
	if err := result.PrintCounters(&counters); err != nil {
		t.Fatal(err)
	}
	if text := counters.String(); strings.Contains(text, "uplink cut: loss") || !strings.Contains(text, "uplink cut: queue") {
		t.Error(text)
	}
}

// The link has room, so sending less would only cost the picture, and for long after the fade.
func TestARadiosFadeIsNoOverload(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
seed: 25
duration: 20s
warmup: 10s
links: {radio: {delay: 20ms}}
rooms: [{name: pairs, count: 12, people: [{link: radio}, {link: clean, camera: false}]}]
events: [{at: 2s, set_link: radio, to: {loss: 0.5, burst: 40ms}, for: 4s}]
expect: {pairs.shown_low: {max: 0.1}, pairs.video_kbps: {min: 1000}}`, nil)
}

func TestACameraWithNoSmallEncodingIsRepairedThroughHeavyLoss(t *testing.T) {
	t.Parallel()
	play(t, `
seed: 26
duration: 30s
warmup: 10s
media: {adapts: true}
links: {radio: {loss: 0.35, burst: 40ms, delay: 35ms, jitter: 10ms}}
rooms: [{name: pairs, count: 16, people: [{link: radio}, {link: clean, camera: false}]}]
expect: {pairs.late_frames: {max: 0.25}}`, nil)
}

func TestAJammedUplinkSendsOnlyItsSmallCameraAndThenBothAgain(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
seed: 23
duration: 20s
warmup: 8s
shared: {home: {up: 900kbps, queue: 15ms}}
rooms: [{name: pairs, count: 2, people: [{link: clean, camera: false}, {link: clean, via: home}]}]
expect: {pairs.shown_low: {min: 0.1, max: 0.7}, pairs.late_frames: {max: 0.02}}`, nil)
}

func TestAnUplinkThatDipsComesBackToItsLargeCamera(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
seed: 23
duration: 20s
warmup: 8s
links: {deep: `+dip(t, 500, 6)+`}
rooms: [{name: pairs, count: 4, people: [{link: clean, camera: false}, {link: deep}]}]
expect: {pairs.shown_low: {max: 0.25}, pairs.late_frames: {max: 0.16}, pairs.video_kbps: {min: 900}}`, nil)
}

// Without the worker, which catches up with stale sound, the browser stays late long after the dip.
func TestOneDipLeavesNoLastingDelay(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
seed: 24
duration: 40s
warmup: 22s
links: {deep: `+dip(t, 400, 3)+`}
rooms:
  - {name: worker, people: &pair [{link: clean}, {link: deep}]}
  - {name: none, media: {no_worker: true}, people: *pair}
expect: {worker.shown_late: {max: 0.1}, worker.withheld_audio: {min: 0.01, max: 0.1}, none.shown_late: {min: 0.3}}`, nil)
}
