package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/lab/timed"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestYearsOfAttendanceSurviveABackupAndItsRestore(t *testing.T) {
	timed.Test(t)
	const rooms, stays = 6, 4000
	r, ctx := newRigWithRoom(t), t.Context()
	var backup BackupPage
	save := func() (err error) { backup, err = r.Backup(ctx, ""); return err }
	must(t, asTheCommandDoes(t, save))
	for i := range rooms {
		saved := room.New(fmt.Sprint("old", i), time.Unix(1e9, 0))
		saved.Attendance.Stays = slices.Repeat([]room.Stay{{Member: strings.Repeat("x", 64), From: 1e12, Until: 1e12 + 1000, Final: true}}, stays)
		backup.Rooms = append(backup.Rooms, saved)
	}
	for range 2 {
		must(t, r.DeleteRoom(ctx, "old5"))
		must(t, asTheCommandDoes(t, func() error { return errOf(r.Restore(ctx, backup)) }))
		var got apiclient.Attendance
		must(t, asTheCommandDoes(t, func() (err error) { got, err = r.Attendance(ctx, "old5"); return err }))
		if len(got.Members) != 1 || got.Members[0].Seconds != stays {
			t.Fatalf("it has %d members", len(got.Members))
		}
		must(t, asTheCommandDoes(t, save))
		for page := backup; page.Next != ""; backup.Rooms = append(backup.Rooms, page.Rooms...) {
			after := page.Next
			must(t, asTheCommandDoes(t, func() (err error) { page, err = r.Backup(ctx, after); return err }))
		}
	}
}

// asTheCommandDoes repeats a call whose answer says to. A stall can keep a large one past the store's timeout.
func asTheCommandDoes(t *testing.T, call func() error) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tries := 0
	err := Retry(ctx, func() error { tries++; return call() })
	if tries > 1 {
		timed.Missed(t, "a call took %d tries", tries)
	}
	return err
}

func TestAnOngoingStayIsRestoredUpToItsBackup(t *testing.T) {
	r, ctx := newRigWithRoom(t), t.Context()
	r.runningLesson("a")
	joined := room.Millis(time.Now().Add(-10 * time.Minute).UnixMilli())
	running, err := r.stores.Stores[0].Update(ctx, "a", func(record *room.Room) error {
		record.Attendance.Stays = []room.Stay{
			{Member: "left", From: joined, Until: joined + 1000},
			{Member: "tutor", From: joined, Until: joined, Opened: joined},
		}
		return nil
	})
	must(t, err)
	heard := room.Hearing{Spans: []room.Span{{Member: "tutor", From: joined, Until: joined + 600_000}}}
	_, _, err = r.stores.Stores[0].WriteBook(ctx, "n0/1", 0, room.Book{{Room: "a", Identity: running.Identity, Created: running.Created, Hearing: heard}})
	must(t, err)
	backup, err := r.Backup(ctx, "")
	must(t, err)
	backup.Rooms[0].ID = "b"
	must(t, errOf(r.Restore(ctx, backup)))
	got, err := r.Attendance(ctx, "b")
	must(t, err)
	if left, tutor := got.Members[0], got.Members[1]; left.Seconds != 1 || tutor.Seconds != 600 || !tutor.Stays[0].Estimated {
		t.Errorf("it has %+v", got.Members)
	}
}

func TestAttendanceIsCutToAPeriod(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	backup, err := r.Backup(ctx, "")
	must(t, err)
	saved, march := room.New("old", time.Unix(1e9, 0)), time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	for _, at := range []time.Time{march.AddDate(0, 0, -7), march.Add(-10 * time.Second), march.AddDate(0, 0, 7)} {
		saved.Attendance.Stays = append(saved.Attendance.Stays, room.Stay{Member: "ann", From: room.MillisOf(at), Until: room.MillisOf(at) + 60_000, Final: true})
	}
	backup.Rooms = []room.Room{saved}
	must(t, errOf(r.Restore(ctx, backup)))
	for seconds, period := range map[int][2]time.Time{180: {}, 70: {{}, march}, 110: {march, march.AddDate(0, 1, 0)}} {
		if got, err := r.AttendanceIn(ctx, "old", period[0], period[1]); err != nil || len(got.Members) != 1 || got.Members[0].Seconds != seconds {
			t.Errorf("%v has %+v, %v", period, got, err)
		}
	}
	for _, query := range []string{"from=March", "until=", "from=2026-03-02T00:00:00Z&until=2026-03-01T00:00:00Z"} {
		if status, body := r.raw("GET /v1/rooms/a/attendance?"+query, ""); status != 400 {
			t.Errorf("%s: %d %s", query, status, body)
		}
	}
}

func TestAReadOfAttendanceWaitsOutAMoveAndNeverGuesses(t *testing.T) {
	r := newRigWithRoom(t)
	r.runningLesson("a")
	r.cluster.moving.Store(1)
	must(t, errOf(r.Attendance(t.Context(), "a")))
	r.cluster.moving.Store(1000)
	if _, err := r.Attendance(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), ErrStaysUnknown.Message) {
		t.Errorf("it answers %v", err)
	}
}

// The store has gone back by an hour. A lesson ran in room a at the snapshot, and room b may have had one since.
func TestVisitsThatARecoveryMayBringBackAreNotLeftOutInSilence(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s, hoursAgo := r.stores.Stores[0], func(n int) room.Millis { return room.MillisOf(time.Now().Add(-time.Duration(n) * time.Hour)) }
	r.raiseToNewest()
	r.runningLesson("a")
	r.lesson("b")
	teach(t, s, "b", 1)
	must(t, errOf(s.Update(ctx, "a", func(record *room.Room) error {
		at := hoursAgo(2)
		record.Attendance.Started, record.Attendance.Stays = at, []room.Stay{{Member: "tutor", From: at, Until: at, Opened: at}}
		return nil
	})))
	lost := room.Rollback{From: hoursAgo(1), Until: hoursAgo(0), Noticed: hoursAgo(0), Recovers: true}
	answer := func(at room.Millis) {
		all, err := s.Heartbeats(ctx)
		must(t, err)
		must(t, s.WriteHeartbeat(ctx, room.Heartbeat{Relay: "n0", Rollbacks: []room.Rollback{lost}, Answered: at, Revision: all["n0"].Revision}))
	}
	expect := func(id string, status int, text string) {
		t.Helper()
		r.expect("GET /v1/rooms/"+id+"/attendance", "", status, text)
		r.expect("GET /v1/rooms/"+id+"/lessons", "", status, text)
	}

	answer(0)
	expect("a", http.StatusServiceUnavailable, "forgotten: n0")
	expect("b", http.StatusServiceUnavailable, "forgotten: n0")
	r.expect("GET /v1/lessons/"+lessonOn("b", 0), "", http.StatusOK, "")
	r.expect("GET /v1/rooms/a/attendance?until="+hoursAgo(3).Time().Format(time.RFC3339), "", http.StatusOK, "")

	share := store.LostShareOf("b")
	revision, _, err := s.WriteBook(ctx, share+"1", 0, room.Book{{Room: "b"}})
	must(t, err)
	answer(lost.Noticed)
	expect("a", http.StatusServiceUnavailable, "in a minute")
	expect("b", http.StatusServiceUnavailable, "in a minute")

	must(t, s.DropBooks(ctx, share, revision))
	must(t, errOf(s.Update(ctx, "a", func(record *room.Room) error { record.PutBack(nil); return nil })))
	expect("a", http.StatusOK, "")
	expect("b", http.StatusOK, "")

	list := func(name string, started time.Time) {
		must(t, errOf(s.UpdateRelay(ctx, name, func(entry *store.Relay) error {
			entry.Started, entry.Supports.Version = started, compat.Newest
			return nil
		})))
	}
	list("added", lost.Noticed.Time().Add(time.Second))
	expect("b", http.StatusOK, "")
	list("down", lost.From.Time())
	expect("b", http.StatusServiceUnavailable, "down")
}
