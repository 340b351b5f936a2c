package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// A subscriber who sends no reports names all twelve in one NACK. One who does is repaired sooner.
func TestTwelveLostPacketsAreAllResentThroughAShortQueue(t *testing.T) {
	for _, behaviour := range []string{"mute", "normal"} {
		t.Run(behaviour, func(t *testing.T) {
			const burst = 12
			lost, awaited := 0, map[uint16]bool{}
			// 96 ms at 500 kbit/s is five full packets. A frame is one full packet.
			play(t, `
duration: 4s
warmup: 10s
media: {video: 280kbps, audio: 16kbps, frame_spread: 0, keyframe_factor: 1}
shared: {thin: {down: 500kbps, queue: 96ms}}
links: {home: {down: 100Mbps}}
budget: {max_age: 2s}
rooms: [{name: pair, people: [{link: clean}, {link: home, via: thin, behaviour: `+behaviour+`}]}]
expect: {thin.queue_drops: {max: 0}, pair.late_audio: {max: 0}}
`, func(p sim.Packet) bool {
				seq, _, resent, ok := video(p.Data)
				switch {
				case !ok || p.RTCP || p.Up || p.Person != student || p.At < time.Second:
				case resent:
					delete(awaited, seq)
				case lost < burst:
					lost++
					awaited[seq] = true
					return false
				}
				return true
			})
			if lost != burst || len(awaited) > 0 {
				t.Errorf("%d packets were lost, and %v not resent", lost, awaited)
			}
		})
	}
}

func TestKeyframeThatTakesLongerThanTheQueueLimitStillPlays(t *testing.T) {
	// 190 kB takes 610 ms on the student's link.
	play(t, `
duration: 10s
media: {video: 1.5Mbps, keyframe_factor: 30}
links: {home: {down: 2.6Mbps}, fibre: {down: 50Mbps, up: 50Mbps}}
rooms: [{name: pair, people: [{link: fibre}, {link: home}]}]
expect: {pair.late_tutor_frames: {max: 0}}
`, nil)
}

func TestABurstOnALossyUplinkIsAskedForBeforeItEnds(t *testing.T) {
	const from, to = time.Second, time.Second + 120*ms
	inBurst, asked := map[uint16]bool{}, 0
	simulate(t, `
duration: 2s
links: {home: {loss: 0.07, delay: 18ms}}
rooms: [{name: pair, people: [{link: home}, {link: clean}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person != tutor || p.At < from || p.At >= to {
			return true
		}
		if seq, _, resent, isVideo := video(p.Data); p.Up && !p.RTCP && isVideo && !resent {
			inBurst[seq] = true
		}
		for _, nack := range sentTo(tutor, wire.KindNACK, p) {
			for seq := range nack.NACKed {
				if inBurst[seq] {
					asked++
				}
			}
		}
		return !p.Up
	}})
	if asked == 0 {
		t.Errorf("none of %d packets was asked for", len(inBurst))
	}
}
