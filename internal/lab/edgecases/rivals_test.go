package edgecases

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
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
	const seeds = 3 // About one crowd in eight escapes by luck without the time of day.
	var late float64
	for seed := range seeds {
		file := fmt.Sprintf("seed: %d%s", seed, file)
		play(t, file, nil)
		apart := simulate(t, file, sim.Options{OnCore: func(c *media.Core) { c.SetTimeOfDay(0, time.Unix(0, 0)) }})
		late += apart.Report.Total.LateFrames / seeds
	}
	if late < 0.4 {
		t.Errorf("only %v are late on relays that do not share the time of day", late)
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
