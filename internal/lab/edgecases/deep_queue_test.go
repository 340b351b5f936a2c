package edgecases

import (
	"fmt"
	"testing"
	"time"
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
