package lesson

import (
	"slices"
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
		if own := c.roster("ann").People[0]; own.LeftOn != microphone {
			t.Errorf("echoes %v: she is shown %+v", echoes, own)
		}
		if echoes {
			say(protocol.State{Denials: c.roster("ann").People[0].Denials})
		} else {
			say(protocol.State{AudioMuted: true})
			say(protocol.State{})
		}
		if expect("once she has switched on again", 0); peerOf(c.a, "bob").access.Denied != microphone {
			t.Error("a client that never says its state is on the air again")
		}
	}
}

func TestAClientThatReadsNoCountsIsToldToSwitchOffWhatIsBlocked(t *testing.T) {
	microphone := track.SetOf(track.Microphone)
	for _, missed := range []bool{true, false} {
		c := newClass(t, room.Rules{}, "ann", "bob")
		say := func(state protocol.State) {
			c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &state})
			c.pass(time.Second)
		}
		deny := func(denied track.SourceSet) {
			c.change("ann", func(m *room.Member) { m.Denied, m.Denials = denied, m.Denials.Plus(microphone) })
			c.pass(time.Second)
		}
		if !missed {
			deny(microphone)
			say(protocol.State{AudioMuted: true})
		}
		say(protocol.State{})
		earlier := len(c.a.sent(c.channels["ann"], protocol.TypeRoster))
		deny(0)
		var shown []track.SourceSet
		for _, roster := range c.a.sent(c.channels["ann"], protocol.TypeRoster)[earlier-1:] {
			shown = append(shown, roster.People[0].Denied)
		}
		if !slices.Contains(shown, 0) || shown[len(shown)-1] != microphone || c.roster("bob").People[0].Denied != 0 || peerOf(c.a, "ann").access.Denied != microphone {
			t.Errorf("missed %v: she is shown the denials %v, and Bob %+v", missed, shown, c.roster("bob").People[0])
		}
		if say(protocol.State{AudioMuted: true}); c.roster("ann").People[0].Denied != 0 {
			t.Errorf("missed %v: she has switched off, and is still shown a denial", missed)
		}
	}
}

// muteBriefly takes Ann's microphone away and gives it back, as two calls would have some time ago.
func (c *class) muteBriefly(ago time.Duration) {
	c.write(func(r *room.Room) {
		for _, denied := range []track.SourceSet{track.SetOf(track.Microphone), 0} {
			before := r.Clone()
			ann, _ := r.Member("ann")
			ann.Denied = denied
			_ = r.PutMember(ann)
			r.CountDenials(before, c.a.config.TimeOfDay().Add(-ago))
		}
	})
}

func TestARelayWithNoWordOfAnEarlierClientBlocksWhatItLostInItsStay(t *testing.T) {
	for ago, want := range map[time.Duration]track.SourceSet{10 * time.Second: track.SetOf(track.Microphone), time.Hour: 0} {
		c := newClass(t, room.Rules{}, "bob")
		say := func(state protocol.State) track.SourceSet {
			c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &state})
			c.pass(time.Second)
			return peerOf(c.a, "ann").access.Denied
		}
		c.muteBriefly(ago)
		c.enter("ann") // her stay is a minute old
		if got := say(protocol.State{}); got != want {
			t.Errorf("%v after a mute, %v is blocked", ago, got.List())
		}
		if say(protocol.State{AudioMuted: true}); say(protocol.State{}) != 0 {
			t.Error("she cannot switch on again")
		}
	}
}

func TestAMuteBindsAClientThatSawCountsWhichTheStoreHasLost(t *testing.T) {
	c := newClass(t, room.Rules{}, "bob")
	c.muteBriefly(time.Minute)
	seen, _ := c.stored.Member("ann")
	c.change("ann", func(m *room.Member) { m.Denials = track.Denials{} })
	c.enter("ann")
	c.a.sessionOf("ann").features.Denials = true
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &protocol.State{Denials: seen.Denials}})
	c.muteBriefly(0)
	if c.pass(time.Second); peerOf(c.a, "ann").access.Denied != track.SetOf(track.Microphone) {
		t.Error("her microphone is on the air")
	}
}

func TestAClientThatNeverSaysItsStateStaysBlockedAfterAMute(t *testing.T) {
	microphone, c := track.SetOf(track.Microphone), newClass(t, room.Rules{}, "ann", "bob")
	c.change("ann", func(m *room.Member) { m.Denials = m.Denials.Plus(microphone).Plus(microphone) })
	c.pass(time.Second)
	if peerOf(c.a, "ann").access.Denied != microphone || peerOf(c.b, "ann").access.Denied != microphone {
		t.Error("her microphone is on the air, or would be after a takeover")
	}
}

func TestAMuteFromBeforeAStayBindsIfItEndedInThatStay(t *testing.T) {
	for ago, want := range map[time.Duration]track.SourceSet{10 * time.Second: track.SetOf(track.Microphone), 61 * time.Second: 0} {
		c := newClass(t, room.Rules{}, "bob")
		c.muteBriefly(time.Hour)
		c.change("ann", func(m *room.Member) { m.Unlocked[0] = c.a.config.TimeOfDay().Add(-ago).UnixMilli() })
		c.enter("ann") // her stay is a minute old
		if c.pass(time.Second); peerOf(c.a, "ann").access.Denied != want {
			t.Errorf("%v after its end, %v is blocked", ago, peerOf(c.a, "ann").access.Denied.List())
		}
	}
}
