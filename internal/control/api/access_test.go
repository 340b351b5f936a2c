package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// newRigWithRoom has the room "a".
func newRigWithRoom(t *testing.T) *rig {
	r := newRig(t)
	r.lesson("a")
	return r
}

// expect makes a call whose answer must have each of some texts.
func (r *rig) expect(route, body string, status int, texts ...string) {
	r.t.Helper()
	got, answer := r.raw(route, body)
	for _, text := range append(texts, "") {
		if got != status || !strings.Contains(answer, text) {
			r.t.Errorf("%s %s: got %d %s, want %d with %s", route, body, got, answer, status, text)
			return
		}
	}
}

const pupil = " /v1/rooms/a/members/pupil"

func TestACallThatLeavesARuleOutKeepsIt(t *testing.T) {
	r := newRigWithRoom(t)
	r.expect("PUT /v1/rooms/a", `{"opens":"2027-03-01T16:00:00+01:00","closes":"2027-03-01T16:00:00Z","needs_tutor":true,"record":true}`, http.StatusOK)
	r.expect("PATCH"+pupil, `{"may_publish":["screen","camera","camera"]}`, http.StatusOK, "Zoë")
	r.expect("PUT"+pupil, `{"waiting":true}`, http.StatusOK, "Zoë")
	r.expect("PUT /v1/rooms/a/members/mum", `{"role":"observer"}`, http.StatusCreated)
	r.expect("PUT"+pupil, `{"name":"Zoe"}`, http.StatusOK)
	kept := []string{
		`"role":"student","may_publish":["camera","screen"],"waiting":true`, `"name":"Mum","role":"observer","may_publish":[]`,
		`"opens":"2027-03-01T15:00:00Z","closes":"2027-03-01T16:00:00Z","needs_tutor":true,"record":true`,
	}
	r.expect("PUT /v1/rooms/a", `{"members":[{"id":"pupil"},{"id":"mum","name":"Mum"}]}`, http.StatusOK, kept...)

	backup, err := r.Backup(t.Context(), "")
	must(t, err)
	must(t, r.DeleteRoom(t.Context(), "a"))
	must(t, errOf(r.Restore(t.Context(), backup)))
	r.expect("GET /v1/rooms/a", "", http.StatusOK, kept...)

	r.expect("PUT /v1/rooms/a", `{"opens":null,"record":false}`, http.StatusOK)
	got, err := r.PutRoom(t.Context(), "a", RoomChange{Closes: &time.Time{}})
	if err != nil || !got.Opens.IsZero() || !got.Closes.IsZero() || got.Record || !got.NeedsTutor {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestARoomsVideoIsBalancedUntilItIsSet(t *testing.T) {
	r := newRigWithRoom(t)
	r.expect("GET /v1/rooms/a", "", http.StatusOK, `"video":"balanced"`)
	r.expect("PUT /v1/rooms/a", `{"video":"best"}`, http.StatusConflict, "cluster_version")
	r.raiseToNewest()
	for _, video := range []string{`"video":"thrifty"`, `"video":"best"`, `"video":"balanced"`} {
		r.expect("PUT /v1/rooms/a", "{"+video+"}", http.StatusOK, video)
		r.expect("PUT /v1/rooms/a", `{"record":false}`, http.StatusOK, video)
	}
	r.expect("PUT /v1/rooms/a", `{"video":"hd"}`, http.StatusBadRequest, `"field":"video"`, "thrifty")
}

func TestARoomThatIsMadeAgainHasNoRules(t *testing.T) {
	r := newRigWithRoom(t)
	r.expect("PUT /v1/rooms/a", `{"needs_tutor":true,"record":true}`, http.StatusOK)
	r.cluster.stuck.Store(true)
	r.expect("PATCH"+pupil, `{"may_publish":[]}`, http.StatusServiceUnavailable, "pending")
	wantCode(t, "deletion", r.DeleteRoom(t.Context(), "a"), CodePending)
	r.cluster.stuck.Store(false)
	r.expect("PUT /v1/rooms/a", `{}`, http.StatusCreated, `"needs_tutor":false,"record":false`)
}

func TestAWrongRuleNamesItsField(t *testing.T) {
	r := newRigWithRoom(t)
	for body, field := range map[string]string{
		`{"opens":"2027-03-01 16:00"}`:           "opens",
		`{"closes":1803913200}`:                  "closes",
		`{"closes":"9999-12-31T23:59:59-05:00"}`: "closes",
		`{"needs_tutor":"yes"}`:                  "needs_tutor",
		`{"members":[{"id":"_recorder"}]}`:       "members[0].id",

		`{"opens":"2027-03-01T16:00:00Z","closes":"2027-03-01T16:00:00Z"}`:    "closes",
		`{"members":[{"id":"x","role":"recorder"}]}`:                          "members[0].role",
		`{"members":[{"id":"x","may_publish":["camera","mic"]}]}`:             "members[0].may_publish[1]",
		`{"members":[{"id":"x","role":"observer","may_publish":["camera"]}]}`: "members[0].may_publish",
	} {
		r.expect("PUT /v1/rooms/a", body, http.StatusBadRequest, fmt.Sprintf(`"field":%q`, field))
	}
	r.expect("PATCH /v1/rooms/a/members/nobody", `{"waiting":false}`, http.StatusNotFound)
}

func TestFourObserversFitBesideEightSeats(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	members := make([]Member, room.MaxMembers+room.MaxObservers)
	for i := range members {
		if members[i].ID = fmt.Sprint("m", i); i < room.MaxObservers {
			members[i].Role = room.Observer
		}
	}
	must(t, errOf(r.PutRoom(ctx, "a", RoomChange{Members: members, Record: new(true)})))
	for _, m := range []Member{{ID: "x"}, {ID: "x", Role: room.Observer}, {ID: "m0", Role: room.Student}, {ID: "m11", Role: room.Observer}} {
		wantCode(t, fmt.Sprint(m), errOf(r.PutMember(ctx, "a", m)), CodeRoomFull)
	}
	members[0].Role, members[11].Role = room.Student, room.Observer
	must(t, errOf(r.PutRoom(ctx, "a", RoomChange{Members: members})))
}

func TestTwoAssistantsFitBesideAFullRoomAndOnlySpeak(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	roles := slices.Concat(slices.Repeat([]room.Role{room.Assistant}, 2), slices.Repeat([]room.Role{room.Observer}, 4), slices.Repeat([]room.Role{room.Student}, 8))
	var members []Member
	for i, role := range roles {
		members = append(members, Member{ID: fmt.Sprint("m", i), Role: role})
	}
	wantCode(t, "before the raise", errOf(r.PutRoom(ctx, "a", RoomChange{Members: members})), CodeVersion)
	r.raiseToNewest()
	must(t, errOf(r.PutRoom(ctx, "a", RoomChange{Members: members})))
	wantCode(t, "a third", errOf(r.PutMember(ctx, "a", Member{ID: "x", Role: room.Assistant})), CodeRoomFull)

	const assistant = " /v1/rooms/a/members/m0"
	r.expect("PUT"+assistant, `{"name":"Aide"}`, http.StatusOK, `"role":"assistant","may_publish":["microphone"]`)
	r.expect("PATCH"+assistant, `{"may_publish":["microphone","camera"]}`, http.StatusBadRequest, `"field":"may_publish"`)
	r.expect("PATCH"+assistant, `{"may_publish":[]}`, http.StatusOK, `"may_publish":[]`)
	must(t, r.RemoveMember(ctx, "a", "m13"))
	r.expect("PUT"+assistant, `{"role":"student"}`, http.StatusOK, `"may_publish":["camera","screen"`)
}

func TestAnAssistantsStaysAddNoSeconds(t *testing.T) {
	got := apiclient.AttendanceOf("a", []room.Stay{
		{Member: "ann", Role: room.Student, From: 1000, Until: 61_000, Lesson: 1000},
		{Member: "aide", Role: room.Assistant, From: 1000, Until: 61_000, Lesson: 1000},
	}).Members
	if got[0].Seconds != 60 || got[1].Seconds != 0 || got[1].Role != room.Assistant || len(got[1].Stays) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAChangeOfOneSourceLeavesTheOthers(t *testing.T) {
	r := newRigWithRoom(t)
	r.expect("PATCH"+pupil+"?only=microphone", `{"may_publish":[]}`, http.StatusOK, `"may_publish":["camera","screen"]`)
	r.expect("PATCH"+pupil+"?only=screen", `{"may_publish":[]}`, http.StatusOK, `"may_publish":["camera"]`)
	r.expect("PATCH"+pupil+"?only=screen", `{"may_publish":["microphone","screen"]}`, http.StatusOK, `"may_publish":["camera","screen"]`)
	for query, blamed := range map[string]string{
		"?only=": `"field":"only"`, "?only=voice": `"field":"only"`, "?only=camera&only=screen": `"field":"only"`,
		"?only=camera;screen": "semicolon", "?only[]=camera": `"field":"only[]"`, "?Only=camera": `"field":"Only"`,
	} {
		r.expect("PATCH"+pupil+query, `{"may_publish":[]}`, http.StatusBadRequest, blamed)
	}
	r.expect("PUT"+pupil+"?only=camera", `{"may_publish":[]}`, http.StatusBadRequest, `"field":"only"`)
	r.expect("GET /v1/rooms/a", "", http.StatusOK, `"may_publish":["camera","screen"]`)
}

func TestOnlyATutorsTokenChangesTheOthersOfItsRoom(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	r.lesson("b")
	as := func(roomID, member string) *Client {
		return &Client{URL: r.URL, HTTP: r.HTTP, Key: r.token(roomID, member)}
	}
	mute := func(c *Client, member string) error {
		return errOf(c.SetPermissions(ctx, "a", member, Permissions{MayPublish: []track.Source{}}))
	}
	tutor := as("a", "tutor")
	before, _ := r.stores.Stores[0].Get(ctx, "a")
	wantCode(t, "a student", mute(as("a", "pupil"), "tutor"), CodeForbidden)
	wantCode(t, "a student's removal", as("a", "pupil").RemoveMember(ctx, "a", "tutor"), CodeForbidden)
	wantCode(t, "another room's tutor", mute(as("b", "tutor"), "pupil"), CodeForbidden)
	wantCode(t, "a room that is missing", tutor.RemoveMember(ctx, "c", "pupil"), CodeForbidden)
	wantCode(t, "the tutor themself", mute(tutor, "tutor"), CodeForbidden)
	wantCode(t, "a student who sends one to wait", errOf(as("a", "pupil").SetPermissions(ctx, "a", "tutor", Permissions{Waiting: new(true)})), CodeForbidden)
	wantCode(t, "another call", errOf(tutor.PutMember(ctx, "a", Member{ID: "friend"})), CodeUnauthorized)
	if after, _ := r.stores.Stores[0].Get(ctx, "a"); after.Revision != before.Revision {
		t.Error("a refused call was written to the store")
	}
	for _, waiting := range []bool{true, false} {
		if m, err := tutor.SetPermissions(ctx, "a", "pupil", Permissions{Waiting: &waiting}); err != nil || *m.Waiting != waiting {
			t.Errorf("a tutor's call for waiting %t gave %+v: %v", waiting, m, err)
		}
	}
	must(t, mute(tutor, "pupil"))
	r.expect("GET /v1/rooms/a", "", http.StatusOK, `"may_publish":[]`)

	for _, c := range [][3]string{
		{"PATCH /v1/rooms/a/members/tutor", `{"waiting":true}`, `{"waiting":false}`},
		{"PUT /v1/rooms/a", `{"closes":"2020-01-01T00:00:00Z"}`, `{"closes":null}`},
	} {
		r.expect(c[0], c[1], http.StatusOK)
		wantCode(t, c[1], mute(tutor, "pupil"), CodeForbidden)
		r.expect(c[0], c[2], http.StatusOK)
	}
	must(t, tutor.RemoveMember(ctx, "a", "pupil"))
	must(t, r.RemoveMember(ctx, "a", "tutor"))
	must(t, errOf(r.PutMember(ctx, "a", Member{ID: "pupil"})))
	r.lesson("a")
	wantCode(t, "a token from before a removal", mute(tutor, "pupil"), CodeForbidden)
}

func TestAMembersFloodOfCallsCostsNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counts callCounts
		allowed := 0
		for i := range 100 {
			if counts.allow(token.Claims{Member: "ann", Expires: time.Unix(int64(i), 0)}) {
				allowed++
			}
		}
		other := counts.allow(token.Claims{Member: "tom"})
		if time.Sleep(2 * time.Second); allowed != tokenCallsPerSecond || !other || !counts.allow(token.Claims{Member: "ann"}) {
			t.Errorf("%d were allowed, and another member's: %v", allowed, other)
		}
	})
}
