package edgecases

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/report"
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

const deepSchool = `
duration: 20s
media: {adapts: true, video: 600kbps}
shared: {school: {down: 4800kbps, queue: 500ms}}
rooms: [{name: behind, count: 24, join_over: 12s, people: [{link: clean}, {via: school, camera: false, microphone: false}]}]
expect: {behind.late_audio: {max: 0.02}}`

// One seed in 100 shows this, so a change may draw its luck away.
func TestAGroupDrainsADeepBufferOnAnUnluckySeed(t *testing.T) {
	t.Parallel()
	late := simulate(t, "seed: 42"+deepSchool, sim.Options{}).Report.Total.LateAudio
	knownbug.Tolerate(t, "groups-miss-on-some-seeds", func(t testing.TB) {
		if late > 0.02 {
			t.Errorf("%v of the sound is late", late)
		}
	})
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
		"deep": deepSchool,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 3 {
				play(t, fmt.Sprint("seed: ", seed, file), nil)
			}
		})
	}
}

// besideASchool plays links of three kinds, at the address of a tight school and then at their own.
func besideASchool(t *testing.T, seed int) (together, apart map[string]report.Calls) {
	rooms := func(address string) map[string]report.Calls {
		return simulate(t, browsers+fmt.Sprintf(`
seed: %[2]d
duration: 25s
warmup: 10s
links: {thin: {loss: 0.02, burst: 15ms, delay: 20ms, down: 500kbps, up: 500kbps}}
shared: {school: {down: 5Mbps, up: 5Mbps, queue: 50ms}}
rooms:
  - {name: behind, count: 12, join_over: 4s, people: [{link: clean}, {link: wifi2, via: school}]}
  - {name: good, count: 4, join_over: 8s, people: [{link: clean}, {link: wifi2%[1]s}]}
  - {name: lossy, count: 4, join_over: 8s, people: [{link: clean}, {link: mobile15%[1]s}]}
  - {name: thin, count: 4, join_over: 8s, people: [{link: clean}, {link: thin%[1]s}]}
`, address, seed), sim.Options{}).Report.Rooms
	}
	return rooms(", address: school"), rooms("")
}

func TestLinksThatShareOnlyAnAddressKeepTheirRates(t *testing.T) {
	t.Parallel()
	together, apart := besideASchool(t, 0)
	for _, name := range []string{"good", "lossy", "thin"} {
		if room := together[name]; room.VideoKbps < 0.95*apart[name].VideoKbps || room.LateFrames > 0.01 {
			t.Errorf("%s links have %.0f kbit/s and %v late at the school's address, and %.0f at their own", name, room.VideoKbps, room.LateFrames, apart[name].VideoKbps)
		}
	}
}

func TestLossyLinksAtASchoolsAddressKeepTheirRatesOnEverySeed(t *testing.T) {
	t.Parallel()
	lostOn := func(t *testing.T, seed int) float64 {
		together, apart := besideASchool(t, seed)
		return 1 - together["lossy"].VideoKbps/apart["lossy"].VideoKbps
	}
	var shares [20]float64
	t.Run("seeds", func(t *testing.T) {
		for i := range shares {
			t.Run(fmt.Sprint(700+i), func(t *testing.T) {
				t.Parallel()
				shares[i] = lostOn(t, 700+i)
			})
		}
	})
	lost := slices.Max(shares[:])
	for seed := 724; seed < 764 && lost <= 0.05; seed++ { // About one seed in 20 shows it, so those may all pass.
		lost = lostOn(t, seed)
	}
	knownbug.Over(t, "groups-miss-on-some-seeds", "the share of the rate that is lost", lost, 0.05, 0.3)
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

func TestASchoolGetsItsPicturesBackSoonAfterADip(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 35s
shared: {school: {down: 40Mbps, up: 40Mbps, queue: 80ms}}
rooms: [{name: pairs, count: 12, people: [{link: clean}, {link: wifi2, via: school}]}]
events: [{at: 1s, set_link: school, to: {down: 3Mbps, up: 3Mbps}, for: 5s}]
expect: {pairs.longest_freeze_ms: {max: 14000}, pairs.video_kbps: {min: 450}}
`, nil)
}

func TestAClassesSoundDoesNotComeOutOfItsShare(t *testing.T) {
	t.Parallel()
	play(t, browsers+`
duration: 20s
warmup: 15s
shared: {school: {down: 12Mbps, up: 8Mbps, queue: 80ms}}
rooms:
  - {name: pairs, count: 10, join_over: 5s, people: [{link: clean}, {link: wifi2, via: school}]}
  - {name: class, count: 4, join_over: 5s, people: [{link: clean}, {count: 5, link: clean, tiles: speaker}, {link: wifi2, via: school, tiles: speaker}]}
expect: {class.late_frames: {max: 0.025}, pairs.late_frames: {max: 0.01}}
`, nil)
}

func TestACrowdWithNoCommonNetworkKeepsItsFramesInTime(t *testing.T) {
	t.Parallel()
	file := strangers("down: 8Mbps, up: 8Mbps, queue: 30ms")
	knownbug.Over(t, "crowd-with-no-network", "the share of late frames", simulate(t, file, sim.Options{}).Report.Total.LateFrames, 0.01, 0.2)
}
