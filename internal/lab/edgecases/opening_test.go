package edgecases

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/wire"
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
			case wire.StartsKeyframe(payload):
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
		if isVideo && !p.Up && !resent && wire.StartsKeyframe(payload) {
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
