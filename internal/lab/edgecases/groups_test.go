package edgecases

import (
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// Each lesson has a relay of its own. Alone, their estimates leave a tenth to a fifth of these frames late.
func TestASchoolThatIsTightBothWaysIsFoundAndGetsOneShare(t *testing.T) {
	for _, buffer := range []string{"30ms", "300ms"} {
		t.Run(buffer, func(t *testing.T) {
			t.Parallel()
			play(t, browsers+`
duration: 60s
warmup: 1s
shared: {school: {down: 8Mbps, up: 8Mbps, queue: `+buffer+`}}
rooms: [{name: pairs, count: 25, start: 0s, join_over: 20s, people: [{link: clean}, {link: wifi2, via: school}]}]
expect: {pairs.late_frames: {max: 0.01}, pairs.late_audio: {max: 0.01}, pairs.video_kbps: {min: 160}}
`, nil)
		})
	}
}

func TestAGroupKeepsItsLinksBufferFromFilling(t *testing.T) {
	for name, file := range map[string]string{
		"short": `
duration: 5s
warmup: 12s
media: {client: sdk, adapts: true}
shared: {school: {down: 16Mbps, queue: 15ms}}
rooms: [{name: behind, count: 30, join_over: 2s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {school.queue_drops: {max: 0.02}}`,
		"deep": `
duration: 20s
media: {adapts: true, video: 600kbps}
shared: {school: {down: 4800kbps, queue: 500ms}}
rooms: [{name: behind, count: 24, join_over: 12s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.02}}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 3 {
				play(t, fmt.Sprint("seed: ", seed, file), nil)
			}
		})
	}
}

func TestRoomyLinksThatShareOnlyAnAddressKeepTheirRates(t *testing.T) {
	t.Parallel()
	rooms := func(address string) map[string]float64 {
		report := simulate(t, browsers+fmt.Sprintf(`
duration: 25s
warmup: 10s
links: {thin: {loss: 0.02, burst: 15ms, delay: 20ms, down: 500kbps, up: 500kbps}}
shared: {school: {down: 5Mbps, up: 5Mbps, queue: 50ms}}
rooms:
  - {name: behind, count: 12, join_over: 4s, people: [{link: clean}, {link: wifi2, via: school}]}
  - {name: good, count: 4, join_over: 8s, people: [{link: clean}, {link: wifi2%[1]s}]}
  - {name: lossy, count: 4, join_over: 8s, people: [{link: clean}, {link: mobile15%[1]s}]}
  - {name: thin, count: 4, join_over: 8s, people: [{link: clean}, {link: thin%[1]s}]}
`, address), sim.Options{}).Report
		kbps := map[string]float64{}
		for _, name := range []string{"good", "lossy"} {
			kbps[name] = report.Rooms[name].VideoKbps
		}
		return kbps
	}
	apart := rooms("")
	for name, kbps := range rooms(", address: school") {
		if kbps < 0.95*apart[name] {
			t.Errorf("%s links have %.0f kbit/s at the school's address, and %.0f at their own", name, kbps, apart[name])
		}
	}
}

func TestAGroupHoldsItsShareBesideDownloads(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 30s
warmup: 8s
shared: {school: {down: 15Mbps, queue: 100ms}}
rooms: [{name: pairs, count: 12, join_over: 4s, people: [{link: clean}, {link: wifi2, via: school, camera: false}]}]
events: [{at: 0s, competing_flow: school, flows: 4, control: cubic, rtt: 40ms}]
expect: {pairs.late_frames: {max: 0.04}, pairs.video_kbps: {min: 400}}
`, nil)
}

func TestAMemberWithANarrowerLinkOfItsOwnStaysUnderTheShare(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 25s
warmup: 15s
links: {corner: {delay: 15ms, down: 450kbps, up: 450kbps, queue: 300ms}}
shared: {school: {down: 10Mbps, up: 10Mbps, queue: 100ms}}
rooms:
  - {name: near, count: 10, join_over: 3s, people: [{link: clean}, {link: wifi2, via: school}]}
  - {name: corner, count: 2, join_over: 6s, people: [{link: clean}, {link: corner, via: school}]}
expect: {corner.late_frames: {max: 0.02}, corner.late_audio: {max: 0.01}, near.video_kbps: {min: 600}}
`, nil)
}
