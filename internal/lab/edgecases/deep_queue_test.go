package edgecases

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

const viewerOnDeepLink = `
media: {adapts: true}
links: {home: {delay: 20ms, down: 1Mbps, queue: %v}}
rooms: [{name: pair, count: 3, people: [{link: clean}, {link: home, camera: false, microphone: false, start: %v}]}]
`

func TestALessonRecoversWhenDownloadsLeaveADeepBuffer(t *testing.T) {
	t.Parallel()
	for _, buffer := range []time.Duration{2 * time.Second, 6 * time.Second} {
		play(t, fmt.Sprintf(viewerOnDeepLink, buffer, ms)+`
duration: 100s
events: [{at: 0s, competing_flow: home, flows: 4, for: 50s}]
expect: {pair.late_audio: {max: 0.58}, pair.late_frames: {max: 0.6}} # the 50 s, and the buffer's own time
`, nil)
	}
}

// The deeper buffer holds a packet for longer than the relay remembers it.
func TestAViewerWhoJoinsBehindAFullBufferLetsItDrain(t *testing.T) {
	t.Parallel()
	for buffer, mostLate := range map[time.Duration]float64{3 * time.Second: 0.25, 12 * time.Second: 0.55} {
		play(t, fmt.Sprintf(viewerOnDeepLink, buffer, 20*time.Second)+fmt.Sprintf(`
duration: 100s
events: [{at: 0s, cross_traffic: home, rate: 2Mbps, for: 30s}]
expect: {pair.late_audio: {max: %v}, pair.late_frames: {max: %[1]v}}
`, mostLate), nil)
	}
}

func TestALinkThatStallsAndComesBackSmallIsNotSwamped(t *testing.T) {
	play(t, `
duration: 60s
media: {adapts: true, client: sdk}
links: {home: {delay: 20ms, down: 5Mbps, queue: 3s}}
rooms: [{name: pair, count: 3, people: [{link: clean}, {link: home, camera: false, microphone: false}]}]
events:
  - {at: 1s, set_link: home, to: {down: 400kbps, stall: {every: 1600ms, for: 1500ms}}, for: 3s}
  - {at: 4s, set_link: home, to: {down: 400kbps}}
expect: {pair.late_audio: {max: 0.3}, pair.late_frames: {max: 0.3}}
`, nil)
}

func TestARouteThatBecomesLongAndJitteryIsNotTakenForADeepQueue(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"delay: 450ms, jitter: 60ms", "delay: 600ms, jitter: 30ms", "delay: 550ms, jitter: 100ms"} {
		wantVideoAfter(t, 0, 300, fmt.Sprintf("{at: 0s, set_link: home, to: {%s}}", route))
	}
}

func TestARouteThatGrowsInSmallStepsIsNotTakenForADeepQueue(t *testing.T) {
	t.Parallel()
	var steps []string
	for step := range 12 {
		steps = append(steps, fmt.Sprintf("{at: %dms, set_link: home, to: {delay: %dms, jitter: 30ms}}", 200*step, 50*(step+1)))
	}
	wantVideoAfter(t, 0, 300, strings.Join(steps, ", "))
	wantVideoAfter(t, 0.08, 150, strings.Join(steps, ", "))
}

// wantVideoAfter plays changes of a roomy link's route, and wants so much video for each viewer 10 s after the first.
func wantVideoAfter(t *testing.T, loss float64, kbps int, events string) {
	const viewers, soon = 4, 10 * time.Second
	var lock sync.Mutex
	sent := map[int]int{} // bytes of video in the last 5 s
	simulate(t, fmt.Sprintf(`
duration: %v
warmup: 5s
media: {adapts: true, client: sdk}
links: {home: {delay: 10ms, down: 50Mbps, loss: %v, burst: 25ms}}
rooms: [{name: pair, count: %d, people: [{link: clean}, {link: home, camera: false}]}]
events: [%s]
`, soon+5*time.Second, loss, viewers, events), sim.Options{Tap: func(p sim.Packet) bool {
		if _, payload, resent, ok := video(p.Data); ok && !resent && !p.Up && !p.RTCP && p.At > soon {
			lock.Lock()
			defer lock.Unlock()
			sent[p.Person] += len(payload)
		}
		return true
	}})
	if len(sent) != viewers || slices.Min(slices.Collect(maps.Values(sent))) < 5*kbps*1000/8 {
		t.Errorf("%s: %v", events, sent)
	}
}
