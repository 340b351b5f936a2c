package edgecases

import (
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
)

var (
	// outageCare holds video through a silence, and catches up gently after it.
	outageCare = removal{"feedback/silence.go", "s.overdue = max(0, p.overdue(now)-s.excused)", ""}
	// socketStamps gives the estimator the time that a packet left, not the time that it was queued.
	socketStamps = removal{"transmit.go", "s.At, s.Size = now,", "s.At, s.Size = now-d.repair.Waited,"}
)

func TestSharedOutageMakesAStormOnlyWithoutOutageCare(t *testing.T) {
	const file = `
duration: 4s
warmup: 3s
shared: {campus: {down: 1.25x, up: 2x, queue: 100ms}}
rooms: [{name: behind, count: 60, join_over: 1s, people: [{link: clean}, {link: wifi2, via: campus}]}]
events: [{at: 1s, outage: campus, for: 300ms}]
`
	careless, careful := simulateWithout(t, outageCare, file), simulate(t, file, sim.Options{}).Report
	t.Logf("without: %+v\nwith:    %+v", careless.Shared["campus"], careful.Shared["campus"])
	if link := careless.Shared["campus"]; link.PeakLoad < 1.5 || link.QueueDrops < 0.001 {
		t.Error("no storm without the defence")
	}
	if link := careful.Shared["campus"]; link.PeakLoad > 1.2 || link.QueueDrops > 0 {
		t.Error("a storm with the defence")
	}
}

func TestOwnQueueCutsTheRateOnlyWithoutSocketStamps(t *testing.T) {
	const file = `
duration: 8s
warmup: 2s
media: {adapts: true}
links: {snug: {loss: 0.01, burst: 15ms, delay: 20ms, jitter: 3ms, down: 1.45x, up: 20Mbps, lossy_publish: false}}
rooms: [{name: pairs, count: 8, people: [{count: 2, link: snug}]}]
events: [{at: 0s, set_link: snug, to: {loss: 0.15, burst: 20ms}}]
`
	fooled, sound := simulateWithout(t, socketStamps, file).Total, simulate(t, file, sim.Options{}).Report.Total
	t.Logf("without: %.0f kbit/s, %.4f late\nwith:    %.0f kbit/s, %.4f late", fooled.VideoKbps, fooled.LateFrames, sound.VideoKbps, sound.LateFrames)
	if fooled.VideoKbps > 1350 {
		t.Error("the rate holds without the defence")
	}
	if sound.VideoKbps < 1440 {
		t.Error("the rate falls with the defence")
	}
}

func TestFloodOfAgedOutNACKsChangesNothingForTheClass(t *testing.T) {
	const file = `
duration: 5s
warmup: 3s
rooms: [{name: class, people: [{count: 2, link: clean}, {count: 2, link: wifi8}]}]
`
	flooded := simulate(t, file, sim.Options{Tap: func(p sim.Packet) bool {
		if h, ok := wire.ParseRTP(p.Data); ok && p.Person == student && !p.Up && !p.RTCP && p.At > 0 && h.PayloadType == codec.VP8.PayloadType {
			const aged = uint16(3 * time.Second / media.TickInterval)
			var seqs []uint16
			for i := range uint16(100) {
				seqs = append(seqs, h.Seq-aged+i)
			}
			p.Peer.ReceiveRTCP(p.Now, wire.AppendNACK(nil, 1, h.SSRC, seqs))
		}
		return true
	}}).Report
	calm := simulate(t, file, sim.Options{}).Report
	if flooded.Relay.LateNacks < 200_000 || !reflect.DeepEqual(flooded.Total, calm.Total) {
		t.Errorf("after %d late NACKs:\n%+v\nwithout them:\n%+v", flooded.Relay.LateNacks, flooded.Total, calm.Total)
	}
}

func TestLongOutageIsCuredByKeyframesAndSwampsNeitherDirection(t *testing.T) {
	play(t, `
duration: 4s
warmup: 3s
shared: {campus: {down: 1.25x, up: 2x, queue: 100ms}}
rooms: [{name: behind, count: 40, join_over: 1s, people: [{link: clean}, {link: wifi2, via: campus}]}]
events: [{at: 1s, outage: campus, for: 900ms}]
expect:
  campus.peak_load: {max: 1.2}
  campus.up_queue_drops: {max: 0}
  campus.recovery_ms: {max: 1100}
`, nil)
}

func TestRepairsAfterAnOutageFitASharedLinkWhoseAccessLinksLoseToo(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 4s
shared: {campus: {down: 1.25x, up: 2x, queue: 100ms}}
rooms: [{name: behind, count: 100, join_over: 3s, people: [{link: clean}, {link: wifi8, via: campus}]}]
events: [{at: 2s, outage: campus, for: 300ms}]
expect: {campus.peak_load: {max: 1.2}}
`, nil)
}

func TestLossyStudentsDoNotSwampTheirLinkAfterItsOutage(t *testing.T) {
	t.Parallel()
	if what, got, bound := firstMiss(t, `
duration: 4s
shared: {campus: {down: 1.25x, up: 2x}}
rooms: [{name: behind, count: 30, join_over: 3s, people: [{link: clean}, {link: wifi8, via: campus, camera: false}]}]
events: [{at: 2s, outage: campus, for: 300ms}]
expect: {campus.peak_load: {max: 1.2}}`); got > bound {
		t.Errorf("%s is %.4g, against %v", what, got, bound)
	}
}
