package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

var sharesSound = protocol.Message{Type: protocol.TypeState, State: &protocol.State{Screen: true, ScreenAudio: true}}

func TestAMemberIsToldWhichSourcesCannotBeAddedAndOfARaise(t *testing.T) {
	c, version := newClass(t, room.Rules{}, "ann", "bob"), compat.Version(3)
	c.a.config.Version = func() compat.Version { return version }
	ann := c.a.sessionOf("ann")
	ann.learnFeatures(protocol.Features{MoreSources: true})
	c.a.Receive(c.channels["ann"], sharesSound)
	for _, want := range []track.SourceSet{track.SetOf(track.ScreenAudio), 0} {
		c.a.wait(upkeepEvery + announceEvery)
		if told := c.roster("ann").People[0].CannotAdd; told != want || ann.party.Further() != track.SetOf(track.ScreenAudio)&^want {
			t.Errorf("in version %d Ann is told of %v, and offered %v", version, told.List(), ann.party.Further().List())
		}
		if people := c.roster("bob").People; people[0].CannotAdd|people[1].CannotAdd != 0 {
			t.Errorf("in version %d Bob, who knows no further source, gets %+v", version, people)
		}
		version++
	}
}

func TestOneWhomAnOlderOwnerHasMirroredCanShareSound(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "bob")
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	s := c.b.sessionOf("ann")
	dial := &Channel{Join: c.channels["ann"].Join, Claims: s.claims}
	dial.Join.Connection, dial.Join.Features.MoreSources = s.id, true
	c.b.Resume(dial)
	c.b.Receive(dial, sharesSound)
	c.b.wait(announceEvery)
	if !s.party.Further().Has(track.ScreenAudio) || !s.features.MoreSources {
		t.Errorf("she is offered %v, and standbys are told %+v", s.party.Further().List(), s.features)
	}
}
