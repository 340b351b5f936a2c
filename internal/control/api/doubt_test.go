package api

import (
	"net/http"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// repeated makes a call with no deadline until it is not unavailable, as the manual says.
func (r *rig) repeated(route, body string) {
	r.t.Helper()
	for range 20 {
		if status, answer := r.raw(route, body); status/100 == 2 {
			return
		} else if status != http.StatusServiceUnavailable {
			r.t.Fatalf("%s got %d %s", route, status, answer)
		}
	}
	r.t.Fatalf("%s is refused every time", route)
}

const annsPath, putRoomA = " /v1/rooms/a/members/ann", "PUT /v1/rooms/a"

// The manual's own lines call curl once, with no deadline.
func TestOnePlainCallLiftsARestriction(t *testing.T) {
	r := newNewestRig(t)
	must(t, errOf(r.putList("a", Member{ID: "ann", Role: room.Tutor})))
	for _, calls := range [][3]string{
		{"PATCH" + annsPath, `{"may_publish":[]}`, `{"may_publish":["microphone"]}`},
		{"PATCH" + annsPath, `{"waiting":true}`, `{"waiting":false}`},
		{"PUT" + annsPath, `{"role":"student"}`, `{"role":"tutor"}`},
		{putRoomA, `{"needs_tutor":true}`, `{"needs_tutor":false}`},
		{putRoomA, `{"closes":"2998-01-01T00:00:00Z"}`, `{"closes":"2999-01-01T00:00:00Z"}`},
	} {
		r.expect(calls[0], calls[1], http.StatusOK)
		r.expect(calls[0], calls[2], http.StatusOK)
	}
}

func TestAHeldCallWithNoDeadlineUndoesNoMute(t *testing.T) {
	r := newNewestRig(t)
	must(t, r.make(modelCall{"list", "ann"}, r.Client))
	held := func() { r.raw("PATCH"+annsPath, `{"may_publish":["microphone"]}`) }
	must(t, r.make(modelCall{"mute", "ann"}, r.Client))
	held()
	muted := r.model()["ann"]
	knownbug.Tolerate(t, "held-call-without-deadline", func(t testing.TB) { // a slow store refuses it
		if !muted {
			t.Error("the mute is undone")
		}
	})
}

func TestAHeldCallWithNoDeadlineUndoesNoRemoval(t *testing.T) {
	for name, calls := range map[string][4]string{
		"a removal":    {"DELETE" + annsPath, ``, "PUT" + annsPath, `{}`},
		"a list":       {putRoomA, `{"members":[]}`, putRoomA, `{"members":[{"id":"ann"}]}`},
		"a precaution": {"DELETE" + annsPath + "2", ``, "PUT" + annsPath + "2", `{}`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newNewestRig(t)
			must(t, errOf(r.putList("a", Member{ID: "ann", Role: room.Tutor})))
			for range 2 { // the first round's refusal must not vouch for the second's call
				r.repeated(calls[0], calls[1])
				want, err := r.read()
				must(t, err)
				status, _ := r.raw(calls[2], calls[3])
				if got, err := r.read(); status != http.StatusServiceUnavailable || !reflect.DeepEqual(got, want) {
					t.Fatalf("the held call got %d, and left %+v, %v", status, got, err)
				}
				r.repeated(calls[2], calls[3])
			}
		})
	}
}

func TestOnlyATryThatCanHaveFollowedTheRefusalIsItsRepeat(t *testing.T) {
	for later, passes := range map[time.Duration]bool{0: false, 400 * time.Millisecond: false, doubtFor: true, 20 * time.Minute: true} {
		if got := secondTryPasses(t, later); got != passes {
			t.Errorf("a second try after %v passes: %v", later, got)
		}
	}
}

func TestTwoHeldTriesThatArriveSecondsApartUndoNoRemoval(t *testing.T) {
	passes := secondTryPasses(t, 5*time.Second)
	knownbug.Expect(t, "held-call-without-deadline", func(t testing.TB) {
		if passes {
			t.Error("the second passes for a repeat")
		}
	})
}

func secondTryPasses(t *testing.T, later time.Duration) (passes bool) {
	synctest.Test(t, func(t *testing.T) {
		free, record := room.Room{Revision: 1, Members: []room.Member{{ID: "ann"}}}, room.Room{Revision: 2}
		record.NoteRulings(free, "ann", false, time.Now())
		if !(&call{arrived: time.Now()}).noteDoubts(&record, free, time.Now()) {
			t.Error("the first try passes")
		}
		time.Sleep(later)
		passes = !(&call{arrived: time.Now(), id: "with a new body"}).noteDoubts(&record, free, time.Now())
	})
	return passes
}
