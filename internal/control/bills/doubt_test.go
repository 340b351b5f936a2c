package bills

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// desk is one Keeper with a store of one room. Ann has been heard there for a minute, of which her stored visit has nothing.
type desk struct {
	fickleStore
	*Keeper
	now      time.Time
	held     []room.Room
	stored   *room.Room
	known    room.Known
	heard    room.Hearing
	log      bytes.Buffer
	doubtful []room.Span
}

func newDesk(t *testing.T, owner string) (*desk, room.Room) {
	d := &desk{now: time.Unix(1_900_000_000, 0)}
	r, joined := room.New("maths", d.now), room.MillisOf(d.now)
	r.Owner, r.Attendance.Stays = owner, []room.Stay{{Member: "ann", Role: room.Student, From: joined, Until: joined, Final: true}}
	d.Keeper = New(Config{
		Relay: "here", Store: &deskStore{desk: d, Store: &d.fickleStore}, Now: func() time.Time { return d.now }, HasStore: func() bool { return true },
		Rooms: func() []room.Room { return d.held }, Heard: func(string) room.Hearing { return d.heard.Clone() },
		Log: slog.New(slog.NewTextHandler(&d.log, nil)), Doubted: func(e room.Entry) { d.doubtful = append(d.doubtful, e.Spans...) },
	})
	d.Start(t.Context())
	d.held, d.now = []room.Room{r}, d.now.Add(time.Minute)
	d.heard = room.Hearing{Life: r.Life(), Spans: []room.Span{{Member: "ann", Role: room.Student, From: joined, Until: room.MillisOf(d.now), Ended: true}}}
	d.note()
	return d, r
}

type deskStore struct {
	Store
	desk *desk
}

func (s *deskStore) Update(_ context.Context, _ string, change store.Change) (room.Room, error) {
	if s.desk.stored == nil {
		return room.Room{}, store.ErrNotFound
	}
	s.desk.stored.Consult(s.desk.known)
	return room.Room{}, change(s.desk.stored)
}

func (*deskStore) AddLateToDeleted(_ context.Context, e room.Entry) ([]room.Span, error) {
	return e.Spans, nil
}

// expect lets a minute pass without the room, by when the book must be empty.
func (d *desk) expect(t *testing.T, doubtful int) {
	t.Helper()
	for d.held = nil; d.now.Sub(d.heard.Spans[0].Until.Time()) < time.Minute; d.now = d.now.Add(NoteEvery) {
		d.note()
		d.BillLate(t.Context())
	}
	logged := strings.Count(d.log.String(), "room=maths member=ann role=student from=")
	if left := d.book(func(*entry) bool { return true }); len(left) > 0 || len(d.doubtful) != doubtful || logged != doubtful {
		t.Errorf("the book has %+v, %+v is doubtful, and the log says %q", left, d.doubtful, &d.log)
	}
}

func TestAnOwnersTimeInARoomThatLeftNoRemainsIsDoubtful(t *testing.T) {
	d, r := newDesk(t, "here")
	d.Lose(r, room.Room{ID: r.ID})
	d.expect(t, 1)
}

func TestTimeBehindADamagedPageIsDoubtful(t *testing.T) {
	d, r := newDesk(t, "here")
	r.Attendance.Pages = 1
	d.stored, d.known = &r, room.Known{Damaged: true}
	d.expect(t, 1)
}

// The application deletes the room as soon as the bill comes, which is before the relays' next notes.
func TestAnOrdinaryDeletionLeavesNothingDoubtful(t *testing.T) {
	for name, learn := range map[string]func(d *desk, before, ended room.Room){
		"as the owner":         func(d *desk, _, ended room.Room) { d.Lose(ended, room.Room{ID: ended.ID}) },
		"as it lets go":        func(d *desk, before, ended room.Room) { ended.Release(); d.Lose(before, ended) },
		"after its watch does": func(d *desk, before, ended room.Room) { d.Lose(before, room.Room{ID: ended.ID}); d.Review(ended) },
	} {
		t.Run(name, func(t *testing.T) {
			d, r := newDesk(t, "here")
			ended := r.Clone()
			ended.Attendance.Stays[0].Until = d.heard.Spans[0].Until
			learn(d, r, ended)
			d.expect(t, 0)
		})
	}
	t.Run("as a standby", func(t *testing.T) {
		d, _ := newDesk(t, "there")
		d.expect(t, 0)
	})
}

// The lesson gets a record before the list that the keeper reads does.
func TestABookTakesNothingThatWasHeardInTheRoomsNextLife(t *testing.T) {
	d, r := newDesk(t, "here")
	r.Close()
	r.Restore(r.Clone(), d.now, 0)
	d.heard = room.Hearing{Life: r.Life(), Spans: []room.Span{{Member: "bob", From: r.Began, Until: r.Began + 9000}}}
	d.note()
	if b := d.book(func(*entry) bool { return true }); len(b) != 1 || len(b[0].Spans) != 1 || b[0].IsOf(r) {
		t.Errorf("it has %+v", b)
	}
}

// Release 0.7 noted one after every rebuild, and no relay can answer it.
func TestARollbackOfRelease07HoldsUpNothingAndBillsNothingTwice(t *testing.T) {
	d, r := newDesk(t, "here")
	var noted room.Heartbeat
	text := fmt.Sprintf(`{"relay":"there","at":%d,"rollbacks":[{"from":0,"until":%[1]d,"noticed":%[1]d}]}`, d.now.UnixMilli())
	if err := json.Unmarshal([]byte(text), &noted); err != nil {
		t.Fatal(err)
	}
	d.compared = room.Heartbeats{"there": noted}
	if awaited := store.Unanswered(d.compared, []store.Relay{{Name: "there"}}); len(awaited) > 0 || d.compared.Since(0).Until != 0 {
		t.Errorf("%v are awaited for %+v", awaited, d.compared.Since(0))
	}
	d.stored, d.entries[r.ID][0].Life = &r, room.Life{}
	if d.expect(t, 1); r.Attendance.Pages > 0 {
		t.Errorf("it has billed %+v", r.Attendance.NewPages)
	}
}
