package lesson

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// provingReplies to a standby alone make a complaint.
const provingReplies = 7

// report gives the lesson its owner's report, while a member has given so many replies.
func (l *rig) report(s *Session, replies uint64, unheard ...string) {
	peer := s.media.(*fakePeer)
	peer.contact, peer.carried = reach.Contact{Replies: replies, SinceMove: time.Hour}, true
	l.TellUnheard(l.record.Owner, unheard)
}

func TestAMemberWhoseDialHasJustReachedTheOwnerCannotBlameIt(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "owner", Standby: "standby"})
	l.put("ann", mirrored).dialledOwner = l.now
	for _, step := range []struct {
		after         time.Duration
		member, owner string
		count         int
	}{
		{4 * time.Second, "ann", "owner", 0},
		{0, "bob", "an earlier owner", 0},
		{0, "bob", "owner", 1},
		{3 * time.Second, "ann", "owner", 2},
	} {
		l.wait(step.after)
		if l.noteUnreached(step.member, step.owner); len(emitted[Complained](l)) != step.count {
			t.Errorf("%+v: %d complaints", step, len(emitted[Complained](l)))
		}
	}
}

func TestOneMembersRepliesSpeakForAllOnlyIfTheOwnerHasHeardNobodyThroughout(t *testing.T) {
	ann, everyone := []string{"ann"}, []string{"ann", "bob", "cat"}
	for name, c := range map[string]struct {
		first, then []string // whom the owner does not hear
		thenFor     uint64   // reports
		want        []string
	}{
		"the owner hears nobody":       {everyone, everyone, 1, everyone},
		"it still hears one":           {everyone[:2], everyone[:2], 1, ann},
		"the others have a short gap":  {ann, everyone, provingReplies, ann},
		"the others then stay unheard": {ann, everyone, provingReplies + 1, everyone},
	} {
		l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2", "3"}})
		s := l.put("ann", mirrored)
		for replies := range provingReplies + c.thenFor {
			unheard := c.first
			if replies >= provingReplies {
				unheard = c.then
			}
			l.wait(reach.UnheardEvery)
			l.report(s, replies, unheard...)
		}
		if got := slices.Sorted(maps.Keys(l.complaints)); !slices.Equal(got, c.want) {
			t.Errorf("%s: complaints of %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyThePresentOwnersReportOnItsClientsCounts(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "successor", Standby: "standby", Clients: []string{"1"}})
	for _, from := range []string{"former", "successor"} {
		for range time.Second / reach.UnheardEvery {
			l.wait(reach.UnheardEvery)
			l.deafness.searched = true
			l.TellUnheard(from, []string{"ann"})
		}
		if (len(l.complaints) == 0) != (from == "former") {
			t.Errorf("the reports of %s made the complaints %v", from, l.complaints)
		}
	}
}

func TestRepliesThatProvedOneOwnerDeafSayNothingOfTheNext(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "first", Standby: "standby", Epoch: 1})
	s := l.put("ann", mirrored)
	_ = l.record.SetMember("ann", "", room.Student)
	s.claims.Incarnation = l.record.Members[0].Incarnation
	l.report(s, 0, "ann")
	for replies := range uint64(provingReplies) {
		l.wait(reach.UnheardEvery)
		l.report(s, replies, "ann")
	}
	next := l.record
	next.Owner, next.Epoch = "next", 2
	l.Apply(next, protocol.Route{})
	l.wait(reach.UnheardEvery)
	if l.report(s, provingReplies, "ann"); len(emitted[Complained](l)) > 0 {
		t.Error("the next owner's first report of a gap blames it")
	}
}

func TestAClientsMessageThatItIsSearchingStandsForAWhileAndIsNoComplaint(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "owner", Standby: "standby", Epoch: 1})
	s := l.put("ann", mirrored)
	l.Receive(s.channel, protocol.Message{Type: protocol.TypeSearching})
	for _, want := range []bool{true, false} {
		l.wait(reach.DialLasts * 2 / 3)
		if l.stands(s.evidence.search.complaint) != want || len(emitted[Complained](l)) > 0 {
			t.Errorf("want it to stand = %v, and no complaint; got %d", want, len(emitted[Complained](l)))
		}
	}
}

func TestAnOutageIsNoComplaintThoughReportsComeLateAndTheOthersGoQuietAtItsEnd(t *testing.T) {
	l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
	s := l.put("ann", mirrored)
	replies, unheard := uint64(0), []string{"ann"}
	for at := time.Duration(0); at < 7*time.Second; at += reach.UnheardEvery {
		if at >= 5*time.Second {
			replies, unheard = replies+1, []string{"ann", "bob"}
		}
		if l.SetTime(dawn.Add(at)); at%(2*time.Second) < 1700*time.Millisecond {
			l.report(s, replies, unheard...)
		}
	}
	if len(emitted[Complained](l)) > 0 {
		t.Errorf("%d complaints", len(emitted[Complained](l)))
	}
}

func TestTroubleOfOneMembersMediaFlowIsNoComplaint(t *testing.T) {
	ann, both := []string{"ann"}, []string{"ann", "bob"}
	for name, c := range map[string]struct {
		troubled          []string
		tunnelled, queued bool
		lasts             time.Duration
		complains         bool
	}{
		"one stalled TURN connection": {ann, true, false, 1500 * time.Millisecond, false},
		"one that stays cut":          {ann, true, false, 2 * time.Second, true},
		"everybody's":                 {both, true, false, 1500 * time.Millisecond, true},
		"one flow's full queue":       {ann, false, true, 10 * time.Second, false},
		"a loss with no queue":        {ann, false, false, 2 * time.Second, true},
		"the owner's full queue":      {both, false, true, 2 * time.Second, true},
	} {
		l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
		l.put("ann", mirrored)
		l.put("bob", mirrored)
		for turn := range int(c.lasts / reach.UnheardEvery) {
			l.SetTime(l.now.Add(reach.UnheardEvery))
			counts := map[string]reach.Count{}
			for _, member := range c.troubled {
				peer := peerOf(l, member)
				peer.contact, peer.carried = reach.Contact{Replies: uint64(turn), SinceMove: time.Hour, Tunnelled: c.tunnelled}, true
				counts[member] = reach.Count{Probes: turn, Replies: turn / 4, Queued: c.queued}
			}
			if c.tunnelled {
				l.TellUnheard(l.record.Owner, c.troubled)
			} else {
				l.TellLossy(l.record.Owner, counts)
			}
		}
		if got := len(emitted[Complained](l)) > 0; got != c.complains {
			t.Errorf("%s: complaint = %v", name, got)
		}
	}
}

func TestShortStallsOnTURNAddUpOnlyIfTwoMembersHaveThemWithTheOwnerAlone(t *testing.T) {
	const period, unreported = 20, 9 // turns. A stall of 700 ms is reported from 250 ms on.
	ann, both := []string{"ann"}, []string{"ann", "bob"}
	for name, c := range map[string]struct {
		stalled, want []string
		turns, deaf   int // the standby has no reply to the first deaf reports of each stall
	}{
		"the owner's flap":       {both, both, 50, 1},
		"one member's":           {ann, nil, 500, 1},
		"a flap that they share": {both, nil, 500, 8},
		"one stall":              {both, nil, period, 1},
	} {
		l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
		for _, member := range both {
			l.put(member, mirrored).media = &fakePeer{carried: true, contact: reach.Contact{SinceMove: time.Hour, Tunnelled: true}}
		}
		for turn := range c.turns {
			if l.SetTime(l.now.Add(reach.UnheardEvery)); turn%period < unreported {
				continue
			}
			for _, member := range c.stalled {
				if turn%period >= unreported+c.deaf {
					peerOf(l, member).contact.Replies++
				}
			}
			l.TellUnheard(l.record.Owner, c.stalled)
		}
		if got := len(emitted[Complained](l)) > 0; got != (c.want != nil) || got && len(l.complaints) != len(c.want) {
			t.Errorf("%s: complained = %v, and the complaints are %v", name, got, l.complaints)
		}
	}
}

// A lossy link stalls each of its connections now and then, so some of its stalls miss the standby's by chance.
func TestLossyMembersOnTURNMustStallForLongerToMoveARoom(t *testing.T) {
	const period, unreported = 20, 9 // turns
	both := []string{"ann", "bob"}
	for name, c := range map[string]struct {
		lossyAgo  time.Duration
		stalls    int
		complains bool
	}{
		"chance":           {40 * time.Second, 3, false},
		"the owner's flap": {40 * time.Second, 5, true},
		"no longer lossy":  {70 * time.Second, 3, true},
		"only now lossy":   {0, 3, false},
	} {
		l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
		for _, member := range both {
			l.put(member, mirrored).media = &fakePeer{carried: true, contact: reach.Contact{SinceMove: time.Hour, Tunnelled: true}}
		}
		stall := func(deaf int) {
			for turn := range period {
				if l.SetTime(l.now.Add(reach.UnheardEvery)); turn >= unreported+deaf {
					peerOf(l, "ann").contact.Replies++
					peerOf(l, "bob").contact.Replies++
				}
				if turn >= unreported {
					l.TellUnheard(l.record.Owner, both)
				}
			}
		}
		if c.lossyAgo > 0 {
			stall(9)
		}
		l.SetTime(l.now.Add(c.lossyAgo))
		for range c.stalls {
			stall(1)
		}
		check := func(t testing.TB) {
			if got := len(emitted[Complained](l)) > 0; got != c.complains {
				t.Errorf("%s: complaint = %v", name, got)
			}
		}
		if c.lossyAgo > 0 {
			check(t)
		} else {
			t.Run(name, func(t *testing.T) { knownbug.Expect(t, "lossy-turn-members-move-rooms", check) })
		}
	}
}
