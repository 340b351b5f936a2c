package edgecases

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// Two of a viewer's three videos lose enough to take every token. Each keyframe of the third loses a burst.
func TestOnASmallBudgetAPictureThatHasYetToAppearIsRepairedFirst(t *testing.T) {
	const burst, lossEvery = 16, 7
	for seed := range 10 {
		var unlucky uint32
		var sinceKeyframe, others int
		var repairedAt time.Duration
		missing := map[string]bool{}
		simulate(t, fmt.Sprintf(`
seed: %d
warmup: 0s
duration: 3s
budget: {ratio: 0.1}
rooms: [{name: group, people: [{count: 4, link: clean}]}]
`, seed), sim.Options{Tap: func(p sim.Packet) bool {
			_, payload, resent, isVideo := video(p.Data)
			if !isVideo || p.Up || p.RTCP || p.Person != student || repairedAt != 0 {
				return true
			}
			h, _ := wire.ParseRTP(p.Data)
			switch {
			case resent:
				if delete(missing, string(payload)); len(missing) == 0 && sinceKeyframe > burst {
					repairedAt = p.At
				}
				return true
			case unlucky != 0 && h.SSRC != unlucky:
				others++
				return others%lossEvery != 0
			case codec.VP8.StartsKeyframe(payload):
				unlucky, sinceKeyframe = h.SSRC, 0
				clear(missing)
			}
			if sinceKeyframe++; sinceKeyframe > burst {
				return true
			}
			missing[string(payload)] = true
			return false
		}})
		if repairedAt == 0 || repairedAt > 2*time.Second {
			t.Errorf("seed %d: a keyframe was first whole at %v", seed, repairedAt)
		}
	}
}

func TestARequestIsPassedOnOnceAFirstKeyframeIsPastRepair(t *testing.T) {
	var lost uint16
	var lostAt, nextAt time.Duration
	simulate(t, "warmup: 0s\nduration: 4s\n"+cleanPair, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person != student {
			return true
		}
		if p.RTCP { // only requests for a keyframe get through
			return !p.Up || len(ofKind(wire.KindKeyframeRequest, p.Data, true)) > 0
		}
		seq, payload, resent, isVideo := video(p.Data)
		if isVideo && !p.Up && !resent && codec.VP8.StartsKeyframe(payload) {
			if lostAt == 0 {
				lost, lostAt = seq, p.Now
			} else if nextAt == 0 {
				nextAt = p.Now
			}
		}
		return !isVideo || p.Up || seq != lost
	}})
	if nextAt == 0 || nextAt > lostAt+time.Second {
		t.Errorf("the next keyframe came %v after the one that was lost", nextAt-lostAt)
	}
}

const farPair = `
warmup: 0s
duration: 3s
links: {far: {delay: 90ms}}
rooms: [{name: pair, people: [{count: 2, link: far}]}]
`

// spoilKeyframes is a Tap that loses a share of the student's packets, and every copy of each keyframe's first.
func spoilKeyframes(share float64, seed uint64, onKeyframe func(sim.Packet)) func(sim.Packet) bool {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(p sim.Packet) bool {
		if p.Up || p.RTCP || p.Person != student {
			return true
		}
		if _, payload, resent, isVideo := video(p.Data); isVideo && codec.VP8.StartsKeyframe(payload) {
			if !resent {
				onKeyframe(p)
			}
			return false
		}
		return random.Float64() >= share
	}
}

func TestFarLossyNewcomerIsSentKeyframesWithoutWaitingForEachToFail(t *testing.T) {
	var at []time.Duration
	simulate(t, farPair, sim.Options{Tap: spoilKeyframes(0.05, 1, func(p sim.Packet) { at = append(at, p.At) })})
	if len(at) < 7 || at[6]-at[0] > 2200*ms {
		t.Errorf("keyframes at %v", at)
	}
}

func TestFarNewcomerOnACleanLinkCostsNoExtraKeyframe(t *testing.T) {
	// Each of the two sends one unasked, and is asked for one.
	if made := simulate(t, farPair, sim.Options{}).Report.Total.KeyframesMadePerMin; made > 2*60/3 {
		t.Errorf("%v keyframes a minute", made)
	}
}

func TestScatteredLossDoesNotSlowAPictureThatHasYetToAppear(t *testing.T) {
	for seed := range uint64(3) {
		var longest time.Duration
		spoil := spoilKeyframes(0.13, seed, func(sim.Packet) {})
		simulate(t, fmt.Sprint("seed: ", seed, farPair), sim.Options{Tap: func(p sim.Packet) bool {
			if p.Person == student && p.At < 2900*ms {
				longest = max(longest, p.Peer.Stats().PacerDelay)
			}
			return spoil(p)
		}})
		if longest > 220*ms {
			t.Errorf("seed %d: video waited %v", seed, longest)
		}
	}
}

func TestPublisherThatKnowsNoRoundTripYetIsNotMadeToResendWithoutEnd(t *testing.T) {
	const lostFrom, lostTo = 1005, 1010
	copies := 0
	simulate(t, farPair+"media: {first_seq: 1000}", sim.Options{Tap: func(p sim.Packet) bool {
		seq, _, resent, isVideo := video(p.Data)
		if !p.Up || p.RTCP || p.Person != tutor || !isVideo || seq < lostFrom || seq >= lostTo {
			return true
		}
		if resent {
			copies++
		}
		return resent
	}})
	if each := copies / (lostTo - lostFrom); each < 1 || each > 4 {
		t.Errorf("%d copies of each lost packet", each)
	}
}
