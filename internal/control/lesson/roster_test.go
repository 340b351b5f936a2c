package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestWhatAClientLeavesOutOnItsNewChannelIsEmpty(t *testing.T) {
	for _, reports := range []channelReports{{states: 1}, {viewLists: 1}} {
		l := newRig("a", room.Room{})
		s := l.put("bob", mirrored)
		s.channel.reports, s.state, s.views = reports, protocol.State{Screen: true}, annOff
		if l.forgetUnreported(&Channel{session: s}); !s.state.Screen || s.views == nil {
			t.Error("an earlier channel's silence counts")
		}
		s.features.SaysAll = true
		if l.forgetUnreported(s.channel); !s.state.Screen || s.views == nil {
			t.Error("the silence of a client that says all counts")
		}
		s.features.SaysAll = false
		if l.forgetUnreported(s.channel); s.state.Screen != (reports.states > 0) || (s.views != nil) != (reports.viewLists > 0) {
			t.Errorf("%+v leaves %+v and %+v", reports, s.state, s.views)
		}
	}
}

func TestViewersAreToldTheOffsetOfACamerasEncodingsWithoutWaitingForAReport(t *testing.T) {
	l := newRig("a", room.Room{Members: []room.Member{{ID: "ann"}, {ID: "bob"}}})
	ann, bob := l.put("ann", direct), l.put("bob", direct)
	l.SmallOffsetChanged(ann, 7)
	l.wait(announceEvery)
	rosters := l.sent(bob.channel, protocol.TypeRoster)
	if offset := rosters[len(rosters)-1].People[0].SmallOffset; offset == nil || *offset != 7 {
		t.Errorf("%+v", rosters)
	}
}

func TestStandbysAreToldOnlyTheViewsThatNameSomething(t *testing.T) {
	l := &Lesson{record: room.Room{Members: []room.Member{{ID: "ann"}}}}
	known := protocol.View{Member: "ann", Track: track.Camera, Size: track.Off}
	s := &Session{views: []protocol.View{{Member: "nobody", Track: track.Camera}, known, {Member: "ann", Track: "whiteboard"}}}
	if got := l.knownViews(s); len(got) != 1 || got[0] != known || len(s.views) != 3 {
		t.Errorf("%+v of %+v", got, s.views)
	}
}

func TestNobodyGetsTheRecordersRoster(t *testing.T) {
	c := newClass(t, room.Rules{Record: true}, room.RecorderID, "ann", "tom")
	if !c.roster(room.RecorderID).People[0].State.VideoMuted || c.roster("tom").People[0].State.VideoMuted {
		t.Errorf("Ann has not been told. The recorder is shown %+v, and Tom %+v", c.roster(room.RecorderID).People, c.roster("tom").People)
	}
}

func TestAClientThatReplacesItsConnectionStaysInEveryRoster(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "tom")
	c.a.VideoPaused(c.a.sessionOf("tom"), "ann", track.Camera)
	old := c.a.sessionOf("ann")
	c.enter("ann")
	for _, roster := range c.a.sent(c.channels["tom"], protocol.TypeRoster) {
		if len(roster.People) != 2 {
			t.Errorf("Tom is shown %v", idsOf(roster.People))
		}
	}
	if resumed := c.a.sent(c.channels["tom"], protocol.TypeResumed); old.stage != ended || len(resumed) != 1 {
		t.Errorf("the pause of her old camera ended with %+v", resumed)
	}
}
