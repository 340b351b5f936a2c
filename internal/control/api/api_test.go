package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestTheDescriptionCoversEveryRouteAndCode(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	backup, err := r.Backup(ctx, "")
	for _, err := range []error{
		err, errOf(r.Rooms(ctx, "", 10)), errOf(r.Room(ctx, "a")), errOf(r.PutMember(ctx, "a", Member{ID: "x"})),
		errOf(r.SetPermissions(ctx, "a", "x", Permissions{Waiting: new(false)})),
		errOf(r.Token(ctx, "a", "x", time.Hour)), r.RemoveMember(ctx, "a", "x"), errOf(r.Stats(ctx, "a")),
		errOf(r.SetBudget(ctx, "a", BudgetChange{Ratio: new(0.2)})), errOf(r.Relays(ctx)),
		r.Drain(ctx, "n0", true), r.Drain(ctx, "n0", false), r.ForgetRelay(ctx, "gone"),
		r.ReportHoldings(ctx, "one", apiclient.Holdings{}), errOf(r.Take(ctx, "gone", 1)),
		errOf(r.ClaimLessons(ctx, "", 1)), errOf(r.AnnounceRecording(ctx, "gone", apiclient.RecordingReady{Started: time.Now(), Location: "/a"})),
		errOf(r.Attendance(ctx, "a")), r.RaiseVersion(ctx, 3), r.DeleteRoom(ctx, "a"), errOf(r.Restore(ctx, backup)),
		errOf(r.Report(ctx, "gone", quality.Period{})),
	} {
		must(t, err)
	}
	r.raw("GET /v1/rooms/a/budget", "")
	r.raw("POST /v1/archives", `{"location":"/a"}`)
	r.raw("GET /v1/rooms/a/recordings", "")
	r.raw("POST /v1/rooms/a/recordings", `{"started":"2030-01-01T00:00:00Z","location":"/a"}`)
	r.raiseToNewest()
	link, err := r.link(linkKey, "a:1", apiclient.LinkRequest{})
	must(t, errors.Join(err, errOf(r.CheckLink(ctx, apiclient.LinkCheck{Token: link}))))
	name := room.ArchiveName{Kind: room.ReportsArchive, ID: "1", Location: "/a"}
	must(t, errors.Join(errOf(r.OfferArchive(ctx, name)), errOf(r.ArchiveNames(ctx)), r.MoveArchive(ctx, "1", name)))
	e, err := r.Erase(ctx, apiclient.ErasureRequest{Room: new("gone")})
	must(t, errors.Join(err, errOf(r.Erasure(ctx, e.ID)), r.EraseReport(ctx, "gone"), errOf(r.Holders(ctx))))
	must(t, errors.Join(errOf(r.Work(ctx, room.Holder{ID: "h", Kind: room.RecorderSpool, Place: "/a"})), r.Confirm(ctx, "h", room.Progress{}), r.ForgetHolder(ctx, "h", "")))
	must(t, errOf(r.RecallSpools(ctx, []room.SpoolMarker{{ID: "h", Generation: 1}})))
	teach(t, r.stores.Stores[0], "b", 1)
	must(t, errors.Join(errOf(r.Lessons(ctx, "b", apiclient.LessonQuery{})), errOf(r.Lesson(ctx, lessonOn("b", 0))), r.EndLesson(ctx, "b")))

	doc := description(t)
	var described, codes []string
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	slices.Sort(described)
	served, tried := slices.Sorted(maps.Keys((&server{}).routes())), slices.Sorted(maps.Keys(r.succeeded))
	if !slices.Equal(described, served) || !slices.Equal(tried, served) {
		t.Errorf("described: %q\nserved: %q\ntried: %q", described, served, tried)
	}
	for _, code := range doc.Components.Schemas["Error"].Value.Properties["code"].Value.Enum {
		if codes = append(codes, code.(string)); statusOf[Code(code.(string))] == 0 {
			t.Errorf("code %s is described, but has no status", code)
		}
	}
	if len(codes) != len(statusOf) {
		t.Errorf("described codes %v, of %v", codes, statusOf)
	}
}

func TestEveryRouteNeedsAKey(t *testing.T) {
	r := newRig(t)
	for _, r.Key = range []string{"", "wrong", r.Key + "x"} {
		for route := range (&server{}).routes() {
			if status, _ := r.raw(strings.NewReplacer("{", "", "}", "").Replace(route), ""); status != http.StatusUnauthorized {
				t.Errorf("%s with key %q: %d", route, r.Key, status)
			}
		}
	}
	r.Key = "the next key"
	must(t, errOf(r.Relays(t.Context())))
}

func TestAReadOnlyKeyChangesNothingAndGetsNoTokenOrBackup(t *testing.T) {
	r := newRigWithRoom(t)
	before := r.lesson("room")
	r.raiseToNewest()
	e, err := r.Erase(t.Context(), apiclient.ErasureRequest{Room: new("gone")})
	must(t, err)
	teach(t, r.stores.Stores[0], "b", 1)
	r.Key = r.stores.Keys.ReadOnlyKeys[0]
	for route := range (&server{}).routes() {
		if route == linkRoute { // which takes no API key at all
			continue
		}
		status, body := r.raw(strings.NewReplacer("{member}", "pupil", "{lesson}", lessonOn("b", 0), "{erasure}", e.ID, "{", "", "}", "").Replace(route), "")
		if reads := strings.HasPrefix(route, "GET") && route != "GET /v1/backup"; reads && status/100 != 2 || !reads && status != http.StatusForbidden {
			t.Errorf("%s: %d %s", route, status, body)
		}
	}
	wantCode(t, "a change", r.DeleteRoom(t.Context(), "room"), CodeForbidden)
	if after, err := r.Room(t.Context(), "room"); err != nil || len(after.Members) != len(before.Members) {
		t.Errorf("the room is now %+v, %v", after, err)
	}
}

func TestRepeatingACallChangesNothing(t *testing.T) {
	r := newRig(t)
	first, ticket := r.lesson("a"), r.token("a", "pupil")
	if again := r.lesson("a"); !reflect.DeepEqual(again, first) || !r.admits(ticket) {
		t.Errorf("got %+v after %+v; the token works: %v", again, first, r.admits(ticket))
	}
	for _, want := range []int{http.StatusCreated, http.StatusOK} {
		made, _ := r.raw("PUT /v1/rooms/b", "")
		added, _ := r.raw("PUT /v1/rooms/b/members/x", "")
		if made != want || added != want {
			t.Errorf("got %d and %d, want %d", made, added, want)
		}
	}
	for range 2 {
		must(t, r.RemoveMember(t.Context(), "a", "tutor"))
		must(t, r.DeleteRoom(t.Context(), "b"))
	}
}

func TestEveryWayOfRemovalVoidsAToken(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	for way, remove := range map[string]func() error{
		"by name":       func() error { return r.RemoveMember(ctx, "a", "pupil") },
		"by a new list": func() error { return errOf(r.PutRoom(ctx, "a", RoomChange{Members: []Member{}})) },
		"with the room": func() error { return r.DeleteRoom(ctx, "a") },
	} {
		r.lesson("a")
		old := r.token("a", "pupil")
		must(t, remove())
		wantCode(t, "a token for a removed member", errOf(r.Token(ctx, "a", "pupil", 0)), CodeNotFound)
		r.lesson("a")
		if r.admits(old) || !r.admits(r.token("a", "pupil")) {
			t.Errorf("%s: the old token works, or a new one does not", way)
		}
	}
}

func TestALongTokenKeepsItsRoomFromExpiring(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	long, err := r.Token(t.Context(), "a", "pupil", MaxTokenTTL)
	must(t, err)
	must(t, errOf(r.Token(t.Context(), "a", "tutor", MaxTokenTTL/2)))
	if record, err := r.stores.Stores[0].Get(t.Context(), "a"); err != nil || !record.Booked.Equal(long.Expires) {
		t.Errorf("booked until %v, want %v; %v", record.Booked, long.Expires, err)
	}
}

func TestWithoutAnExpiryATokenNotesARoomsUseOnlyOnceADay(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	s := r.stores.Stores[0]
	for unused, wantWrite := range map[time.Duration]bool{time.Hour: false, 48 * time.Hour: true} {
		before, err := s.Update(t.Context(), "a", func(record *room.Room) error { record.Used = time.Now().Add(-unused); return nil })
		must(t, err)
		r.token("a", "pupil")
		if after, err := s.Get(t.Context(), "a"); err != nil || after.Revision > before.Revision != wantWrite {
			t.Errorf("after %v, it was last used at %v; %v", unused, after.Used, err)
		}
	}
}

func TestOnlyAZeroLifeGivesATokenTheDefault(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	for _, ttl := range []time.Duration{-1, -time.Second, math.MinInt64, math.MaxInt64} {
		wantCode(t, ttl.String(), errOf(r.Token(t.Context(), "a", "pupil", ttl)), CodeInvalid)
	}
	if brief, err := r.Token(t.Context(), "a", "pupil", 1); err != nil || time.Until(brief.Expires) > time.Minute {
		t.Errorf("a token of 1ns ends at %v, %v", brief.Expires, err)
	}
}

func TestAChangeStaysPendingUntilItIsApplied(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	for name, change := range map[string]func() error{
		"removal":  func() error { return r.RemoveMember(ctx, "a", "pupil") },
		"budget":   func() error { return errOf(r.SetBudget(ctx, "a", BudgetChange{Ratio: new(0.01)})) },
		"deletion": func() error { return r.DeleteRoom(ctx, "a") },
	} {
		r.runningLesson("a")
		r.cluster.stuck.Store(true)
		wantCode(t, name, change(), CodePending)
		wantCode(t, name+", repeated", change(), CodePending)
		wantCode(t, "a removal after the "+name, r.RemoveMember(ctx, "a", "nobody"), CodePending)
		r.cluster.stuck.Store(false)
		must(t, change())
	}
}

func TestAChangeThatIsNotStoredIsNotPending(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.lesson("a")
	r.cluster.stuck.Store(true)
	wantCode(t, "deletion", r.DeleteRoom(ctx, "a"), CodePending)
	wantCode(t, "an addition", errOf(r.PutMember(ctx, "a", Member{ID: "late"})), CodeNotFound)
	wantCode(t, "a budget", errOf(r.SetBudget(ctx, "a", BudgetChange{Ratio: new(0.01)})), CodeNotFound)

	must(t, errOf(r.stores.Stores[0].BeginRestore(ctx, store.Origin{Store: "earlier"}, false, 1)))
	err := errOf(r.PutMember(ctx, "missing", Member{ID: "late"}))
	if CodeOf(err) != CodeUnavailable || !strings.Contains(err.Error(), "relays forget unknown-relays-") {
		t.Errorf("an addition to a room that an earlier store may have: %v", err)
	}
}

func TestARestoreThatDoesNotWaitIsStoredAndNeverAcknowledged(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	page := BackupPage{Rooms: []room.Room{room.New("a", time.Now())}, NoWait: true}
	wantCode(t, "restore", errOf(r.Restore(ctx, page)), CodePending)
	must(t, errOf(r.Room(ctx, "a")))
	if r.cluster.applied.Load() != 0 {
		t.Error("it waited for the relays")
	}
}

func TestARoomMadeOverAPendingDeletionStartsAfresh(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.lesson("a")
	must(t, errOf(r.SetBudget(ctx, "a", BudgetChange{Ratio: new(0.01)})))
	r.cluster.stuck.Store(true)
	wantCode(t, "deletion", r.DeleteRoom(ctx, "a"), CodePending)
	wantCode(t, "a closed room", errOf(r.Room(ctx, "a")), CodeNotFound)
	r.cluster.stuck.Store(false)
	if made, err := r.PutRoom(ctx, "a", RoomChange{}); err != nil || len(made.Members) > 0 || made.Budget != budgetOf(media.DefaultBudget) {
		t.Errorf("got %+v, %v", made, err)
	}
}

func TestABudgetChangeKeepsTheOtherValues(t *testing.T) {
	r := newRig(t)
	want := r.lesson("a").Budget
	want.Ratio, want.MaxAgeMS = 0, 250
	must(t, errOf(r.SetBudget(t.Context(), "a", BudgetChange{Ratio: new(0.0)})))
	if got, err := r.SetBudget(t.Context(), "a", BudgetChange{MaxAgeMS: new(250)}); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestBadInputNamesTheFieldAndChangesNothing(t *testing.T) {
	r := newRig(t)
	before := r.lesson("a")
	nine := `{"members":[{"id":"1"},{"id":"2"},{"id":"3"},{"id":"4"},{"id":"5"},{"id":"6"},{"id":"7"},{"id":"8"},{"id":"9"}]}`
	for _, c := range []struct {
		route, body string
		code        Code
		field       string
	}{
		{"PUT /v1/rooms/a%2Fb", "", CodeInvalid, "room"},
		{"PUT /v1/rooms/a/members/a%20b", "", CodeInvalid, "member"},
		{"PUT /v1/rooms/a/members/x", `{"id":"y"}`, CodeInvalid, "id"},
		{"PUT /v1/rooms/a/members/x", `{"name":"a\nb"}`, CodeInvalid, "name"},
		{"PUT /v1/rooms/a/members/x", "{\"name\":\"Zo\xeb\"}", CodeInvalid, ""},
		{"PUT /v1/rooms/a", `{"members":[{"id":"x"},{"id":"y","role":"boss"}]}`, CodeInvalid, "members[1].role"},
		{"PUT /v1/rooms/a", `{"members":[{"id":"x"},{"id":"x"}]}`, CodeInvalid, "members[1].id"},
		{"PUT /v1/rooms/a", `{"members":[],"budget":{"ratio":-1}}`, CodeInvalid, "budget.ratio"},
		{"PUT /v1/rooms/a", `{"budget":{"ratio":"0.5"}}`, CodeInvalid, "budget.ratio"},
		{"PUT /v1/rooms/a", `{"member":[]}`, CodeInvalid, "member"},
		{"PUT /v1/rooms/a", `{}{}`, CodeInvalid, ""},
		{"PUT /v1/rooms/a", nine, CodeRoomFull, ""},
		{"PUT /v1/rooms/a", strings.Repeat(" ", maxBody+1), CodeTooLarge, ""},
		{"PATCH /v1/rooms/a/budget", `{"ratio":0.1,"burst_bytes":1e3}`, CodeInvalid, "burst_bytes"},
		{"PATCH /v1/rooms/a/budget", `{"max_age_ms":18446744074110}`, CodeInvalid, "max_age_ms"}, // wraps to 400 ms
		{"PATCH /v1/rooms/b/budget", "", CodeNotFound, ""},
		{"POST /v1/rooms/a/members/pupil/token", `{"ttl_seconds":-1}`, CodeInvalid, "ttl_seconds"},
		{"POST /v1/rooms/a/members/pupil/token", `{"ttl_seconds":0}`, CodeInvalid, "ttl_seconds"},
		{"DELETE /v1/rooms/a?member=pupil", "", CodeInvalid, "member"},
		{"DELETE /v1/rooms/a", `{"member":"pupil"}`, CodeInvalid, "member"},
		{"DELETE /v1/rooms/a/members/pupil", strings.Repeat(" ", maxBody+1), CodeTooLarge, ""},
		{"PUT /v1/relays/n0/drain", `{"drain":false}`, CodeInvalid, "drain"},
		{"GET /v1/rooms?limit=many", "", CodeInvalid, "limit"},
		{"GET /v1/backup?after=a", "", CodeInvalid, "after"},
		{"GET /v1/backup?after=2@ANOTHERSTORE/a", "", CodeInvalid, "after"},
		{"POST /v1/restore", `{"rooms":[{"v":1,"id":"c"}]}`, CodeInvalid, "rooms[0]"},
		{"PUT /v1/relays/n9/drain", "", CodeNotFound, ""},
		{"DELETE /v1/relays/n0", "", CodeRelayAlive, ""},
		{"DELETE /v1/relays/gone?started=", "", CodeInvalid, "started"},
		{"DELETE /v1/relays/gone?start=2030-01-01T12:00:00Z", "", CodeInvalid, "start"},
		{"POST /v1/rooms", "", CodeMethod, ""},
		{"GET /v1/lessons", "", CodeNotFound, ""},
	} {
		var got Error
		status, answer := r.raw(c.route, c.body)
		if json.Unmarshal([]byte(answer), &got) != nil || got.Code != c.code || got.Field != c.field || status != statusOf[c.code] {
			t.Errorf("%s %.60s: got %d %s", c.route, c.body, status, answer)
		}
	}
	if after, err := r.Room(t.Context(), "a"); err != nil || !reflect.DeepEqual(after, before) {
		t.Errorf("the room became %+v, %v", after, err)
	}
}

func TestTheClientKeepsABadIDFromNamingAnotherPath(t *testing.T) {
	r := newRig(t)
	r.lesson("a.1")
	for _, id := range []string{"..", ".", "", "../..", "x?y"} {
		wantCode(t, "removing "+id, r.RemoveMember(t.Context(), "a.1", id), CodeInvalid)
	}
	must(t, errOf(r.Room(t.Context(), "a.1")))
}

func TestPagesListEachRoomOnce(t *testing.T) {
	r := newRig(t)
	var want, got []string
	for i := range 7 {
		want = append(want, r.lesson(fmt.Sprint("room-", i)).ID)
	}
	for after, more := "", true; more; more = after != "" {
		page, err := r.Rooms(t.Context(), after, 3)
		must(t, err)
		for _, listed := range page.Rooms {
			got = append(got, listed.ID)
		}
		after = page.Next
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestRestoreAddsMissingRoomsAndUndoesNoRemoval(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	lost := r.lesson("lost")
	r.lesson("kept")
	old := r.token("lost", "pupil")
	backup, err := r.Backup(ctx, "")
	must(t, err)
	must(t, r.DeleteRoom(ctx, "lost"))
	must(t, r.RemoveMember(ctx, "kept", "pupil"))
	if result, err := r.Restore(ctx, backup); err != nil || result.Restored != 1 || result.Kept != 1 {
		t.Errorf("got %+v, %v", result, err)
	}
	restored, _ := r.Room(ctx, "lost")
	kept, _ := r.Room(ctx, "kept")
	if !reflect.DeepEqual(restored.Members, lost.Members) || restored.Epoch <= lost.Epoch || r.admits(old) || len(kept.Members) != 1 {
		t.Errorf("restored %+v; kept %+v; the old token works: %v", restored, kept, r.admits(old))
	}
}

func TestASlowDeletionDoesNotEndTheWaitOfALaterOne(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.runningLesson("a")
	backup, err := r.Backup(ctx, "")
	must(t, err)
	r.cluster.meanwhile = func() {
		r.cluster.stuck.Store(true)
		for range 2 {
			wantCode(t, "restore", errOf(r.Restore(ctx, backup)), CodePending)
			wantCode(t, "a later deletion", r.DeleteRoom(ctx, "a"), CodePending)
		}
	}
	must(t, r.DeleteRoom(ctx, "a"))
	wantCode(t, "its repeat", r.DeleteRoom(ctx, "a"), CodePending)
}

func TestARestoreOverAPendingDeletionIsStoredAndPendingToo(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	lost := r.lesson("a")
	backup, err := r.Backup(ctx, "")
	must(t, err)
	r.cluster.stuck.Store(true)
	wantCode(t, "deletion", r.DeleteRoom(ctx, "a"), CodePending)
	_, err = r.Restore(ctx, backup)
	wantCode(t, "restore", err, CodePending)
	result := asError(err).Stored
	if restored, err := r.Room(ctx, "a"); err != nil || result.Restored != 1 || !reflect.DeepEqual(restored.Members, lost.Members) {
		t.Errorf("%+v left %+v, %v", result, restored, err)
	}
	wantCode(t, "its repeat", errOf(r.Restore(ctx, backup)), CodePending)
	r.cluster.stuck.Store(false)
	must(t, errOf(r.Restore(ctx, backup)))
}

func TestStatsListEveryMemberByName(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	stats, err := r.Stats(t.Context(), "a")
	must(t, err)
	if p := stats.People; len(p) != 2 || p[0].Connected || p[1].Name != "Zoë" || len(p[1].Samples) != 1 {
		t.Errorf("got %+v", stats)
	}
}

func FuzzAnAcceptedChangeLeavesAValidRoom(f *testing.F) {
	f.Add([]byte(`{"members":[{"id":"a","name":"A","role":"tutor"}],"budget":{"ratio":0.1,"burst_bytes":1,"max_age_ms":100}}`))
	f.Add([]byte(`{"members":[{"id":"a","may_publish":["camera"],"waiting":true},{"id":"b","role":"observer"}],"opens":null,"closes":"2027-03-01T16:00:00Z"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var change roomBody
		record := room.New("r", time.Now())
		err := decodeJSON(body, &change)
		if err == nil {
			err = applyRoomChange(change, &record)
		}
		if err != nil && asError(err).Code == CodeInternal || err == nil && record.Validate() != nil {
			t.Errorf("%q gave %+v, %v", body, record, err)
		}
	})
}

func TestARoomsRegionStaysUntilItIsChangedAndIsRestored(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	expect := func(change RoomChange, want string) {
		t.Helper()
		if got, err := r.PutRoom(ctx, "a", change); err != nil || got.Region != want {
			t.Errorf("got %q, %v, want %q", got.Region, err, want)
		}
	}
	expect(RoomChange{Region: new("eu-west")}, "eu-west")
	if _, err := r.PutRoom(ctx, "a", RoomChange{Region: new("eu west")}); CodeOf(err) != CodeInvalid || !strings.Contains(err.Error(), "region") {
		t.Errorf("a bad name gets %v", err)
	}
	expect(RoomChange{}, "eu-west")
	backup, err := r.Backup(ctx, "")
	must(t, err)
	expect(RoomChange{Region: new("")}, "")
	must(t, r.DeleteRoom(ctx, "a"))
	must(t, errOf(r.Restore(ctx, backup)))
	expect(RoomChange{}, "eu-west")
}
