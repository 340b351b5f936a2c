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
