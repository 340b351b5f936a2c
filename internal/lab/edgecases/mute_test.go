package edgecases

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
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

// With no sound to carry, nothing is sent to a viewer whose video is paused, so no report says that the queue has gone.
func TestAPausedVideoReturnsToAViewerWhoIsSentNoSound(t *testing.T) {
	t.Parallel()
	for _, dip := range []string{"down: 60kbps, queue: 1s", "down: 100kbps, queue: 1s", "down: 300kbps, queue: 300ms", "down: 200kbps, queue: 100ms, loss: 0.3"} {
		for _, lasts := range []time.Duration{1500 * ms, 6 * time.Second} {
			t.Run(fmt.Sprint(dip, " for ", lasts), func(t *testing.T) {
				const viewers, within = 6, 6 * time.Second
				var lock sync.Mutex
				moving := map[int]bool{}
				simulate(t, fmt.Sprintf(`
duration: %v
warmup: 5s
links: {home: {delay: 20ms, lossy_publish: false}}
rooms: [{name: pair, count: %d, people: [{link: clean, microphone: false}, {link: home, camera: false}]}]
events: [{at: 0s, set_link: home, to: {%s}, for: %v}]
`, lasts+within+time.Second, viewers, dip, lasts), sim.Options{Tap: func(p sim.Packet) bool {
					if _, _, resent, ok := video(p.Data); ok && !resent && !p.Up && !p.RTCP && p.At > lasts+within {
						lock.Lock()
						defer lock.Unlock()
						moving[p.Person] = true
					}
					return true
				}})
				if len(moving) != viewers {
					t.Errorf("%d of %d viewers are sent video %v after the dip", len(moving), viewers, within)
				}
			})
		}
	}
}
