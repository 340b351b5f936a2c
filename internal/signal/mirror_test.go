package signal

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
)

func TestStandbysLearnOfAThinUplinkButNotOfItsSmallChanges(t *testing.T) {
	s := &session{mirrored: true, party: &negotiate.Party{}}
	l := &lesson{hub: &Hub{config: Config{Relay: "owner"}}, sessions: []*session{s}}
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
	s := &session{mirrored: true, party: &negotiate.Party{}}
	l := &lesson{hub: &Hub{config: Config{Relay: "owner"}}, sessions: []*session{s}}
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
	s := &session{mirrored: true, party: &negotiate.Party{}}
	l := &lesson{hub: &Hub{config: Config{Relay: "owner"}}, sessions: []*session{s}}
	l.mirrorDownlink(s, media.Downlink{Bps: 700_000, Held: []media.HeldVideo{{From: "ann", Source: "camera", Paused: true}}})
	l.mirrorResumed(s, func() (media.Downlink, bool) { return media.Downlink{Bps: 2_000_000}, true })
	if told := l.mirrorFor("standby", nil).Guests[0].Downlink; told.Bps != 2_000_000 || len(told.Held) > 0 {
		t.Errorf("the standby is told %+v", told)
	}
}

// A client whose offer has stalled in TCP asks for the connection that this very offer brings.
func TestAReopenThatCrossesAnOfferEndsOnlyAConnectionThatTheAnswerLeavesOut(t *testing.T) {
	for _, entries := range [][]protocol.StandbySDP{nil, {{Relay: "standby", SDP: "v=0"}}} {
		hub := &Hub{config: Config{Relay: "owner"}}
		hub.closed.Store(true) // so no round runs by itself
		l := newLesson(hub, "maths")
		s := &session{lesson: l, mirrored: true, party: &negotiate.Party{}}
		s.negotiation = negotiation{id: 1, waiting: true, answers: map[string]string{}, reopens: map[string]bool{}}
		l.mu.Lock()
		l.record, l.sessions = room.Room{Owner: "owner", Standby: "standby"}, []*session{s}

		if l.reopen(s, "standby"); l.mirrorFor("standby", nil).Guests[0].Reopen {
			t.Error("the connection is ended while its offer is on the way")
		}
		if refusal := l.answer(s, protocol.Message{ID: 1, Standbys: entries}); refusal != nil {
			t.Fatal(refusal)
		}
		if reopened := l.mirrorFor("standby", map[*session]*protocol.Message{s: {}}).Guests[0].Reopen; reopened != (entries == nil) {
			t.Errorf("after an answer with %d entries, reopened = %v", len(entries), reopened)
		}
		l.mu.Unlock()
	}
}
