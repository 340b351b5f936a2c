package edgecases

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
)

func TestPacketThatNeverArrivesIsAskedForAtAPaceUntilTheAgeLimit(t *testing.T) {
	const doomed = 2200 // about a second into the measured time
	var asked []time.Duration
	play(t, cleanPair+`
duration: 6s
media: {first_seq: 1000}
expect: {pair.late_tutor_frames: {max: 0.12}} # the age limit and a keyframe, of 6 s
`, func(p sim.Packet) bool {
		for _, nack := range sentTo(tutor, wire.KindNACK, p) {
			for seq := range nack.NACKed {
				if seq == doomed {
					asked = append(asked, p.At)
				}
			}
		}
		seq, _, _, isVideo := video(p.Data)
		return !p.Up || p.RTCP || p.Person != tutor || !isVideo || seq != doomed
	})
	// About 70 later packets arrive within the age limit, and each shows the gap.
	limit := media.DefaultBudget.MaxAge
	if len(asked) < 2 || len(asked) > int(limit/(10*ms)) || asked[len(asked)-1]-asked[0] > limit {
		t.Errorf("asked at %v", asked)
	}
}

func TestLossOnAnUplinkLeavesDownlinkEstimatesAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	before, lowest := 0, 1<<40
	play(t, cleanPair+"duration: 15s\nexpect: {pair.video_kbps: {min: 1450}}", func(p sim.Packet) bool {
		if p.Person == student && p.At < 0 {
			before = p.Peer.Stats().EstimateBps
		} else if p.Person == student {
			lowest = min(lowest, p.Peer.Stats().EstimateBps)
		}
		return p.At < 0 || !p.Up || p.Person != tutor || random.Float64() >= 0.2
	})
	if lowest < before*9/10 {
		t.Errorf("the estimate fell from %d to %d", before, lowest)
	}
}

func TestKeyframeRequestsToAPublisherShareOneLimit(t *testing.T) {
	var asked []time.Duration
	play(t, `
duration: 10s
rooms:
  - {name: class, people: [{count: 1, link: clean}, {count: 7, link: clean, behaviour: keyframe_spam}]}
events:
  - {at: 2s, second_connection: class, share: 0.25}
  - {at: 5100ms, second_connection: class, share: 0.25}
  - {at: 7300ms, second_connection: class, share: 0.25}
expect: {class.video_kbps: {min: 1350}}
`, func(p sim.Packet) bool {
		if p.At >= 0 && len(sentTo(tutor, wire.KindKeyframeRequest, p)) > 0 {
			asked = append(asked, p.At)
		}
		return true
	})
	// A browser makes a keyframe every 300 ms at most. A request may be repeated once against loss.
	if len(asked) == 0 || len(asked) > 2*int(10500*ms/(300*ms)) {
		t.Errorf("asked %d times: %v", len(asked), asked)
	}
}

func TestTimerAsksAgainWhenTheRequestAndThenTheKeyframeAreLost(t *testing.T) {
	var (
		requests, keyframes int
		doomed              uint32
	)
	// The student's own requests are lost too, so that only the relay's timer can help.
	play(t, cleanPair+"duration: 3s\nwarmup: 2500ms\nexpect: {pair.late_tutor_frames: {max: 0}}", func(p sim.Packet) bool {
		switch {
		case len(sentTo(tutor, wire.KindKeyframeRequest, p)) > 0:
			requests++
			return requests > 1
		case p.RTCP || !p.Up || p.Person != tutor:
			return len(ofKind(wire.KindKeyframeRequest, p.Data, p.RTCP && p.Up)) == 0
		}
		h, _ := wire.ParseRTP(p.Data)
		_, payload, resent, isVideo := video(p.Data)
		// The first keyframe comes unasked, and the second is the first to be asked for.
		if isVideo && !resent && codec.VP8.StartsKeyframe(payload) {
			if keyframes++; keyframes <= 2 {
				doomed = h.Timestamp
			}
		}
		return !isVideo || h.Timestamp != doomed
	})
	if requests < 3 || keyframes < 3 {
		t.Errorf("%d requests, %d keyframes", requests, keyframes)
	}
}

func TestStreamPlaysWhenItsFirstPacketsAreLostAcrossTheWrap(t *testing.T) {
	for name, up := range map[string]bool{"downlink": false, "uplink": true} {
		t.Run(name, func(t *testing.T) {
			lost := map[uint32]int{}
			play(t, cleanPair+`
duration: 3s
warmup: 3s
media: {first_seq: 65530}
expect: {pair.late_frames: {max: 0}, pair.late_audio: {max: 0}}
`, func(p sim.Packet) bool {
				h, _ := wire.ParseRTP(p.Data)
				if p.RTCP || p.Up != up || h.PayloadType == codec.VP8.RTXPayloadType {
					return true
				}
				lost[h.SSRC]++
				return lost[h.SSRC] > 10
			})
		})
	}
}

func TestALessonPlaysAfterACutThatTookEveryPacketBeforeTheWrap(t *testing.T) {
	const cutUntil = -4 * time.Second
	played := 0
	play(t, cleanPair+`
duration: 3s
warmup: 8s
media: {first_seq: 65400}
expect: {pair.late_frames: {max: 0}, pair.late_audio: {max: 0}}
`, func(p sim.Packet) bool {
		if p.At > 0 && p.Person == student && len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP)) > 0 {
			played++
		}
		return p.Up || p.Person != student || p.At > cutUntil
	})
	if played == 0 {
		t.Error("the student reports no packet")
	}
}

func TestNewcomerWithNoBudgetGetsKeyframesUntilOneArrivesWhole(t *testing.T) {
	const spoiled = 5 // more than the publisher's usual limit allows in the time
	keyframes := 0
	play(t, `
warmup: 0s
duration: 4s
budget: {ratio: 0}
`+cleanPair+`expect: {pair.join_p99_ms: {min: 1500, max: 2200}}
`, func(p sim.Packet) bool {
		_, payload, _, isVideo := video(p.Data)
		if !isVideo || p.Up || p.RTCP || p.Person != student || !codec.VP8.StartsKeyframe(payload) {
			return true
		}
		keyframes++
		return keyframes > spoiled
	})
}

func TestAnOpeningThatOverflowsAThinUplinkIsNotTakenForItsLoss(t *testing.T) {
	var worst float64
	simulate(t, `
duration: 4s
warmup: 0s
media: {client: sdk, adapts: true}
links: {thin: {up: 700kbps, delay: 15ms, queue: 90ms}}
rooms: [{name: pair, people: [{link: thin}, {link: clean}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person == tutor {
			worst = max(worst, p.Peer.Stats().UplinkLoss)
		}
		return true
	}})
	if worst > 0.01 {
		t.Errorf("the link was taken to lose %.2f", worst)
	}
}

func TestAPublisherFollowsAPolicerThatPassesWholeFrames(t *testing.T) {
	t.Parallel()
	const file = `
duration: 60s
warmup: 10s
media: {client: sdk, adapts: true}
links: {policed: {up: 900kbps, queue: 0ms, bucket: 150ms}}
rooms: [{name: pairs, count: 4, people: [{link: policed}, {link: clean, camera: false}]}]
`
	play(t, file+"expect: {pairs.frozen_on_screen: {max: 0.04}, pairs.video_kbps: {min: 500}}", nil)
	play(t, file+"events: [{at: 0s, set_link: policed, to: {up: 4Mbps}}]\nexpect: {pairs.video_kbps: {min: 1000}}", nil)
}
