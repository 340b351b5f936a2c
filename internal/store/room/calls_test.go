package room

import (
	"fmt"
	"testing"
	"time"
)

func TestALateCopyDoesNotBackdateItsCall(t *testing.T) {
	now := time.Now()
	var calls Calls
	calls.Note(Call{ID: "a", Sent: now.Add(-time.Second)}, now)
	calls.Note(Call{ID: "a", Sent: now.Add(-3 * time.Second)}, now)
	if !calls.RivalBetween(Call{ID: "b"}, now.Add(-2*time.Second), now) {
		t.Errorf("a call from between the copies has no rival in %+v", calls)
	}
}

func TestRefusalsAndChangesDoNotPushEachOtherOut(t *testing.T) {
	now := time.Now()
	for _, refused := range []bool{false, true} {
		var calls Calls
		calls.Note(Call{ID: "first", Sent: now, Refused: !refused}, now)
		for i := range 3 * maxCalls {
			calls.Note(Call{ID: fmt.Sprint(i), Sent: now, Refused: refused}, now)
		}
		if !calls.Has("first") || !calls.Has(fmt.Sprint(2*maxCalls)) || len(calls) != maxCalls+1 {
			t.Errorf("kept %+v", calls)
		}
	}
}

func TestAForgottenChangeStillBarsEarlierCalls(t *testing.T) {
	now := time.Now()
	removed, held := now.Add(-2*time.Second), Call{ID: "held", Part: "members/ann"}
	for name, sent := range map[string]time.Time{"later": now.Add(-time.Second), "held too": now.Add(-4 * time.Second)} {
		var calls Calls
		calls.Note(Call{ID: "removal", Part: held.Part, Sent: removed}, now)
		for i := range 3 * maxCalls {
			calls.Note(Call{ID: fmt.Sprint(i % (maxCalls + i/(2*maxCalls))), Part: "budget", Sent: sent}, now)
			if !calls.RivalBetween(held, removed.Add(-time.Second), now) {
				t.Fatalf("after %d changes that were %s, the removal can be undone", i+1, name)
			}
		}
		if calls.RivalBetween(held, now.Add(-time.Second/2), now) {
			t.Errorf("changes that were %s bar a call that followed them all", name)
		}
	}
}
