package edgecases

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

func TestOnlyALossyViewerWithRoomToAnswerIsAskedForReportsAndThatSavesResends(t *testing.T) {
	result := simulate(t, `
duration: 40s
media: {client: sdk, adapts: true}
links:
  lossy: {loss: 0.12, burst: 30ms, delay: 30ms, jitter: 8ms, lossy_publish: false}
  thin_up: {loss: 0.12, burst: 30ms, delay: 30ms, jitter: 8ms, lossy_publish: false, up: 700kbps}
rooms:
  - {name: asked, count: 2, people: [{count: 2, link: lossy}]}
  - {name: firefox, count: 2, media: {no_worker: true}, people: [{count: 2, link: lossy}]}
  - {name: good, people: [{count: 2, link: clean}]}
  - {name: thin_up, people: [{link: clean}, {link: thin_up}]}
`, sim.Options{})
	for name, counts := range result.Counters {
		if asked := counts[counter.ReportsAsked]; (asked > 0) != (name == "asked") {
			t.Errorf("%s: %d requests", name, asked)
		}
	}
	if with, without := result.Counters["asked"][counter.ResentBlind], result.Counters["firefox"][counter.ResentBlind]; with > without*3/4 {
		t.Errorf("%d copies were sent on a guess, and %d without requests", with, without)
	}
}

func TestAViewerWhoIgnoresRequestsForReportsIsSoonLeftAlone(t *testing.T) {
	var asked atomic.Int32
	simulate(t, `
duration: 20s
media: {client: sdk}
rooms: [{name: pair, people: [{link: clean}, {link: wifi8}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		h, ok := wire.ParseRTP(p.Data)
		if !ok || p.Up || p.RTCP {
			return true
		}
		extensions, _ := wire.ParseExtensions(p.Data[:h.HeaderSize])
		if extensions.HasRequest {
			asked.Add(1)
		}
		return !extensions.HasRequest // Its reports then leave the packet out.
	}})
	if asked := asked.Load(); asked == 0 || asked > 20 {
		t.Errorf("%d requests", asked)
	}
}

// Each student has 21 kbit/s of the uplink, which the usual reports fit and those on request do not.
func TestRequestsForReportsDoNotSwampASharedUplink(t *testing.T) {
	const lessons = 10
	play(t, fmt.Sprintf(`
duration: 25s
warmup: 10s
media: {client: sdk, adapts: true}
shared: {campus: {down: 2x, up: %dkbps, queue: 100ms}}
rooms: [{name: behind, count: %d, join_over: 3s, people: [{link: clean}, {count: 3, link: wifi8, via: campus, camera: false, microphone: false}]}]
expect:
  campus.up_queue_drops: {max: 0.005}
  behind.late_frames: {max: 0.005}
`, 3*lessons*21, lessons), nil)
}

// Neither its distance, nor a queue on the way there, nor one of its own resends is a crowd's.
func TestAFarViewersOwnDelaysDoNotPassForACrowdedUplink(t *testing.T) {
	const viewers, seconds, leastPerSecond = 2, 30, 35
	result := simulate(t, fmt.Sprintf(`
duration: %ds
warmup: 0s
media: {client: sdk, adapts: true}
links: {far: {loss: 0.13, burst: 45ms, delay: 90ms, jitter: 12ms}}
rooms:
  - {name: publishing, count: %d, people: [{link: clean}, {link: far}]}
  - {name: muted, count: %[2]d, people: [{link: clean}, {link: far, camera: false, microphone: false}]}
`, seconds, viewers), sim.Options{})
	for name, counts := range result.Counters {
		if asked := counts[counter.ReportsAsked] / viewers / seconds; asked < leastPerSecond {
			t.Errorf("%s: %d requests a second", name, asked)
		}
	}
}
