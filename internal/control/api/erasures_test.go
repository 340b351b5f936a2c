package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAnErasureIsNeverWiderThanWhatWasAskedFor(t *testing.T) {
	r := newNewestRig(t)
	const lesson = `"lesson":"maths:9999999999999"`
	for body, want := range map[string]string{
		`{"room":"maths"}`: "maths  ", `{"room":"maths","member":"ann"}`: "maths  ann", `{` + lesson + `}`: "maths maths:9999999999999 ",
		`{"room":"maths",` + lesson + `,"member":"ann"}`: "maths maths:9999999999999 ann",
		``: "", `{"member":"ann"}`: "", `{"room":"maths","member":""}`: "", `{"room":"maths","member":null}`: "", `{"room":"maths","member":7}`: "",
		`{"room":"maths","lesson":null}`: "", `{"room":"physics",` + lesson + `}`: "", `{"room":"maths","members":["ann"]}`: "",
		`{"lesson":"maths:1"}`: "", // its files may be of a release that names no lesson
	} {
		var e apiclient.Erasure
		status, answer := r.raw("POST /v1/erasures", body)
		_ = json.Unmarshal([]byte(answer), &e)
		if want == "" && status != http.StatusBadRequest || want != "" && (status != http.StatusCreated || e.Room+" "+e.Lesson+" "+e.Member != want) {
			t.Errorf("%s: %d %s", body, status, answer)
		}
	}
}

func TestAnErasureSaysForWhomItWaits(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	spool, disk := room.Holder{ID: "spool", Kind: room.RecorderSpool, Host: "rec1", Place: "/spool/0"}, room.Holder{ID: "disk", Kind: room.RelayDisk, Place: "/data"}
	must(t, errOf(r.Work(ctx, spool)))
	must(t, r.EraseReport(ctx, "maths")) // which concerns no recorder
	must(t, errOf(r.Work(ctx, disk)))
	e, err := r.Erase(ctx, apiclient.ErasureRequest{Room: new("maths")})
	if err != nil || e.State != apiclient.ErasurePending || len(e.WaitingFor) != 2 || !strings.Contains(e.Unfinished().Error(), "spool (rec1 /spool/0)") {
		t.Fatalf("%+v, %v", e, err)
	}
	work, err := r.Work(ctx, spool)
	must(t, err)
	must(t, r.Confirm(ctx, spool.ID, room.Progress{Revision: work.Revision, Cursor: work.Jobs.Last()}))
	if list, err := r.Holders(ctx); err != nil || len(list.Holders) != 2 {
		t.Errorf("%+v, %v", list, err)
	}
	must(t, r.ForgetHolder(ctx, disk.ID, ""))
	if e, err = r.Erasure(ctx, e.ID); err != nil || e.State != apiclient.ErasureDone {
		t.Errorf("%+v, %v", e, err)
	}
	for call, want := range map[string]int{"GET /v1/erasures/7": 404, "GET /v1/erasures/x": 400, "DELETE /v1/holders/disk": 404, "PUT /v1/holders/new": 400} {
		if status, answer := r.raw(call, ""); status != want {
			t.Errorf("%s: %d %s", call, status, answer)
		}
	}
}

func TestNoErasureIsMadeWhileAnOlderProgramMayRun(t *testing.T) {
	r, ctx, older := newRig(t), t.Context(), strings.Repeat("A", 26)
	must(t, r.ReportHoldings(ctx, older, apiclient.Holdings{}))
	for what, err := range map[string]error{"erasure": r.EraseReport(ctx, "maths"), "recorder of an earlier": r.RaiseVersion(ctx, room.Erasing.Since)} {
		if CodeOf(err) != CodeVersion || !strings.Contains(err.Error(), what) {
			t.Errorf("%s: got %v", what, err)
		}
	}
}

func TestARecorderThatHeedsNoErasureGetsNoLesson(t *testing.T) {
	if _, err := newNewestRig(t).ClaimLessons(t.Context(), strings.Repeat("A", 26), 1); CodeOf(err) != CodeVersion {
		t.Errorf("got %v", err)
	}
}

// A cluster may be set up long before it takes over from one that an earlier release still runs.
func TestARestoredLessonWhoseFilesDoNotNameItIsNotErasedInVain(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	lesson := room.LessonID{Room: "maths", Started: room.MillisOf(time.Now())}
	time.Sleep(2 * time.Millisecond)
	for _, c := range []struct {
		since room.Millis // the backup's
		want  int
	}{{0, http.StatusBadRequest}, {lesson.Started, http.StatusCreated}, {lesson.Started + 1, http.StatusBadRequest}} {
		page := BackupPage{Rooms: []room.Room{}, NoWait: true, Origin: &room.Origin{Store: "another"}, Counter: room.JobCounter{Since: c.since}}
		wantCode(t, "restore", errOf(r.Restore(ctx, page)), CodePending) // for the earlier relays
		if status, answer := r.raw("POST /v1/erasures", `{"lesson":"`+lesson.String()+`"}`); status != c.want {
			t.Errorf("after a backup from %d: %d %s", c.since, status, answer)
		}
	}
}

func TestAClaimCarriesTheErasuresOfItsLesson(t *testing.T) {
	claims, err := newRig(t).ClaimLessons(t.Context(), "", 1)
	must(t, err)
	if got := claims.Lessons[0].Erased; len(got) != 1 || got[0] != (room.Job{Number: 1, Room: "a", Lesson: 7, Member: "ben"}) {
		t.Errorf("it carries %+v", got)
	}
}
