package edgecases

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// wandering is a trace whose rate in the chosen directions is a random walk between 250 kbit/s and 6 Mbit/s.
func wandering(t *testing.T, seed uint64, down, up bool) string {
	t.Helper()
	const step, least, most, ample = 100, 250, 6000, 20_000
	random, trace := rand.New(rand.NewPCG(seed, 0)), []byte(nil)
	for at, kbps := 0, 2000.0; at <= 30_000; at += step {
		kbps = min(max(kbps*math.Exp(0.35*random.NormFloat64()), least), most)
		rates := map[bool]int{true: int(kbps), false: ample}
		trace = fmt.Appendf(trace, "%d %d %d\n", at, rates[down], rates[up])
	}
	return traceFile(t, trace)
}

func traceFile(t *testing.T, trace []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "link.trace")
	if err := os.WriteFile(path, trace, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestALessonStaysLiveOnALinkWhoseRateMoves(t *testing.T) {
	t.Parallel()
	const viewer, publisher = "{link: clean}, {link: radio, camera: false}", "{link: clean, camera: false}, {link: radio}"
	for name, c := range map[string]struct {
		down, up           bool
		loss, people, want string
	}{
		"down":  {down: true, people: viewer, want: "pairs.late_frames: {max: 0.025}, pairs.video_kbps: {min: 450}, pairs.late_audio: {max: 0.08}"},
		"lossy": {down: true, loss: "loss: 0.08, burst: 25ms,", people: viewer, want: "pairs.late_frames: {max: 0.025}, pairs.video_kbps: {min: 400}, pairs.late_audio: {max: 0.08}"},
		"up":    {up: true, people: publisher, want: "pairs.late_frames: {max: 0.04}, pairs.video_kbps: {min: 200}, pairs.late_audio: {max: 0.06}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, browsers+fmt.Sprintf(`
seed: 31
duration: 30s
warmup: 10s
links: {radio: {%s delay: 20ms, buffer: 300000, trace: '%s'}}
rooms: [{name: pairs, count: 6, people: [%s]}]
expect: {%s}`, c.loss, wandering(t, 2, c.down, c.up), c.people, c.want), nil)
		})
	}
}

// Only the reports stop, so the viewer could have had every frame.
func TestAStallOfTheUplinkDoesNotStopThePictureComingDown(t *testing.T) {
	t.Parallel()
	trace := traceFile(t, []byte("0 5000 5000\n1000 5000 0\n1400 5000 5000\n5000 5000 0\n7500 5000 5000\n30000 0 0\n"))
	play(t, browsers+`
seed: 32
duration: 12s
warmup: 10s
links: {radio: {delay: 20ms, buffer: 600000, trace: '`+trace+`'}}
rooms: [{name: pairs, count: 4, people: [{link: clean}, {link: radio}]}]
expect: {pairs.late_tutor_frames: {max: 0.05}}`, nil)
}

// Sound and the cover pass the window, so the ladder must take over where even they do not fit.
func TestALinkThatFallsBelowTheCoverKeepsItsSound(t *testing.T) {
	t.Parallel()
	trace := traceFile(t, []byte("0 3000 3000\n1000 300 3000\n2000 3000 3000\n4000 115 3000\n30000 0 0\n"))
	play(t, browsers+`
seed: 33
duration: 25s
warmup: 10s
links: {radio: {delay: 20ms, buffer: 300000, trace: '`+trace+`'}}
rooms: [{name: pairs, count: 4, people: [{link: clean}, {link: radio, camera: false}]}]
expect: {pairs.late_audio: {max: 0.06}}`, nil)
}

// dipAndFall is a lesson on a downlink that dips for a second, and then falls for good.
func dipAndFall(t *testing.T, fromKbps, toKbps, atMS int) string {
	t.Helper()
	trace := fmt.Appendf(nil, "0 %d 3000\n1000 300 3000\n2000 %[1]d 3000\n%d %d 3000\n30000 0 0\n", fromKbps, atMS, toKbps)
	return browsers + `
seed: 34
duration: 25s
warmup: 10s
links: {radio: {delay: 20ms, buffer: 300000, trace: '` + traceFile(t, trace) + `'}}
rooms: [{name: pairs, count: 4, people: [{link: clean}, {link: radio, camera: false}]}]
`
}

// There is room for the sound and the small encoding, but not for the large one too.
func TestALinkThatMovesAndThenStaysThinKeepsUp(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{220, 280} {
		play(t, dipAndFall(t, 3000, kbps, 4000)+"expect: {pairs.late_audio: {max: 0.06}, pairs.late_frames: {max: 0.1}}", nil)
	}
}

func TestAFastLinkThatMovesAndThenFallsSoonClearsItsQueue(t *testing.T) {
	t.Parallel()
	play(t, dipAndFall(t, 8000, 210, 6000)+"expect: {pairs.late_audio: {max: 0.11}, pairs.late_frames: {max: 0.3}}", nil)
}

// The bounds are what the relay had before it gave such links a window.
func TestALinkThatHasMovedLosesNoMoreSoundInAFall(t *testing.T) {
	t.Parallel()
	play(t, dipAndFall(t, 8000, 140, 6000)+"expect: {pairs.late_audio: {max: 0.075}}", nil)
	play(t, dipAndFall(t, 8000, 115, 6000)+"expect: {pairs.late_audio: {max: 0.135}}", nil)
}
