package edgecases

import (
	"fmt"
	"testing"
)

func TestMutedMembersDoNotWeakenTheStormDefence(t *testing.T) {
	for name, c := range map[string]struct{ students, event string }{
		"from the start": {"camera: false, microphone: false", ""},
		"cameras only":   {"camera: false", ""},
		// Each student is left with one video of two, and the link shrinks to match.
		"since the join": {"camera: true", "{at: 0s, mute: behind}, {at: 1s, set_link: campus, to: {down: 0.625x}},"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, fmt.Sprintf(`
duration: 6s
warmup: 2s
shared: {campus: {down: 1.25x, queue: 100ms}}
rooms: [{name: behind, count: 30, join_over: 1s, people: [{link: clean}, {count: 2, link: wifi2, via: campus, %s}]}]
events: [%s {at: 3s, outage: campus, for: 300ms}]
expect:
  campus.peak_load: {max: 1.2}
  campus.queue_drops: {max: 0}
`, c.students, c.event), nil)
		})
	}
}

func TestCamerasThatAreOffTakeNoShareOfASlowLink(t *testing.T) {
	play(t, `
duration: 10s
warmup: 8s
media: {adapts: true}
links: {slow: {delay: 20ms, down: 1.2Mbps}}
rooms: [{name: class, people: [{link: clean}, {count: 7, link: slow, camera: false, microphone: false}]}]
expect:
  class.video_kbps: {min: 700}
  class.late_frames: {max: 0.02}
`, nil)
}

func TestClassThatUnmutesTogetherIsOnTimeAtOnce(t *testing.T) {
	play(t, `
duration: 45s
media: {adapts: true}
rooms: [{name: class, count: 2, people: [{count: 6, link: wifi2}]}]
events: [{at: 0s, mute: class, for: 41s}, {at: 20s, second_connection: class, share: 0.5}]
expect:
  class.late_frames: {max: 0.002}
  class.video_kbps: {min: 1450}
`, nil)
}
