package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestThoseWhoReachOnlyTheStandbyMakeOneComplaintAndLeaveNobodyOut(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "owner", Standby: "standby", Complained: map[string]time.Time{"ann": dawn}})
	l.put("cat", mirrored)
	if l.weighReach([]string{"ann", "bob"}, []string{"cat"}); len(l.complaints) > 0 {
		t.Errorf("cat reaches only the owner, and the complaints are %v", l.complaints)
	}
	l.weighReach([]string{"ann", "bob"}, nil)
	if _, isBobs := l.complaints["bob"]; !isBobs || len(l.complaints) != 1 {
		t.Errorf("ann has just been heeded, and the complaints are %v", l.complaints)
	}
}

func TestOneMemberIsAWitnessOnlyAgainstARelayThatHasLongHeardNobody(t *testing.T) {
	for quiet, want := range map[time.Duration]int{reach.LoneWitnessAfter / 2: 0, reach.LoneWitnessAfter: 1} {
		l := newRig("standby", room.Room{})
		s := l.put("ann", mirrored)
		var proven []string
		for range reach.DialLasts/reach.UnreachedEvery + 1 {
			l.wait(reach.UnreachedEvery)
			proven = l.signalledBy(Unreached{Unsignalled: []string{"ann", "bob"}, Quiet: quiet})
			pings := emitted[Ping](l)
			l.Pong(s.channel, pings[len(pings)-1].ID, true)
		}
		if len(proven) != want {
			t.Errorf("after %v, the witnesses are %v", quiet, proven)
		}
	}
}

func TestAMemberWhoIsSilentHereTooProvesNothingAgainstTheAsker(t *testing.T) {
	for _, c := range []struct {
		silence           time.Duration
		media, signalling bool
	}{{0, true, true}, {time.Second, false, true}, {3 * time.Second, false, false}} {
		l := newRig("standby", room.Room{})
		s := l.put("ann", mirrored)
		s.stage, s.media.(*fakePeer).contact.SinceAny = connected, c.silence
		var reached, signalled []string
		for range reach.DialLasts/reach.UnreachedEvery + 1 {
			l.wait(reach.UnreachedEvery)
			s.heardAt = l.now.Add(-c.silence)
			reached = l.reachedBy([]string{"ann"})
			signalled = l.signalledBy(Unreached{Unsignalled: []string{"ann"}, Quiet: reach.LoneWitnessAfter})
		}
		if len(reached) > 0 != c.media || len(signalled) > 0 != c.signalling {
			t.Errorf("last heard %v ago: media is proven by %v, and signalling by %v", c.silence, reached, signalled)
		}
	}
}

func TestAReplyCountsHoweverLateTheNextQuestionComes(t *testing.T) {
	for _, late := range []time.Duration{0, 5 * time.Millisecond, 400 * time.Millisecond} {
		l := newRig("standby", room.Room{})
		s, gap := l.put("ann", mirrored), reach.UnreachedEvery+late
		s.stage, s.media.(*fakePeer).contact.SinceAny = connected, gap-time.Millisecond
		for question := 1; question <= 11; question++ {
			if l.wait(gap); len(l.reachedBy([]string{"ann"})) > 0 != (question == 11) {
				t.Errorf("questions that are %v late: wrong at number %d", late, question)
			}
		}
	}
}

func TestAQuietRoomsPingsGoWithItsQualityMessages(t *testing.T) {
	const upkeeps = 10
	p := newPair(t)
	c := p.connect()
	c.session.media.(*fakePeer).stats.MediaBytes = 1
	pings, announced := 0, 0
	for range upkeeps * upkeepEvery / reach.UnreachedEvery {
		p.a.wait(reach.UnreachedEvery)
		for _, ping := range emitted[Ping](p.a)[pings:] {
			p.a.Pong(c, ping.ID, true)
			pings++
		}
		if question, _ := p.a.Ask(false, Quiet{Room: time.Hour, Relay: time.Hour}); len(question.Unsignalled) > 0 {
			t.Fatal("a channel that answers is taken for dead")
		}
	}
	for _, m := range p.a.sent(c, protocol.TypeQuality) {
		if m.BeforePing {
			announced++
		}
	}
	if pings != upkeeps || announced != pings {
		t.Errorf("%d upkeeps made %d pings, of which %d went with a message", upkeeps, pings, announced)
	}
}
