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

func TestAKeyframeWhoseReportWasLostIsRepairedForOneWhoNACKsEverything(t *testing.T) {
	var lost uint16
	var lostAt, resentAt time.Duration
	simulate(t, `
duration: 4s
rooms: [{name: pair, people: [{link: clean}, {link: clean, behaviour: greedy}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		if len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP && p.Up)) > 0 {
			return lostAt == 0 || p.At > lostAt+100*ms
		}
		seq, payload, resent, isVideo := video(p.Data)
		switch {
		case !isVideo || p.RTCP || p.At < time.Second:
		case p.Up:
			return p.Person != tutor || p.At > 1700*ms // an outage, for a keyframe once the NACKs are distrusted
		case p.Person != student:
		case lostAt == 0 && wire.StartsKeyframe(payload):
			lost, lostAt = seq, p.At
			return false
		case resent && seq == lost && resentAt == 0:
			resentAt = p.At
		}
		return true
	}})
	if lostAt == 0 || resentAt == 0 || resentAt > lostAt+250*ms {
		t.Errorf("lost at %v, and resent at %v", lostAt, resentAt)
	}
}
