package client

import (
	"testing"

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
