package signal

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/token"
)

type complaints struct {
	Directory
	count int
}

func (c *complaints) Complained(string) { c.count++ }

func TestAMemberWhoseDialHasJustReachedTheOwnerCannotBlameIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, heeded := &Hub{config: Config{Relay: "standby"}}, &complaints{}
		hub.Directory = heeded
		l := &lesson{hub: hub, record: room.Room{Owner: "owner", Standby: "standby"}, complaints: map[string]complaint{}}
		l.sessions = []*session{{claims: token.Claims{Member: "ann"}, dialledOwner: time.Now()}}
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
			time.Sleep(step.after)
			if l.noteUnreached(step.member, step.owner); heeded.count != step.count {
				t.Errorf("%+v: %d complaints", step, heeded.count)
			}
		}
	})
}

func TestOnlyRepliesWithinOneSpellOfTheOwnersSilenceMakeAComplaint(t *testing.T) {
	var d doubt
	now, replies := time.Now(), uint64(100)
	spell := func(reports int, repliesEach uint64) (proven bool) {
		for range reports {
			now, replies = now.Add(UnheardEvery), replies+repliesEach
			proven = d.proves(now, shard.Contact{Replies: replies, SinceAny: unheardAfter}) || proven
		}
		now = now.Add(unheardAfter) // the least for which an owner that hears the client says nothing
		return proven
	}
	if spell(50, 0) {
		t.Error("the client's own outage blames the owner")
	}
	for range 10 {
		if spell(5, 1) {
			t.Fatal("short spells add up, though the standby missed the client too")
		}
	}
	if !spell(10, 1) {
		t.Error("400 ms in which only the standby is answered prove nothing")
	}
}

func TestTheOwnerGetsTimeToFollowAnAddressThatTheStandbyFollowedFirst(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		lasted, sinceMove time.Duration
		awaits            bool
	}{
		{time.Second, 500 * time.Millisecond, true},
		{2 * time.Second, 500 * time.Millisecond, false},
		{500 * time.Millisecond, time.Second, false}, // the owner has heard it since
	} {
		var d doubt
		for now := began; now.Sub(began) < c.lasted; now = now.Add(UnheardEvery) {
			d.proves(now, shard.Contact{})
		}
		if d.awaitsOwner(began.Add(c.lasted), c.sinceMove) != c.awaits {
			t.Errorf("%+v", c)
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
		l := &lesson{
			hub:    &Hub{config: Config{Relay: "standby"}, Directory: &complaints{}},
			record: room.Room{Standby: "standby", Clients: []string{"1", "2", "3"}}, complaints: map[string]complaint{},
			unheardAt: time.Now(),
		}
		s := &session{claims: token.Claims{Member: "ann"}}
		for replies := range provingReplies + c.thenFor {
			unheard := c.first
			if replies >= provingReplies {
				unheard = c.then
			}
			l.unheardAt = l.unheardAt.Add(UnheardEvery)
			l.weighReplies(s, shard.Contact{Replies: replies}, unheard)
		}
		if got := slices.Sorted(maps.Keys(l.complaints)); !slices.Equal(got, c.want) {
			t.Errorf("%s: complaints of %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyThePresentOwnersWordOnItsClientsCounts(t *testing.T) {
	l := &lesson{record: room.Room{Owner: "successor"}}
	hub := &Hub{lessons: map[string]*lesson{"maths": l}}
	for _, from := range []string{"former", "successor"} {
		if hub.TellUnheard(from, map[string][]string{"maths": {"ann"}}, true); l.unheardAt.IsZero() != (from == "former") {
			t.Errorf("the word of %s: noted at %v", from, l.unheardAt)
		}
	}
}

func TestRepliesThatProvedOneOwnerDeafSayNothingOfTheNext(t *testing.T) {
	heeded, s := &complaints{}, &session{}
	l := &lesson{
		hub: &Hub{config: Config{Relay: "standby"}, Directory: heeded}, sessions: []*session{s}, complaints: map[string]complaint{},
		record: room.Room{Owner: "first", Standby: "standby", Epoch: 1}, unheardAt: time.Now(),
	}
	l.weighReplies(s, shard.Contact{}, nil)
	old := l.record
	l.record.Owner, l.record.Epoch = "next", 2
	l.forgetSince(old)
	if l.weighReplies(s, shard.Contact{Replies: provingReplies}, nil); heeded.count > 0 {
		t.Error("the next owner's first report of a gap blames it")
	}
}

func TestCopiesOfTheOwnersWordCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lesson{record: room.Room{Owner: "owner"}}
		hub := &Hub{lessons: map[string]*lesson{"maths": l}}
		for _, step := range []struct {
			after  time.Duration
			counts bool
		}{{0, true}, {time.Millisecond, false}, {UnheardEvery / 2, true}} {
			time.Sleep(step.after)
			if hub.TellUnheard("owner", map[string][]string{"maths": {"ann"}}, true); l.unheardAt.Equal(time.Now()) != step.counts {
				t.Errorf("%+v", step)
			}
		}
	})
}

func TestAClientsOwnOutageIsNoComplaintThoughTheStandbyHearsItsEndFirst(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		tunnelled bool
		// The standby is answered from back on, and the owner reports until ownerBack. Both count from its first report.
		back, ownerBack, provenBy time.Duration
	}{
		"it has to dial the owner again":      {false, 5750 * ms, 9000 * ms, 0},
		"and the owner is cut meanwhile":      {false, 5750 * ms, time.Minute, 12 * time.Second},
		"TURN repeats to the owner later":     {true, 720 * ms, 1450 * ms, 0},
		"after a short outage too":            {true, 280 * ms, 520 * ms, 0},
		"the owner is cut":                    {false, 200 * ms, time.Minute, 480 * ms},
		"the owner is cut from one with TURN": {true, 200 * ms, time.Minute, 1100 * ms},
	} {
		var d doubt
		var provenAt time.Duration
		began, contact := time.Now(), shard.Contact{Tunnelled: test.tunnelled, SinceAny: time.Hour}
		for at := time.Duration(0); at < test.ownerBack && provenAt == 0; at += UnheardEvery {
			if at >= test.back {
				if contact.SinceAny, contact.Replies = 0, contact.Replies+1; test.tunnelled {
					contact.Replies = uint64(at / UnheardEvery) // it has held the earlier probes
				}
			}
			if d.proves(began.Add(at), contact) {
				provenAt = at
			}
		}
		if provenAt > test.provenBy || provenAt == 0 && test.provenBy > 0 {
			t.Errorf("%s: proven after %v", name, provenAt)
		}
	}
}

type searches struct{ complaints }

func (*searches) Searched(string) {}

func TestAClientsWordThatItIsSearchingStandsForAWhileAndIsNoComplaint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard, k := &searches{}, &socket{}
		l := &lesson{hub: &Hub{config: Config{Relay: "standby"}, Directory: heard}, record: room.Room{Owner: "owner", Standby: "standby", Epoch: 1}}
		s := &session{lesson: l, socket: k}
		s.handle(k, protocol.Message{Type: protocol.TypeSearching})
		for _, want := range []bool{true, false} {
			time.Sleep(dialLasts * 2 / 3)
			l.mu.Lock()
			if l.stands(s.search.complaint) != want || heard.count > 0 {
				t.Errorf("want it to stand = %v, and no complaint; got %d", want, heard.count)
			}
			l.mu.Unlock()
		}
	})
}

func TestAnOutageIsNoComplaintThoughReportsComeLateAndTheOthersGoQuietAtItsEnd(t *testing.T) {
	heard := &complaints{}
	l := &lesson{
		hub:    &Hub{config: Config{Relay: "standby"}, Directory: heard},
		record: room.Room{Standby: "standby", Clients: []string{"1", "2"}}, complaints: map[string]complaint{},
	}
	s, began := &session{claims: token.Claims{Member: "ann"}}, time.Now()
	contact, unheard := shard.Contact{SinceAny: time.Hour}, []string{"ann"}
	for at := time.Duration(0); at < 7*time.Second; at += UnheardEvery {
		if at >= 5*time.Second {
			contact, unheard = shard.Contact{Replies: contact.Replies + 1}, []string{"ann", "bob"}
		}
		if l.unheardAt = began.Add(at); at%(2*time.Second) < 1700*time.Millisecond {
			l.weighReplies(s, contact, unheard)
		}
	}
	if heard.count > 0 {
		t.Errorf("%d complaints", heard.count)
	}
}
