package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// heardUntil is the latest packet in a book.
func heardUntil(b room.Book) (last time.Time) {
	for _, e := range b {
		for _, span := range e.Spans {
			if span.Until.Time().After(last) {
				last = span.Until.Time()
			}
		}
	}
	return last
}

// awaitBook returns once the store knows that a member was heard after a time.
func (s *site) awaitBook(after time.Time) {
	records := s.openStore()
	defer records.Close()
	eventually(s.t, "store a book", func(ctx context.Context) error {
		names, err := records.Books(ctx)
		for name := range names {
			if b, _, _ := records.Book(ctx, name); heardUntil(b).After(after) {
				return nil
			}
		}
		return fmt.Errorf("the books are %v, %w", names, err)
	})
}

// The only node has nowhere to hand its lesson, so its disk is left as a crash would show it.
func TestADiskShowsUntilWhenItsLessonRanAndAQuickRestartKeepsIt(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t), t.TempDir()
	first := s.start("first", "--data-dir", dir, "--drain-timeout", "1s")
	tokens := makeRoom(t, first.api, "maths", "ann", "bob")
	join := func(n *local, member string) {
		eventually(t, "join", func(context.Context) error {
			joined, err := client.Join(t.Context(), client.Config{URLs: []string{n.url}, Token: tokens[member], Audio: true})
			if err == nil {
				t.Cleanup(joined.Close)
			}
			return err
		})
	}
	join(first, "ann")
	running := time.Now().Add(3 * time.Second)
	s.awaitBook(running)
	first.stop()
	latest := time.Now()

	saved := must(store.Salvage(t.Context(), dir)).Rooms[0].Attendance
	if until := saved.Stays[len(saved.Stays)-1].Until.Time(); until.Before(running) || until.After(latest) {
		t.Errorf("a visit that ended between %v and %v is salvaged as %+v", running, latest, saved)
	}

	first = s.start("first", "--data-dir", dir)
	join(first, "bob")
	var read client.Attendance
	eventually(t, "read the attendance", func(ctx context.Context) (err error) { read, err = first.api.Attendance(ctx, "maths"); return err })
	left, came := read.Members[0].Stays[len(read.Members[0].Stays)-1], read.Members[1].Stays[0]
	if left.Until.After(latest) {
		t.Errorf("the cluster had stopped by %v, and the visit is %+v", latest, left)
	}
	if isQuick := came.From.Sub(left.Until) <= room.LeaveAfter; left.Lesson == "" || isQuick != (came.Lesson == left.Lesson) {
		t.Errorf("%+v follows %+v", came, left)
	}
}
