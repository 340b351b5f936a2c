package edgecases

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// mostResumeMS is the promise, less the 450 ms by which finding a pause may take longer than the simulated takeover.
const mostResumeMS = 2550

const underfundedPairs = `
budget: {ratio: 0.08, burst_bytes: 1400}
links: {far: {loss: 0.15, burst: 0ms, delay: 50ms}}
rooms: [{name: pairs, count: 30, people: [{count: 2, link: far}]}]`

// hurriedClasses have a ratio above their loss, but three packets of burst and the time for one try.
const hurriedClasses = `
budget: {ratio: 0.25, burst_bytes: 4000, max_age: 150ms}
links: {far: {loss: 0.15, burst: 15ms, delay: 37ms}}
rooms: [{name: class, count: 12, people: [{count: 3, link: far}]}]`

// worstResume moves every room of a scenario, and returns milliseconds.
func worstResume(t *testing.T, file string) float64 {
	t.Helper()
	return resumes(t, file).ResumeMaxMS
}

func resumes(t *testing.T, file string) report.Calls {
	t.Helper()
	return playWith(t, fmt.Sprintln("duration: 12s\nwarmup: 10s", file), sim.Options{Takeover: time.Second}).Total
}

func TestPicturesResumeInTimeThoughTheirFirstKeyframesFail(t *testing.T) {
	for name, file := range map[string]string{
		"small budget": "\nmedia: {adapts: true}" + underfundedPairs,
		"slides": `
media: {client: sdk, adapts: true}
rooms: [{name: class, count: 24, people: [{link: wifi8, screen: true}, {link: mobile15, count: 2}]}]`,
		"thin uplink": `
media: {adapts: true, keyframe_factor: 9}
links: {thin: {up: 500kbps, loss: 0.08, burst: 25ms, delay: 35ms}}
rooms: [{name: pairs, count: 30, people: [{link: thin}, {link: clean, camera: false}]}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if worst := worstResume(t, file); worst == 0 || worst > mostResumeMS {
				t.Errorf("the worst resume took %v ms", worst)
			}
		})
	}
}

// At their full rate, these pictures stand for 85% of the time.
func TestKeyframesShrinkWhereTokensCannotBeEarnedInTime(t *testing.T) {
	t.Parallel()
	frozen := playWith(t, "duration: 15s\nwarmup: 5s\nmedia: {adapts: true}"+hurriedClasses, sim.Options{}).Total.Frozen
	if frozen == 0 || frozen > 0.76 {
		t.Errorf("pictures stood for %.2f of the time", frozen)
	}
}

// These publishers follow no limit. If later frames share the tokens, a pair's longest freeze is 8 s on average.
func TestALargeKeyframeHasTheTokensOfASmallBudgetFirst(t *testing.T) {
	t.Parallel()
	const pairs = 40
	var mean float64
	for seed := range pairs {
		mean += playWith(t, fmt.Sprintf(`
seed: %d
duration: 12s
warmup: 3s
budget: {ratio: 0.08, burst_bytes: 1400}
links: {far: {loss: 0.15, burst: 0ms, delay: 50ms}}
rooms: [{name: pair, people: [{count: 2, link: far}]}]
`, seed), sim.Options{Takeover: time.Second}).Total.LongestFreezeMS / pairs
	}
	if mean == 0 || mean > 6500 {
		t.Errorf("a pair's longest freeze was %.0f ms on average", mean)
	}
}

// If a keyframe keeps the tokens until it is known to be whole, these pictures stand for 85% and 84% of the time.
// Without reports it never is, and in a class one is nearly always on its way.
func TestAKeyframeThatLacksNothingKeepsNoTokens(t *testing.T) {
	for name, c := range map[string]struct {
		file       string
		mostFrozen float64
	}{
		"no reports": {`
budget: {ratio: 0.07, burst_bytes: 2000}
links: {far: {loss: 0.08, burst: 0ms, delay: 25ms}}
rooms: [{name: pairs, count: 12, people: [{link: clean}, {link: far, camera: false, behaviour: mute}]}]`, 0.7},
		"several cameras": {`
budget: {ratio: 0.08, burst_bytes: 1400}
links: {far: {loss: 0.1, burst: 0ms, delay: 25ms}}
rooms: [{name: class, count: 10, people: [{count: 3, link: far}]}]`, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frozen := playWith(t, "duration: 15s\nwarmup: 3s"+c.file, sim.Options{}).Total.Frozen
			if frozen == 0 || frozen > c.mostFrozen {
				t.Errorf("pictures stood for %.2f of the time", frozen)
			}
		})
	}
}
