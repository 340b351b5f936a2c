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
