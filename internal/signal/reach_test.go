package signal

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

func TestReachIsProvenOnlyByRepliesThroughTwoConnections(t *testing.T) {
	const firstConnection = int((2*time.Second - unreachedAfter) / UnreachedEvery)
	ask := func(r *reach, now *time.Time, times int, every, sinceHeard time.Duration) (proven bool) {
		for range times {
			*now = now.Add(every)
			proven = r.proves(*now, sinceHeard) || proven
		}
		return proven
	}
	for name, c := range map[string]struct {
		pause, every, sinceHeard time.Duration
		proven                   bool
	}{
		"the next fails too":        {time.Second, UnreachedEvery, 0, true},
		"a later one does":          {time.Minute, UnreachedEvery, 0, false},
		"its own link is down":      {time.Second, UnreachedEvery, time.Second, false},
		"late questions in a bunch": {time.Second, time.Millisecond, 0, false},
	} {
		r, now := &reach{}, time.Now()
		if ask(r, &now, firstConnection, UnreachedEvery, 0) {
			t.Fatal("one connection is a proof")
		}
		if now = now.Add(c.pause); ask(r, &now, firstConnection, c.every, c.sinceHeard) != c.proven {
			t.Errorf("%s: proven is not %v", name, c.proven)
		}
	}
}

type deafDirectory struct{ Directory }

func (deafDirectory) Complained(string) {}

func TestThoseWhoReachOnlyTheStandbyMakeOneComplaintAndLeaveNobodyOut(t *testing.T) {
	l := &lesson{
		hub: &Hub{config: Config{Relay: "standby"}, Directory: deafDirectory{}}, complaints: map[string]complaint{},
		record:   room.Room{Owner: "owner", Standby: "standby", Complained: map[string]time.Time{"ann": time.Now()}},
		sessions: []*session{{claims: token.Claims{Member: "cat"}}},
	}
	if l.weighReach([]string{"ann", "bob"}, []string{"cat"}); len(l.complaints) > 0 {
		t.Errorf("cat reaches only the owner, and the complaints are %v", l.complaints)
	}
	l.weighReach([]string{"ann", "bob"}, nil)
	if _, isBobs := l.complaints["bob"]; !isBobs || len(l.complaints) != 1 {
		t.Errorf("ann has just been heeded, and the complaints are %v", l.complaints)
	}
}

func TestSignallingIsProvenOnlyByUnbrokenAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		pause, sinceHeard time.Duration
		proven            bool
	}{
		"it goes on answering":       {0, 0, true},
		"it replaces its socket":     {0, time.Second, true},
		"its own link is down":       {0, 3 * time.Second, false},
		"the asker hears it between": {unsignalledAfter, 0, false},
	} {
		g, now := &signalling{}, time.Now()
		ask := func() (proven bool) {
			for end := now.Add(ProofTakes * 2 / 3); now.Before(end); now = now.Add(UnreachedEvery) {
				proven = g.proves(now, 0) || proven
			}
			return proven
		}
		if ask() {
			t.Fatal("it is proven too soon")
		}
		now = now.Add(c.pause)
		if g.proves(now, c.sinceHeard); ask() != c.proven {
			t.Errorf("%s: proven is not %v", name, c.proven)
		}
	}
}

func TestOneMemberIsAWitnessOnlyAgainstARelayThatHasLongHeardNobody(t *testing.T) {
	s := &session{claims: token.Claims{Member: "ann"}}
	s.signalling.askedAt, s.signalling.answersSince = time.Now().Add(time.Hour), time.Now().Add(-ProofTakes)
	l := &lesson{sessions: []*session{s}}
	for quiet, want := range map[time.Duration]int{loneWitnessAfter / 2: 0, loneWitnessAfter: 1} {
		s.signalling.heard.mark()
		if proven := l.signalledBy(Unreached{Unsignalled: []string{"ann", "bob"}, Quiet: quiet}); len(proven) != want {
			t.Errorf("after %v, the witnesses are %v", quiet, proven)
		}
	}
}
