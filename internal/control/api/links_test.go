package api

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const linkKey, otherLinkKey = "the key of recordings", "another"

// preparing stands in for the recorders.
type preparing struct{}

func (preparing) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	answer.Header().Set(apiclient.LinkStateHeader, string(apiclient.LinkPreparing))
	return answer.Result(), nil
}

func (r *rig) link(key, lesson string, asked apiclient.LinkRequest) (token string, err error) {
	defer func(own string) { r.Key = own }(r.Key)
	r.Key = key
	link, err := r.Link(r.t.Context(), lesson, asked)
	return strings.TrimSuffix(path.Base(link.URL), ".mp4"), err
}

func TestOnlyAKeyOfRecordingsMakesALinkAndItDoesNothingElse(t *testing.T) {
	r := newNewestRig(t)
	for _, key := range []string{r.Key, r.stores.Keys.ReadOnlyKeys[0]} {
		wantCode(t, "an API key", errOf(r.link(key, "a:1", apiclient.LinkRequest{})), CodeUnauthorized)
	}
	r.Key = linkKey
	for route := range new(server).routes() {
		if status, _ := r.raw(callOn(route, "a:1"), ""); (status == http.StatusUnauthorized) == (route == linkRoute || route == "GET /v1/time") {
			t.Errorf("%s: %d", route, status)
		}
	}
	for body, field := range map[string]string{`{"member":""}`: "member", `{"member":null}`: "member", `{"ttl_seconds":2592001}`: "ttl_seconds", `{"ttl_seconds":-1}`: "ttl_seconds"} {
		r.expect("POST /v1/lessons/a:1/link", body, http.StatusBadRequest, `"field":"`+field+`"`)
	}
	r.expect("POST /v1/lessons/a/link", "", http.StatusBadRequest, `"field":"lesson"`)
}

func TestALinkDiesAtItsTimeWithItsKeyAndAtAnErasureOfItsLesson(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	made := func(key, lesson string, ttl int64) string {
		token, err := r.link(key, lesson, apiclient.LinkRequest{TTLSeconds: ttl, Member: new("ben")})
		must(t, err)
		return token
	}
	brief, kept, erased, revoked := made(linkKey, "a:1", 1), made(linkKey, "a:1", 0), made(linkKey, "b:1", 0), made(otherLinkKey, "a:1", 0)
	must(t, errOf(r.CheckLink(ctx, apiclient.LinkCheck{Token: revoked})))
	must(t, errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("b"), Member: new("ann")})))
	r.linkKeys = r.linkKeys[:1]
	time.Sleep(2 * time.Second)
	for what, token := range map[string]string{"expired": brief, "erased": erased, "revoked": revoked, "cut short": kept[:len(kept)-5], "empty": ""} {
		wantCode(t, what, errOf(r.CheckLink(ctx, apiclient.LinkCheck{Token: token})), CodeForbidden)
	}
	later := made(linkKey, "b:1", 0)
	for token, unfinished := range map[string]bool{kept: false, later: true} { // no archive has applied the erasure
		if grant, err := r.CheckLink(ctx, apiclient.LinkCheck{Token: token}); err != nil || grant.Member != "ben" || grant.Unfinished != unfinished {
			t.Errorf("got %+v, %v", grant, err)
		}
	}
}

func TestALinkIsUnfinishedWhileItsLessonRuns(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	r.runningLesson("a")
	stored, err := r.stores.Stores[0].Get(ctx, "a")
	must(t, err)
	for started, unfinished := range map[room.Millis]bool{stored.Attendance.Started: true, stored.Attendance.Started - 1: false} {
		token, err := r.link(linkKey, room.LessonID{Room: "a", Started: started}.String(), apiclient.LinkRequest{})
		must(t, err)
		if grant, err := r.CheckLink(ctx, apiclient.LinkCheck{Token: token}); err != nil || grant.Unfinished != unfinished {
			t.Errorf("got %+v, %v", grant, err)
		}
	}
}

func TestALinkWaitsForEachTakeOfItsLessonAndForNoOther(t *testing.T) {
	r, ctx, now := newNewestRig(t), t.Context(), room.MillisOf(time.Now())
	r.addLessons("a", now-900_000, now-600_000, now-300_000)
	must(t, r.ReportHoldings(ctx, "spool.recorder", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "a", Take: int64(now - 550_000), Unstored: true}}}))
	for started, unfinished := range map[room.Millis]bool{now - 900_000: false, now - 600_000: true, now - 300_000: false} {
		token, err := r.link(linkKey, room.LessonID{Room: "a", Started: started}.String(), apiclient.LinkRequest{})
		must(t, err)
		if grant, err := r.CheckLink(ctx, apiclient.LinkCheck{Token: token}); err != nil || grant.Unfinished != unfinished {
			t.Errorf("%d ms ago: got %+v, %v", now-started, grant, err)
		}
	}
}

func TestALinkOutlastsTheErasuresOfOtherRooms(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	holder := room.Holder{ID: room.RecordingsArchive.HolderID("1"), Kind: room.RecordingsArchive, Place: "/archive"}
	token, err := r.link(linkKey, "a:1", apiclient.LinkRequest{})
	must(t, err)
	must(t, errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("dropped")})))
	must(t, r.stores.Stores[0].DropJobs(ctx, 0))
	must(t, errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("stuck")})))
	must(t, errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("b")})))
	later, err := r.link(linkKey, "b:1", apiclient.LinkRequest{})
	must(t, err)
	work, err := r.Work(ctx, holder)
	must(t, err)
	p := work.Progress()
	p.Fail(work.Jobs[0].Number)
	p.Pass(work.Jobs[1].Number)
	must(t, r.Confirm(ctx, holder.ID, p))
	for _, token := range []string{token, later} {
		if grant, err := r.CheckLink(ctx, apiclient.LinkCheck{Token: token, Place: "1"}); err != nil || grant.Unfinished {
			t.Errorf("got %+v, %v", grant, err)
		}
	}
}
