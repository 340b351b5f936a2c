package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestStandbysLearnOfAThinUplinkButNotOfItsSmallChanges(t *testing.T) {
	l := newRig("owner", room.Room{})
	s := l.put("ann", mirrored)
	for _, step := range []struct{ estimate, told int }{
		{4_000_000, 0}, {2_500_000, 0}, {700_000, 700_000}, {780_000, 700_000}, {500_000, 500_000}, {4_000_000, 0},
	} {
		l.mirrorUplink(s, step.estimate)
		if told := l.mirrorFor("standby", nil).Guests[0].UplinkBps; told != step.told {
			t.Errorf("at an estimate of %d, the standby is told %d", step.estimate, told)
		}
	}
}

func TestStandbysLearnOfAShortDownlinkAndOfEachVideoThatItHoldsBack(t *testing.T) {
	l := newRig("owner", room.Room{})
	s := l.put("ann", mirrored)
	held := []media.HeldVideo{{From: "ann", Source: "camera", Paused: true}}
	for _, step := range []struct {
		link    media.Downlink
		toldBps int
	}{
		{media.Downlink{Bps: 900_000}, 900_000},
		{media.Downlink{Bps: 950_000}, 900_000},
		{media.Downlink{Bps: 950_000, Held: held}, 950_000},
		{media.Downlink{}, 0},
	} {
		l.mirrorDownlink(s, step.link)
		if told := l.mirrorFor("standby", nil).Guests[0].Downlink; told.Bps != step.toldBps || len(told.Held) != len(step.link.Held) {
			t.Errorf("of %+v, the standby is told %+v", step.link, told)
		}
	}
}

func TestStandbysLearnAtOnceThatAPausedVideoHasReturned(t *testing.T) {
	l := newRig("owner", room.Room{})
	s := l.put("ann", mirrored)
	l.mirrorDownlink(s, media.Downlink{Bps: 700_000, Held: []media.HeldVideo{{From: "ann", Source: "camera", Paused: true}}})
	s.media.(*fakePeer).downlink.Bps = 2_000_000
	l.VideoResumed(s, "ann", "camera")
	if told := l.mirrorFor("standby", nil).Guests[0].Downlink; told.Bps != 2_000_000 || len(told.Held) > 0 {
		t.Errorf("the standby is told %+v", told)
	}
}

// A client whose offer has stalled in TCP asks for the connection that this very offer brings.
func TestAReopenThatCrossesAnOfferEndsOnlyAConnectionThatTheAnswerLeavesOut(t *testing.T) {
	for _, entries := range [][]protocol.StandbySDP{nil, {{Relay: "standby", SDP: "v=0"}}} {
		l := newRig("owner", room.Room{Owner: "owner", Standby: "standby"})
		s := l.put("ann", mirrored)
		s.negotiation.id, s.negotiation.awaits = 1, standbysOnly

		if l.reopen(s, "standby"); l.mirrorFor("standby", nil).Guests[0].Reopen {
			t.Error("the connection is ended while its offer is on the way")
		}
		if refusal := l.answer(s, protocol.Message{ID: 1, Standbys: entries}); refusal != nil {
			t.Fatal(refusal)
		}
		if reopened := l.mirrorFor("standby", []*heldOffer{{channel: s.channel}}).Guests[0].Reopen; reopened != (entries == nil) {
			t.Errorf("after an answer with %d entries, reopened = %v", len(entries), reopened)
		}
	}
}

func TestAHelloAndASmallOffsetCostNoCallToAStandby(t *testing.T) {
	r := newRig("owner", room.Room{Owner: "owner"})
	ann := r.speaker(t, "ann")
	_ = r.record.SetMember("bob", "", room.Student)
	bob := r.put("bob", mirrored)
	bob.party.Leave()
	bob.party = r.offers.Join(negotiate.Config{Member: "bob", Layout: track.NewLayout(track.Microphone), Transport: bob.media.Transport()})
	offer, _ := r.nextOffer(bob)
	r.offer(bob, offer)
	r.record.Standby = "standby"

	r.Hello(bob, helloTo(offer, 200))
	r.SmallOffsetChanged(bob, 7)
	if r.wait(2 * announceEvery); len(r.linesTo(ann)) != 1 || len(r.sent(ann.channel, protocol.TypeRoster)) != 1 {
		t.Errorf("the other member has not had the lines and the roster: %v", r.actions)
	}
	if calls := emitted[CallStandby](r); len(calls) > 0 {
		t.Errorf("the standby was called with no news: %+v", calls)
	}
}
