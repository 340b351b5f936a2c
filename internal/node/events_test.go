package node

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// application takes webhooks once it has been given their key, and is down until then.
type application struct {
	key    atomic.Pointer[string]
	mu     sync.Mutex
	events map[string]client.WebhookEvent // by ID
}

func (a *application) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if a.key.Load() == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	event := must(client.VerifyWebhook(*a.key.Load(), r.Header, must(io.ReadAll(r.Body))))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.events[event.ID] = event
}

// await returns the events by type and member, once there are just those wanted.
func (a *application) await(t *testing.T, want ...string) map[string]client.WebhookEvent {
	t.Helper()
	named := map[string]client.WebhookEvent{}
	eventually(t, "get the events", func(context.Context) error {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, e := range a.events {
			named[strings.TrimSpace(e.Type+" "+e.Data.Member)] = e
		}
		if got := slices.Sorted(maps.Keys(named)); len(a.events) != len(want) || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			return fmt.Errorf("got %q under %d IDs", got, len(a.events))
		}
		return nil
	})
	return named
}

func TestABillOutlastsTheRelayTheRoomAndTheReceiver(t *testing.T) {
	t.Parallel()
	app := &application{events: map[string]client.WebhookEvent{}}
	receiver := httptest.NewServer(app)
	t.Cleanup(receiver.Close)
	c := harnesstest.Start(t, 3, "--shards", "1", "--webhook-url", receiver.URL)
	backend := must(client.NewAPI(client.APIConfig{URLs: c.URLs(), Key: c.Keys.APIKeys[0]}))
	tokens := makeRoom(t, c.Nodes[0].API(), "maths", "ann", "bob")
	var moves atomic.Int32
	from, until := map[string]time.Time{}, map[string]time.Time{}
	join := func(member string) *client.Client {
		joined := must(client.Join(t.Context(), client.Config{URLs: c.URLs(), Token: tokens[member], Audio: true, OnRelay: func(string, uint64) { moves.Add(1) }}))
		t.Cleanup(joined.Close)
		if from[member].IsZero() {
			from[member] = time.Now()
		}
		return joined
	}
	join("ann")
	join("bob").Close()
	bob := join("bob")      // a reload
	time.Sleep(time.Second) // a leave that died with its relay would keep the deletion pending

	owner := c.Named(awaitRoom(t, c.Nodes[0].API(), "maths", "get a standby", func(r api.Room) bool { return r.Standby != "" }).Owner)
	before := moves.Load()
	owner.Kill()
	eventually(t, "fail over", func(context.Context) error {
		if moved := moves.Load() - before; moved < 2 {
			return fmt.Errorf("%d have moved", moved)
		}
		return nil
	})
	until["bob"] = time.Now()
	bob.Close()
	time.Sleep(4 * time.Second)

	check := func(what string, got client.Attendance) {
		near := func(a, b time.Time) bool { return a.Sub(b).Abs() < 3*time.Second }
		if len(got.Members) != 2 || slices.ContainsFunc(got.Members, func(m client.MemberAttendance) bool {
			return len(m.Stays) != 1 || !near(m.Stays[0].From, from[m.ID]) || !near(m.Stays[0].Until, until[m.ID])
		}) {
			t.Errorf("%s has %+v, for stays from %v until %v", what, got, from, until)
		}
	}
	for _, n := range c.Nodes {
		if until["ann"] = time.Now(); n != owner {
			check(n.Name, must(n.API().Attendance(t.Context(), "maths")))
		}
	}
	must(0, backend.DeleteRoom(t.Context(), "maths"))
	time.Sleep(time.Second)
	app.key.Store(&c.Keys.WebhookKeys[0])
	events := app.await(t, "lesson.started", "member.joined ann", "member.joined bob", "member.left ann", "member.left bob", "lesson.ended", "report.ready")
	check("lesson.ended", *events["lesson.ended"].Data.Attendance)
}

func TestARestoreEndsALessonUnderTheIDsThatItsFirstClusterUses(t *testing.T) {
	t.Parallel()
	start := func() (n *local, app *application, up func()) {
		s, app := newSite(t), &application{events: map[string]client.WebhookEvent{}}
		receiver := httptest.NewServer(app)
		t.Cleanup(receiver.Close)
		return s.start("first", "--webhook-url", receiver.URL), app, func() { app.key.Store(&s.keys.WebhookKeys[0]) }
	}
	old, oldApp, oldAppUp := start()
	rebuilt, app, appUp := start()
	tokens := makeRoom(t, old.api, "maths", "ann")
	t.Cleanup(must(client.Join(t.Context(), client.Config{URLs: []string{old.url}, Token: tokens["ann"], Audio: true})).Close)
	backup := old.backUp(t)
	oldAppUp()
	appUp()

	all := []string{"lesson.started", "member.joined ann", "member.left ann", "lesson.ended", "report.ready"}
	backup.NoWait = true
	expectAnswer(t, rebuilt.restore(t, backup), api.CodePending, restoresWait)
	if bill := app.await(t, all...)["lesson.ended"].Data.Attendance; len(bill.Members) != 1 {
		t.Errorf("the bill is %+v", bill)
	}
	eventually(t, "delete the room", func(ctx context.Context) error { return old.api.DeleteRoom(ctx, "maths") })
	restored := app.await(t, all...)
	for name, e := range oldApp.await(t, all...) {
		if e.ID != restored[name].ID {
			t.Errorf("%s came as %s and as %s", name, e.ID, restored[name].ID)
		}
	}
}

// Without that note, a store that returns to a snapshot could bill the lesson again.
func TestABillIsOnItsSendersDiskWhenItArrives(t *testing.T) {
	t.Parallel()
	s, dir, onDisk := newSite(t), t.TempDir(), make(chan []room.Batch, 8)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(string(must(io.ReadAll(r.Body))), "lesson.ended") {
			onDisk <- billsInLedger(dir)
		}
	}))
	t.Cleanup(receiver.Close)
	n := s.start("first", "--webhook-url", receiver.URL, "--data-dir", dir)
	tokens := makeRoom(t, n.api, "maths", "ann")
	t.Cleanup(must(client.Join(t.Context(), client.Config{URLs: []string{n.url}, Token: tokens["ann"], Audio: true})).Close)
	eventually(t, "end the lesson", func(ctx context.Context) error { return n.api.DeleteRoom(ctx, "maths") })
	if saved := <-onDisk; len(saved) != 1 || saved[0].Room != "maths" || len(saved[0].Events[0].Stays) != 1 {
		t.Errorf("the disk has %+v", saved)
	}
}

func billsInLedger(dir string) (sent []room.Batch) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "ledger", "*"))) {
		for word := range strings.FieldsSeq(string(must(os.ReadFile(path)))) {
			packed, _ := base64.StdEncoding.DecodeString(word)
			b, _ := room.DecodeBook(packed) // every other word is a time
			for _, e := range b {
				sent = append(sent, e.Bills...)
			}
		}
	}
	return sent
}

func TestATutorEndsALessonAndTheSameTokensStartTheNext(t *testing.T) {
	t.Parallel()
	s, app := newSite(t), &application{events: map[string]client.WebhookEvent{}}
	receiver := httptest.NewServer(app)
	t.Cleanup(receiver.Close)
	n, ctx := s.start("first", "--webhook-url", receiver.URL), t.Context()
	tokens := makeRoom(t, n.api, "maths", "tom", "ann")
	must(n.api.PutMember(ctx, "maths", api.Member{ID: "tom", Role: "tutor"}))
	book := func(metadata string) { must(n.api.PutRoom(ctx, "maths", api.RoomChange{Metadata: []byte(metadata)})) }
	join := func(member string) *client.Client {
		joined := must(client.Join(ctx, client.Config{URLs: []string{n.url}, Token: tokens[member], Audio: true}))
		t.Cleanup(joined.Close)
		return joined
	}
	book(`{"booking":1}`)
	tom, ann := join("tom"), join("ann")
	if err := ann.EndLesson(ctx); err == nil {
		t.Error("a student has ended it")
	}
	must(0, tom.EndLesson(ctx))
	for _, c := range []*client.Client{tom, ann} {
		if <-c.Done(); !strings.Contains(c.Err().Error(), "the lesson was ended") {
			t.Errorf("it ends with %v", c.Err())
		}
	}
	var first client.Lesson
	eventually(t, "store the end", func(ctx context.Context) error {
		if first = must(n.api.Lessons(ctx, "maths", client.LessonQuery{})).Lessons[0]; first.Ended.IsZero() {
			return fmt.Errorf("it is %+v", first)
		}
		return nil
	})
	join("ann")
	book(`{"booking":2}`) // the receiver is still down, and the earlier events must not change
	app.key.Store(&s.keys.WebhookKeys[0])
	eventually(t, "get the events", func(context.Context) error {
		app.mu.Lock()
		defer app.mu.Unlock()
		ofLesson := map[string]int{}
		for _, e := range app.events {
			if ofLesson[e.Data.Lesson]++; string(e.Data.Metadata) != `{"booking":1}` {
				t.Errorf("%s has the metadata %s", e.Type, e.Data.Metadata)
			}
		}
		if len(ofLesson) != 2 || ofLesson[first.ID] != 7 || len(app.events) != 9 {
			return fmt.Errorf("by lesson, they are %v", ofLesson)
		}
		return nil
	})
}
