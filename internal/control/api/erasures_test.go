package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/store"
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

func TestAnErasureIsPendingWhileAnOlderProgramMayRun(t *testing.T) {
	r, ctx, spool := newRig(t), t.Context(), room.Holder{ID: "spool", Kind: room.RecorderSpool, Place: "/spool/0"}
	wantCode(t, "a member's", errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("maths"), Member: new("ann")})), CodeVersion)
	e, err := r.Erase(ctx, apiclient.ErasureRequest{Room: new("maths")})
	must(t, err)
	expect := func(waitsFor string) {
		t.Helper()
		if e, err = r.Erasure(ctx, e.ID); err != nil || len(e.WaitingFor) != 1 || e.WaitingFor[0].ID != waitsFor {
			t.Fatalf("%+v, %v", e, err)
		}
	}
	work, err := r.Work(ctx, spool)
	must(t, err)
	j := work.Jobs[0]
	if !j.Voids(room.Stamp{Room: "maths", Began: j.Asked}) || j.Voids(room.Stamp{Room: "maths", Began: j.Asked + 1}) {
		t.Errorf("%+v does not part an older program's earlier files from its later ones", j)
	}
	must(t, r.Confirm(ctx, spool.ID, room.Progress{Revision: work.Revision, Cursor: j.Number}))
	expect(unraised.ID)
	r.raiseToNewest()
	expect(spool.ID)
}

func TestNoErasureTakesTheRestOfALessonFromAnOlderRecorder(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	erase := func(id string) error { return errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: &id})) }
	edit := func(change func(*room.Room)) {
		must(t, errOf(r.stores.Stores[0].Update(ctx, "a", func(record *room.Room) error { change(record); return nil })))
	}
	edit(func(record *room.Room) {
		record.Record, record.Owner = true, "relay"
		record.AddClients([]string{"pupil/1"})
	})
	must(t, erase("a"))
	must(t, r.ReportHoldings(ctx, strings.Repeat("A", 26), apiclient.Holdings{}))
	wantCode(t, "in the lesson", erase("a"), CodeVersion)
	must(t, erase("deleted"))
	edit(func(record *room.Room) { record.Record = false })
	must(t, erase("a"))
}

func TestTheVersionIsNotRaisedWhileAnOlderRecorderRuns(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	must(t, r.ReportHoldings(ctx, strings.Repeat("A", 26), apiclient.Holdings{}))
	if err := r.RaiseVersion(ctx, room.Erasing.Since); CodeOf(err) != CodeVersion || !strings.Contains(err.Error(), "recorder of an earlier") {
		t.Errorf("got %v", err)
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

// addLessons makes each last 100 s.
func (r *rig) addLessons(id string, starts ...room.Millis) {
	must(r.t, errOf(r.stores.Stores[0].Upsert(r.t.Context(), id, func(record *room.Room) error {
		for _, start := range starts {
			span := room.Span{Member: "ann", Role: room.Student, From: start, Until: start + 100_000}
			record.AddLate(room.Entry{Hearing: room.Hearing{Spans: []room.Span{span}}})
		}
		return nil
	})))
}

func TestACopyOfASpoolForgetsNoOriginalThatRunsOrHasFiles(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	for id, spooled := range map[string]bool{"runs": false, "full": true, "moved": true, "empty": false} {
		must(t, errOf(r.Work(ctx, room.Holder{ID: id, Kind: room.RecorderSpool, Host: "first", Place: "/spool/0", Spooled: spooled})))
	}
	wantCode(t, "before any recorder is heard", r.ForgetOriginal(ctx, "empty", "heir", room.EmptyFolder, 1), CodeUnavailable)
	for _, c := range []struct {
		id   string
		kind room.Copy
		want Code
	}{{"runs", room.MovedFolder, CodeRelayAlive}, {"full", room.EmptyFolder, CodeRelayAlive}, {"moved", room.MovedFolder, ""}, {"empty", room.EmptyFolder, ""}} {
		var err error = &Error{Code: CodeUnavailable}
		for ; CodeOf(err) == CodeUnavailable; time.Sleep(100 * time.Millisecond) {
			r.cluster.holdings.Report("runs.recorder", apiclient.Holdings{})
			err = r.ForgetOriginal(ctx, c.id, "heir", c.kind, 1)
		}
		if _, unlisted := r.stores.Stores[0].Holder(ctx, c.id); CodeOf(err) != c.want || (unlisted == nil) != (c.want != "") {
			t.Errorf("%+v: got %v, and then %v", c, err, unlisted)
		}
	}
}

func TestACallCarriesItsDisksGeneration(t *testing.T) {
	r, ctx := newNewestRig(t), t.Context()
	disk := room.Holder{ID: "spool", Kind: room.RecorderSpool, Place: "/a", Generation: 7}
	if work, err := r.Work(ctx, disk); err != nil || work.Generation != 7 {
		t.Errorf("got %+v, %v", work, err)
	}
	wantCode(t, "a clone's leave", r.ForgetOriginal(ctx, disk.ID, "", room.OwnFolder, 6), apiclient.CodeRelayAlive)
	must(t, r.ForgetOriginal(ctx, disk.ID, "", room.OwnFolder, 7))
}

func TestALessonsErasureHasTheTimeSinceTheLessonBefore(t *testing.T) {
	r, ctx, now := newNewestRig(t), t.Context(), room.MillisOf(time.Now())
	s := r.stores.Stores[0]
	must(t, s.RestoreCounter(ctx, room.JobCounter{Since: 1}))
	r.addLessons("a", now-900_000, now-600_000, now-300_000)
	record, err := s.Get(ctx, "a")
	must(t, err)
	created, most := room.MillisOf(record.Created), room.Millis(quality.MaxPeriod.Milliseconds())
	for id, want := range map[room.LessonID][2]room.Millis{
		{Room: "a", Started: now - 600_000}: {now - 800_000, now - 490_000},
		{Room: "a", Started: created + 1}:   {},
		{Room: "a", Started: created - 9}:   {created - 9 - most, created}, // of an earlier room
	} {
		if e, err := r.Erase(ctx, apiclient.ErasureRequest{Lesson: new(id.String())}); err != nil || [2]room.Millis{room.Millis(e.FromMS), room.Millis(e.UntilMS)} != want {
			t.Errorf("%v: %+v, %v", id, e, err)
		}
	}
}

// losesAnAnswer stands for a connection that dies after its first change.
type losesAnAnswer struct {
	http.RoundTripper
	lost atomic.Bool
}

func (l *losesAnAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := l.RoundTripper.RoundTrip(r)
	if err == nil && r.Method != http.MethodGet && !l.lost.Swap(true) {
		_ = answer.Body.Close()
		answer.StatusCode, answer.Body = http.StatusServiceUnavailable, io.NopCloser(strings.NewReader(`{"code":"unavailable"}`))
	}
	return answer, err
}

func TestTheTriesOfOneCallMakeOneErasure(t *testing.T) {
	r := newNewestRig(t)
	for i, erase := range []func(context.Context, *Client) error{
		func(ctx context.Context, c *Client) error {
			return errOf(c.Erase(ctx, apiclient.ErasureRequest{Room: new("maths")}))
		},
		func(ctx context.Context, c *Client) error { return c.EraseReport(ctx, "maths") },
	} {
		way := &losesAnAnswer{RoundTripper: r}
		client := &Client{URL: r.URL, Key: r.Key, HTTP: &http.Client{Transport: way}}
		must(t, client.Once(t.Context(), time.Minute, func(ctx context.Context) error { return erase(ctx, client) }))
		if work, err := r.stores.Stores[0].JobsAfter(t.Context(), 0); err != nil || len(work.Jobs) != i+1 || !way.lost.Load() {
			t.Errorf("%d calls made %+v (error %v)", i+1, work.Jobs, err)
		}
	}
	j := room.Job{Room: "maths", Asked: room.MillisOf(time.Now())}
	if _, err := r.stores.Stores[0].AddJobOnce(t.Context(), j, "swept", time.Now().Add(-time.Hour)); !errors.Is(err, store.ErrJobForgotten) {
		t.Errorf("a try of an hour later got %v", err)
	}
}

func TestTheRaiseWaitsForARecorderThatThisNodeHasYetToHear(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s, began := r.stores.Stores[0], time.Now()
	var heard room.Millis
	for ; heard == 0; time.Sleep(10 * time.Millisecond) {
		must(t, r.ReportHoldings(ctx, strings.Repeat("A", 26), apiclient.Holdings{}))
		heard, _ = s.OlderRecorder(ctx)
	}
	var servesSince time.Time
	r.handler = NewHandler(Config{Store: s, Cluster: &fakeCluster{}, APIKeys: []string{r.Key}, ServesSince: func() time.Time { return servesSince }})
	if err := r.RaiseVersion(ctx, room.Erasing.Since); CodeOf(err) != CodeVersion && time.Since(began) < recorders.HeardAllAfter {
		t.Errorf("after another node has heard it: %v", err)
	}
	must(t, s.NoteOlderRecorder(ctx, heard-60_000))
	wantCode(t, "at the node's start", r.RaiseVersion(ctx, room.Erasing.Since), CodeUnavailable)
	servesSince = began.Add(-time.Minute)
	r.raiseToNewest()
}

func TestTheRaiseWaitsForARecorderThatIsPaused(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	node := httptest.NewUnstartedServer(r.handler)
	node.Config.ConnContext = connlimit.WithConn
	node.StartTLS()
	defer node.Close()
	recorder := &Client{URL: node.URL, Key: r.Key, HTTP: node.Client()}
	must(t, recorder.ReportHoldings(ctx, strings.Repeat("A", 26), apiclient.Holdings{}))
	lapsed, deadline := time.Now().Add(recorders.HeardAllAfter), time.Now().Add(2*time.Minute)
	for heard := room.Millis(0); heard.Time().Before(lapsed); heard, _ = r.stores.Stores[0].OlderRecorder(ctx) {
		if time.Sleep(50 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("a silent recorder with an open connection passes for stopped")
		}
	}
	recorder.HTTP.CloseIdleConnections()
	for r.RaiseVersion(ctx, room.Erasing.Since) != nil {
		if time.Sleep(200 * time.Millisecond); time.Now().After(deadline.Add(time.Minute)) {
			t.Fatal("one that has exited still bars the raise")
		}
	}
}

// No node has a connection that is the recorder's own.
func TestTheRaiseWaitsForARecorderThatIsPausedBehindAProxy(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s := r.stores.Stores[0]
	must(t, s.NoteOlderRecorder(ctx, room.MillisOf(time.Now().Add(-2*recorders.HeardAllAfter))))
	r.handler = NewHandler(Config{Store: s, Cluster: &fakeCluster{}, APIKeys: []string{r.Key}})
	err := r.RaiseVersion(ctx, room.Erasing.Since)
	knownbug.Expect(t, "raise-beside-a-paused-recorder", func(t testing.TB) {
		if CodeOf(err) != CodeVersion {
			t.Errorf("got %v", err)
		}
	})
}
