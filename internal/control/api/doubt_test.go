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

func TestAHeldCallWithNoDeadlineLiftsNoRestriction(t *testing.T) {
	const ann, whole = " /v1/rooms/a/members/ann", "PUT /v1/rooms/a"
	for name, calls := range map[string][4]string{
		"a mute":           {"PATCH" + ann, `{"may_publish":[]}`, "PATCH" + ann, `{"may_publish":["microphone"]}`},
		"the waiting room": {"PATCH" + ann, `{"waiting":true}`, "PATCH" + ann, `{"waiting":false}`},
		"a removal":        {"DELETE" + ann, ``, "PUT" + ann, `{}`},
		"a list":           {whole, `{"members":[]}`, whole, `{"members":[{"id":"ann"}]}`},
		"a precaution":     {"DELETE" + ann + "2", ``, "PUT" + ann + "2", `{}`},
		"a demotion":       {"PUT" + ann, `{"role":"student"}`, "PUT" + ann, `{"role":"tutor"}`},
		"supervision":      {whole, `{"needs_tutor":true}`, whole, `{"needs_tutor":false}`},
		"a closing":        {whole, `{"closes":"2020-01-01T00:00:00Z"}`, whole, `{"closes":"2999-01-01T00:00:00Z"}`},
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
	for later, passes := range map[time.Duration]bool{0: false, 400 * time.Millisecond: false, doubtFor: true, 2 * time.Minute: false} {
		if got := secondTryPasses(t, later); got != passes {
			t.Errorf("a second try after %v passes: %v", later, got)
		}
	}
}

func TestTwoHeldTriesThatArriveSecondsApartLiftNoRestriction(t *testing.T) {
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
		if !(&call{arrived: time.Now()}).isDoubted(&record, free, time.Now()) {
			t.Error("the first try passes")
		}
		time.Sleep(later)
		passes = !(&call{arrived: time.Now()}).isDoubted(&record, free, time.Now())
	})
	return passes
}
