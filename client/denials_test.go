package client

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestADenialThatCameAndWentSwitchesTheSourceOff(t *testing.T) {
	c := &Client{member: "ann"}
	for _, step := range []struct {
		shown track.Denials
		want  TrackState
	}{
		{track.Denials{1, 1, 0}, TrackState{Denials: track.Denials{1, 1, 0}}},
		{track.Denials{2, 1, 0}, TrackState{AudioMuted: true, Denials: track.Denials{2, 1, 0}}},
		{track.Denials{}, TrackState{AudioMuted: true, Denials: track.Denials{2, 1, 0}}},
	} {
		c.obeyPermissions([]Person{{Member: "ann", Denials: step.shown}})
		if got, known := c.stateToSay(); got != step.want || !known {
			t.Errorf("after %v it would say %+v: %v", step.shown, got, known)
		}
	}
}

func TestASourceStaysOnOnlyIfItWasSwitchedOnAsItsDenialEnded(t *testing.T) {
	microphone := track.SetOf(Microphone)
	for name, step := range map[string]struct {
		count  uint32
		leftOn track.SourceSet
		ago    time.Duration
		stays  bool
	}{
		"ahead of the roster": {count: 2, ago: rosterWithin, stays: true},
		"in the mute":         {count: 2, leftOn: microphone},
		"in an outage":        {count: 2, ago: rosterWithin + 1},
		"before another mute": {count: 4},
	} {
		c, muted := &Client{member: "ann"}, []Person{{Member: "ann", Denied: microphone, Denials: track.Denials{1}}}
		c.obeyPermissions(muted)
		c.outgoing.setState(TrackState{})
		c.people, c.now = muted, c.outgoing.onAt[0]+step.ago
		c.obeyPermissions([]Person{{Member: "ann", Denials: track.Denials{step.count}, LeftOn: step.leftOn}})
		if got, _ := c.stateToSay(); c.outgoing.lastState().AudioMuted == step.stays || got.Denials[0] != step.count {
			t.Errorf("%s: it has %+v, and would say %+v", name, c.outgoing.lastState(), got)
		}
	}
}
