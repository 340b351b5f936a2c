package edgecases

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// internal/lab/school has this link with real TCP, but cannot judge the time around a stall of its machine.
func TestACrowdOnTURNDoesNotOverflowItsLinkAfterAStall(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{80 * ms, 300 * ms, time.Second} {
		t.Run(stall.String(), func(t *testing.T) { playSchool(t, scenario.Stall{Every: 5 * time.Second, For: stall}) })
	}
}

func playSchool(t *testing.T, stall scenario.Stall) {
	// The mean of a whole camera, and of one that fills half of its share of the link.
	const leastKbps = (1500 + 190) / 2
	stalled := stall.For.Seconds() / stall.Every.Seconds()
	s, err := scenario.Parse(fmt.Appendf(nil, `
name: school
seed: 1
warmup: 12s
duration: 15s
media: {adapts: true}
shared:
  school: {down: 16Mbps, queue: 100ms}
rooms: [{name: pairs, count: 30, join_over: 3s, people: [{count: 1, link: clean}, {count: 1, link: clean, via: school}]}]
expect:
  school.queue_drops: {max: 0.02}
  pairs.late_audio: {max: %f}
  pairs.video_kbps: {min: %f}
`, 0.02+stalled, leastKbps*(1-stalled)))
	if err != nil {
		t.Fatal(err)
	}
	school := s.Shared["school"]
	school.Stall = stall
	s.Shared["school"] = school
	result, err := sim.Run(s, sim.Options{Tap: func(p sim.Packet) bool {
		p.Peer.SetOrdered(p.Person%2 == student)
		return true
	}})
	if err != nil {
		t.Fatal(err)
	}
	if result.Report.Verdict != report.Pass {
		_ = result.Report.Print(t.Output())
		t.Fail()
	}
}
