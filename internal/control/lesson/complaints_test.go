package lesson

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// provingReplies to a standby alone make a complaint.
const provingReplies = 7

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
			l.weighReplies(s, reach.Contact{Replies: replies}, unheard)
		}
		if got := slices.Sorted(maps.Keys(l.complaints)); !slices.Equal(got, c.want) {
			t.Errorf("%s: complaints of %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyThePresentOwnersReportOnItsClientsCounts(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "successor"})
	for _, from := range []string{"former", "successor"} {
		if l.TellUnheard(from, []string{"ann"}, true); l.unheardAt.IsZero() != (from == "former") {
			t.Errorf("the report of %s: noted at %v", from, l.unheardAt)
		}
	}
}

func TestRepliesThatProvedOneOwnerDeafSayNothingOfTheNext(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "first", Standby: "standby", Epoch: 1})
	s := l.put("ann", mirrored)
	_ = l.record.SetMember("ann", "", room.Student)
	s.claims.Incarnation = l.record.Members[0].Incarnation
	l.weighReplies(s, reach.Contact{}, nil)
	next := l.record
	next.Owner, next.Epoch = "next", 2
	l.Apply(next, protocol.Route{})
	if l.weighReplies(s, reach.Contact{Replies: provingReplies}, nil); len(emitted[Complained](l)) > 0 {
		t.Error("the next owner's first report of a gap blames it")
	}
}

func TestCopiesOfTheOwnersReportCountOnce(t *testing.T) {
	l := newRig("standby", room.Room{Owner: "owner"})
	for _, step := range []struct {
		after  time.Duration
		counts bool
	}{{0, true}, {time.Millisecond, false}, {reach.UnheardEvery / 2, true}} {
		l.wait(step.after)
		if l.TellUnheard("owner", []string{"ann"}, true); l.unheardAt.Equal(l.now) != step.counts {
			t.Errorf("%+v", step)
		}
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
	contact, unheard := reach.Contact{SinceAny: time.Hour}, []string{"ann"}
	for at := time.Duration(0); at < 7*time.Second; at += reach.UnheardEvery {
		if at >= 5*time.Second {
			contact, unheard = reach.Contact{Replies: contact.Replies + 1}, []string{"ann", "bob"}
		}
		if l.SetTime(dawn.Add(at)); at%(2*time.Second) < 1700*time.Millisecond {
			l.weighReplies(s, contact, unheard)
		}
	}
	if len(emitted[Complained](l)) > 0 {
		t.Errorf("%d complaints", len(emitted[Complained](l)))
	}
}
