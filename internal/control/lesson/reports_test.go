package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

var annOff = []protocol.View{{Member: "ann", Track: track.Camera, Size: track.Off}}

// idleSession is on a standby, with a channel that was welcomed a minute ago.
func idleSession() (*rig, *Session) {
	l := newRig("standby", room.Room{Owner: "owner"})
	s := l.put("bob", mirrored)
	s.reported.welcome = dawn.Add(-time.Minute)
	return l, s
}

func TestOnAStandbyTheReportThatArrivedLastHolds(t *testing.T) {
	for ownerToldAgo, ownersHolds := range map[time.Duration]bool{time.Second: true, time.Hour: false, 0: false} {
		l, s := idleSession()
		s.channel.reports = channelReports{states: 1, viewLists: 1}
		s.reported.state, s.reported.views = s.reported.welcome, s.reported.welcome
		l.takeOwnersReports(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: ownerToldAgo, ViewsAge: ownerToldAgo})
		if s.state.Screen != ownersHolds || slices.Equal(s.views, annOff) != ownersHolds {
			t.Errorf("the owner was told %v ago: %+v and %+v hold", ownerToldAgo, s.state, s.views)
		}
	}
}

func TestATakeoverEmptiesWhatANewChannelLeftOutUnlessTheOwnerWasToldSince(t *testing.T) {
	for ownerToldAgo, stays := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		l, s := idleSession()
		l.takeOwnersReports(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: ownerToldAgo, ViewsAge: ownerToldAgo})
		if l.forgetUnreported(s.channel); s.state.Screen != stays || (s.views != nil) != stays {
			t.Errorf("the owner was told %v ago: %+v and %+v hold", ownerToldAgo, s.state, s.views)
		}
	}
}

func TestAnOlderReportThatReachedTheOwnerLateDoesNotOutlastTheTakeover(t *testing.T) {
	l, s := idleSession()
	s.switched = room.EveryEpoch // the departure is of no interest here
	l.Receive(s.channel, protocol.Message{Type: protocol.TypeState, State: &protocol.State{}})
	l.Receive(s.channel, protocol.Message{Type: protocol.TypeView})
	l.wait(time.Millisecond)
	l.takeOwnersReports(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: 1, ViewsAge: 1})
	if !s.state.Screen || len(s.views) == 0 {
		t.Fatal("the owner's report must hold while the channel may be dead")
	}
	if l.Receive(s.channel, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2}); s.state.Screen || len(s.views) > 0 {
		t.Errorf("%+v and %+v hold", s.state, s.views)
	}
}

func TestAStateThatReachesOnlyTheStandbyIsPassedToTheOwner(t *testing.T) {
	for toldOwnerAgo, stillMuted := range map[time.Duration]bool{time.Minute: false, time.Millisecond: true} {
		muted := protocol.State{AudioMuted: true}
		owner, onOwner := idleSession()
		owner.config.Relay, onOwner.channel, onOwner.state = "owner", nil, muted

		standby, s := idleSession()
		standby.takeOwnersReports(s, Guest{State: muted, StateAge: time.Minute})
		standby.Receive(s.channel, protocol.Message{Type: protocol.TypeState, State: &protocol.State{}})
		standby.wait(reportWithin / 2)
		standby.actions = nil // it has asked for other reasons
		if standby.wait(reportWithin / 2); len(emitted[AskOwner](standby)) == 0 {
			t.Fatal("the owner was never asked")
		}
		hosted := standby.offerGuests([]Guest{{Claims: s.claims, Client: s.client}})
		onOwner.reported.state = owner.now.Add(-toldOwnerAgo)
		if owner.takeStandbysReports(hosted.Unheard); onOwner.state.AudioMuted != stillMuted {
			t.Errorf("the owner was told of a mute %v ago, and goes by %+v", toldOwnerAgo, onOwner.state)
		}
	}
}

func TestAStandbyWhoseChannelIsOverruledHasTheClientSayAgainWhatHolds(t *testing.T) {
	muted := protocol.State{AudioMuted: true}
	for name, c := range map[string]struct {
		before, after []protocol.State // the owner's mute
		closed        bool
	}{
		"the mute came late to the owner":    {before: []protocol.State{muted, {}}, closed: true},
		"a new mute comes late here":         {before: []protocol.State{muted, {}}, after: []protocol.State{muted}},
		"the channel has been asked already": {before: []protocol.State{{}}},
	} {
		t.Run(name, func(t *testing.T) {
			l, s := idleSession()
			say := func(states []protocol.State) {
				for _, state := range states {
					l.Receive(s.channel, protocol.Message{Type: protocol.TypeState, State: &state})
				}
			}
			say(c.before)
			l.wait(time.Millisecond)
			l.takeOwnersReports(s, Guest{State: muted, StateAge: 1})
			say(c.after)
			l.wait(reportWithin)
			if closed := s.channel == nil; closed != c.closed {
				t.Errorf("closed is %v", closed)
			}
		})
	}
}
