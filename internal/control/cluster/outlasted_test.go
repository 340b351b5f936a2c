package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestEachLessonThatOutlastsAnOutageIsStoredOnceAndFewAtATime(t *testing.T) {
	members, now := storetest.NewCluster(t, 1), time.Unix(1_900_000_000, 0)
	s := members.Client()
	for began := time.Now(); s.Version() < compat.Newest; time.Sleep(10 * time.Millisecond) {
		_, _ = s.UpdateRelay(t.Context(), "owner", func(entry *store.Relay) error { entry.Version = compat.Newest; return nil })
		if _, err := s.Relays(t.Context()); time.Since(began) > time.Minute {
			t.Fatal("the store has no version: ", err)
		}
	}
	c := New(Config{Self: store.Relay{Name: "owner"}, Keys: members.Keys, Store: s, Clock: wallclock.New(func() time.Time { return now })})
	ago := func(seconds room.Millis) room.Millis { return room.MillisOf(now) - 1000*seconds }
	presence := map[string]room.Presence{}
	run := func(id string, from room.Millis) {
		r := room.New(id, now)
		_ = r.SetMember("ann", "", room.Student)
		r.Owner, r.Clients, r.Revision = "owner", []string{"ann/1"}, 1
		r.Attendance = room.Attendance{Started: from, Stays: []room.Stay{{Member: "ann", From: from, Until: from, Opened: from}}}
		c.planner.Put(0, r)
		presence[id] = room.Presence{Clients: r.Clients, Hearing: room.Hearing{Spans: []room.Span{{Member: "ann", From: from, Until: ago(0)}}}}
	}
	const outlasted = 10
	for i := range outlasted {
		run(fmt.Sprint("before", i), ago(60))
	}
	run("after", ago(2))
	if due := c.toObserve(presence, nil, false); len(due) > 0 {
		t.Errorf("with no outage, %v are written", due)
	}
	for resumed, want := range map[room.Millis]int{ago(5): outlastedPerRound, ago(-5): 0} {
		c.resumed.Store(int64(resumed))
		if due := c.toObserve(presence, nil, false); len(due) != want {
			t.Errorf("at %d, with a stop until %d, %v are written", ago(0), resumed, due)
		}
	}
	c.outage.Store(&ownOutage{Span: room.Span{From: ago(30), Until: ago(5)}})
	if due := c.toObserve(presence, nil, true); len(due) > 0 {
		t.Errorf("a busy store is given %v", due)
	}
	writes := 0
	for range outlasted {
		due := c.toObserve(presence, nil, false)
		if writes += len(due); len(due) > outlastedPerRound {
			t.Errorf("one round writes %v", due)
		}
		for _, id := range due {
			r := c.ownedRecord(id).Clone()
			r.Observe(presence[id], now)
			r.Revision++
			c.planner.Put(0, r)
		}
	}
	if writes != outlasted {
		t.Errorf("%d lessons took %d writes", outlasted, writes)
	}
}
