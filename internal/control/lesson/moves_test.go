package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARoomThatHasComeBackMovesOnlyToAStandbyThatAllHaveTried(t *testing.T) {
	p := newPair(t)
	p.connect()
	t.Run("and so does any other", func(t *testing.T) {
		knownbug.Expect(t, "proxy-move-strands-members", func(t testing.TB) {
			if !slices.Contains(p.a.questionWithoutSockets().Reached, "ann") {
				t.Error("she may be moved to a standby that only she cannot reach")
			}
		})
	})
	p.write(func(r *room.Room) { r.Promote("b", 2) })
	p.write(func(r *room.Room) { r.Former = nil; r.SetStandbys([]string{"a"}) })
	p.write(func(r *room.Room) { r.Promote("a", 3) })
	if question := p.a.questionWithoutSockets(); len(question.Unsignalled) != 1 || !slices.Contains(question.Reached, "ann") {
		t.Errorf("the owner asks %+v", question)
	}
}

func (r *rig) questionWithoutSockets() (question Unreached) {
	for range 2 * reach.UnsignalledAfter / reach.UnreachedEvery {
		r.SetTime(r.now.Add(reach.UnreachedEvery))
		question, _ = r.Ask(false, Quiet{time.Minute, time.Minute})
	}
	return question
}

func TestOnlyAnOwnerThatHasJustLostEverybodyAndHasNoWarmStandbyPromptsASearch(t *testing.T) {
	for name, c := range map[string]struct {
		ann, bob      time.Duration // their silences
		warm, prompts bool
	}{
		"it hears nobody":     {time.Second, time.Second, false, true},
		"it hears one":        {time.Second, 0, false, false},
		"its standby is warm": {time.Second, time.Second, true, false},
		"they have gone":      {5 * time.Second, 5 * time.Second, false, false},
	} {
		l := newRig("a", room.Room{Owner: "a", Standby: "b"})
		l.media, l.mirroring.standbys = &fakeMedia{}, []*standby{{name: "b", warm: c.warm}}
		for member, silence := range map[string]time.Duration{"ann": c.ann, "bob": c.bob} {
			l.put(member, mirrored).media = &fakePeer{carried: true, contact: reach.Contact{SinceAny: silence}}
		}
		l.Ask(false, Quiet{})
		if got := len(l.sent(l.sessionOf("ann").channel, protocol.TypeIsolated)) > 0; got != c.prompts {
			t.Errorf("%s: prompted = %v", name, got)
		}
	}
}

func TestAFirewallThatCutsOneMembersMediaFlowMovesNoRoom(t *testing.T) {
	l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
	s, _ := l.put("ann", mirrored), l.put("bob", mirrored)
	for replies := range uint64(3 * time.Second / reach.UnheardEvery) {
		l.SetTime(l.now.Add(reach.UnheardEvery))
		l.report(s, replies, "ann")
	}
	knownbug.Expect(t, "own-trouble-moves-a-room", func(t testing.TB) {
		if len(emitted[Complained](l)) > 0 {
			t.Error("the standby blames the owner")
		}
	})
}
