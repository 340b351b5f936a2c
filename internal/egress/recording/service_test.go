package recording

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func receiveReady(t *testing.T) (chan client.EventData, *httptest.Server) {
	ready := make(chan client.EventData, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event client.WebhookEvent
		if json.NewDecoder(r.Body).Decode(&event) == nil && event.Type == "recording.ready" {
			ready <- event.Data
		}
	}))
	t.Cleanup(receiver.Close)
	return ready, receiver
}

func TestWhatADeadRecorderLeftIsAnnouncedByTheNext(t *testing.T) {
	ready, receiver := receiveReady(t)
	ctx, dir := t.Context(), t.TempDir()
	a, cluster := must(archive.Open(dir)), harnesstest.Start(t, 1, "--shards=1", "--archive", dir, "--webhook-url", receiver.URL)
	node, first := cluster.Nodes[0].API(), must(cluster.StartRecorder())
	must(node.PutRoom(ctx, "maths", api.RoomChange{Members: []api.Member{{ID: "ann"}}, Record: new(true)}))
	ann := must(client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: must(node.Token(ctx, "maths", "ann", 0)).Token, Audio: true}))
	t.Cleanup(ann.Close)

	await(t, "the recorder", func() bool { return len(must(a.Files(ctx, unannounced))) > 0 })
	for range 30 {
		if time.Sleep(100 * time.Millisecond); len(must(node.ClaimLessons(ctx, "", 1)).Lessons) > 0 {
			t.Fatal("the recorder of a silent lesson was taken for dead")
		}
	}
	began := time.Now()
	await(t, "some sound", func() bool {
		check(t, ann.WriteAudio(uint32(time.Since(began).Milliseconds()/20*960), 30, silences[0]))
		found := must(ReadManifest(ctx, a, "maths")).Recordings
		return len(found) > 0 && len(found[0].Tracks) > 0 && len(found[0].Tracks[0].Segments) > 0
	})
	check(t, syscall.Kill(first.PID(), syscall.SIGKILL))
	check(t, node.DeleteRoom(ctx, "maths"))
	t.Cleanup(must(cluster.StartRecorder()).Stop)

	await(t, "the event", func() bool { return len(ready) > 0 && len(must(a.Files(ctx, unannounced))) == 0 })
	data := <-ready
	if sessions, _ := os.ReadDir(data.Location); data.Room != "maths" || len(sessions) != 1 || !strings.HasPrefix(data.Location, filepath.Join(dir, "rooms")) {
		t.Errorf("got %+v, which has %v", data, sessions)
	}
}

func TestARelayOffersALessonWhoseRecorderIsThereForAnEarlierTake(t *testing.T) {
	ctx, a, cluster := t.Context(), &memory{files: map[string][]byte{}}, harnesstest.Start(t, 1, "--shards=1")
	node := cluster.Nodes[0].API()
	var token string
	await(t, "a room and a token", func() bool {
		_, unstored := node.PutRoom(ctx, "maths", api.RoomChange{Members: []api.Member{{ID: "ann"}}, Record: new(true)})
		grant, err := node.Token(ctx, "maths", "ann", 0)
		token = grant.Token
		return unstored == nil && err == nil
	})
	t.Cleanup(must(client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: token, Audio: true})).Close)
	var claim apiclient.Claim
	recorder, limit := "", 1
	offered := func() bool {
		claims, _ := node.ClaimLessons(ctx, recorder, limit)
		if len(claims.Lessons) == 0 {
			return false
		}
		claim = claims.Lessons[0]
		return claim.Take != 0
	}
	await(t, "the first offer", offered)
	spool := must(archive.NewSpool(a, t.TempDir(), 1<<20, nil))
	var recording sync.WaitGroup
	t.Cleanup(recording.Wait)
	recording.Go(func() {
		_, _ = Record(ctx, Config{Room: "maths", URLs: claim.URLs, Token: claim.Token, Spool: spool, Told: func(client.Person) bool { return true }})
	})
	await(t, "the recorder's notes", func() bool { return len(must(a.Files(ctx, archive.Rooms))) > 0 || spool.Bytes() > 0 })
	offeredAgain := func() bool {
		return node.ReportHoldings(ctx, "one", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "maths", Take: claim.Take - 1, Live: true}}}) == nil && offered()
	}
	await(t, "a second offer", offeredAgain)
	recorder, limit = "one", 0
	await(t, "an offer to that recorder, though it is full", offeredAgain)
}

func TestAClaimOfAnEarlierLessonStoresNothingOfTheNext(t *testing.T) {
	ctx, a, cluster := t.Context(), &memory{files: map[string][]byte{}}, harnesstest.Start(t, 1, "--shards=1")
	node := cluster.Nodes[0].API()
	join := func(member string) {
		var token string
		await(t, "a room and a token", func() bool {
			_, unstored := node.PutRoom(ctx, "maths", api.RoomChange{Members: []api.Member{{ID: "ann"}, {ID: "ben"}}, Record: new(true)})
			grant, err := node.Token(ctx, "maths", member, 0)
			token = grant.Token
			return unstored == nil && err == nil
		})
		t.Cleanup(must(client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: token, Audio: true})).Close)
	}
	claimAfter := func(earlier apiclient.Claim) (claim apiclient.Claim) {
		await(t, "an offer", func() bool {
			if claims, _ := node.ClaimLessons(ctx, "", 1); len(claims.Lessons) > 0 {
				claim = claims.Lessons[0]
			}
			return claim.Lesson > earlier.Lesson
		})
		return claim
	}
	join("ann")
	stale := claimAfter(apiclient.Claim{})
	check(t, node.EndLesson(ctx, "maths"))
	join("ben")
	claimAfter(stale)

	recording, stop := context.WithCancel(ctx)
	defer stop()
	stats, err := Record(recording, Config{
		Room: "maths", URLs: stale.URLs, Token: stale.Token, Spool: must(archive.NewSpool(a, t.TempDir(), 1<<20, nil)),
		Told: func(p client.Person) bool { t.Errorf("it was shown %s", p.Member); stop(); return true },
	})
	if stats.Files > 0 || err == nil || !strings.Contains(err.Error(), "the lesson was ended") {
		t.Errorf("it stored %d files, and ended with %v", stats.Files, err)
	}
}
