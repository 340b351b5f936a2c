package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAMuteThatCameAndWentBindsUntilTheClientHasSwitchedOff(t *testing.T) {
	microphone := track.SetOf(track.Microphone)
	for _, echoes := range []bool{true, false} {
		c := newClass(t, room.Rules{}, "ann", "bob")
		say := func(state protocol.State) {
			c.a.sessionOf("ann").features.Denials, c.b.sessionOf("ann").features.Denials = echoes, echoes
			c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &state})
		}
		expect := func(when string, want track.SourceSet) {
			t.Helper()
			c.pass(time.Second)
			if a, b := peerOf(c.a, "ann").access.Denied, peerOf(c.b, "ann").access.Denied; a != want || b != want || c.roster("bob").People[0].State.AudioMuted != (want != 0) {
				t.Errorf("echoes %v, %s: the owner blocks %v, the standby %v, and Bob is shown %+v", echoes, when, a.List(), b.List(), c.roster("bob").People[0])
			}
		}
		say(protocol.State{})
		for _, id := range []string{"ann", "bob"} {
			c.change(id, func(m *room.Member) { m.Denials = m.Denials.Plus(microphone) })
		}
		expect("while she is away", microphone)
		c.enter("ann")
		say(protocol.State{})
		expect("on her next connection", microphone)
		if echoes {
			say(protocol.State{Denials: c.roster("ann").People[0].Denials})
		} else {
			say(protocol.State{AudioMuted: true})
			say(protocol.State{})
		}
		if expect("once she has switched on again", 0); peerOf(c.a, "bob").access.Denied != 0 {
			t.Error("a client that never says its state is silenced for good")
		}
	}
}
