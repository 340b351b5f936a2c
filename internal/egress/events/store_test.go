package events

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openStore(t testing.TB, config store.Config, version compat.Version) *store.Store {
	config.Listener, config.Keys = must(net.Listen("tcp", "127.0.0.1:0")), must(pki.Generate(t.TempDir()))
	config.Name, config.Members, config.Dir = "r1", map[string]string{"r1": config.Listener.Addr().String()}, t.TempDir()
	s := must(store.Open(config))
	t.Cleanup(s.Close)
	storetest.AwaitReady(t, s)
	must(s.UpdateRelay(t.Context(), "r1", func(r *store.Relay) error { r.Version = version; return nil }))
	must(s.Relays(t.Context()))
	return s
}

func create(r *room.Room) error {
	r.Members = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}, {ID: "bob", Role: room.Student, Incarnation: "2"}}
	return nil
}

func join(client string) store.Change {
	return func(r *room.Room) error {
		r.Owner, r.Standby, r.SecondStandby = "r1", "r2", "r3"
		r.AddClients([]string{client})
		return nil
	}
}

func TestAWeeklyRoomKeepsItsSizeItsAttendanceAndItsEvents(t *testing.T) {
	const weeks = 30
	var hours atomic.Int64
	ctx, s := t.Context(), openStore(t, store.Config{
		Now: func() time.Time { return time.Unix(1_900_000_000+3600*hours.Load(), 0) }, Delivered: func(string, uint64) bool { return false },
	}, compat.Newest)
	r := must(s.Upsert(ctx, "maths", create))
	var sizes []int
	for range weeks {
		must(s.Update(ctx, "maths", join("ann/1")))
		hours.Add(7 * 24)
		r = must(s.Update(ctx, "maths", func(r *room.Room) error { r.Clients = nil; r.Release(); return nil }))
		sizes = append(sizes, len(must(json.Marshal(r))))
	}
	if stays := append(must(s.EarlierStays(ctx, r, nil)), r.Attendance.Stays...); len(stays) != weeks || sizes[weeks-1] > sizes[1]+5 {
		t.Errorf("%d stays, in records of %v bytes", len(stays), sizes)
	}

	must(s.Update(ctx, "maths", join("ann/1")))
	must(0, s.Delete(ctx, "maths", func(room.Room) bool { return true }))
	if _, err := s.EarlierStays(ctx, r, nil); err == nil {
		t.Error("the attendance outlived its room")
	}
	ids := map[string]bool{}
	for _, b := range must(s.Backlog(ctx, "", pageSize)).Batches {
		for _, e := range b.Events {
			ids[render(b.Room, b.Outbox, "", e).ID()] = true
		}
	}
	if len(ids) != 5*(weeks+1) {
		t.Errorf("the backlog has %d events", len(ids))
	}
}

func TestAReportIsOfItsLessonAndABillKeepsItsOrder(t *testing.T) {
	ctx, s := t.Context(), openStore(t, store.Config{Delivered: func(string, uint64) bool { return false }}, compat.Floor)
	must(s.Upsert(ctx, "maths", create))
	must(s.Update(ctx, "maths", join("ann/1")))
	must(0, s.Delete(ctx, "maths", func(room.Room) bool { return true }))
	events := must(s.Backlog(ctx, "", pageSize)).Batches[0].Events
	if last := render("maths", "", "", events[len(events)-1]); last.Type != "report.ready" || !strings.Contains(string(last.Data), "lesson=true") {
		t.Errorf("%s has %s", last.Type, last.Data)
	}
	bill := render("maths", "", "", room.Event{Type: room.LessonEnded, Stays: []room.Stay{{Member: "ann", From: 9000, Until: 9000}, {Member: "ann", From: 1000, Until: 1000}}})
	if text := string(bill.Data); strings.Index(text, ":09Z") > strings.Index(text, ":01Z") {
		t.Errorf("the visits are not as stored: %s", text)
	}
}

// BenchmarkRush stores 2,000 joins a second for 10 s, in rooms of two. Its receiver takes 50 ms.
func BenchmarkRush(b *testing.B) {
	for _, mode := range []string{"attendance", "events"} {
		b.Run(mode, func(b *testing.B) { rush(b, mode) })
	}
}

type delays struct {
	mu  sync.Mutex
	all []time.Duration
}

func (d *delays) add(since time.Time) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, time.Since(since))
	return len(d.all)
}

func (d *delays) report(b *testing.B, name string) {
	slices.Sort(d.all)
	b.ReportMetric(1000*d.all[len(d.all)/2].Seconds(), name+"-p50-ms")
	b.ReportMetric(1000*d.all[len(d.all)*99/100].Seconds(), name+"-p99-ms")
}

func rush(b *testing.B, mode string) {
	const rooms, joinEvery = 10_000, time.Second / 2000
	var joins, events delays
	allCame := make(chan struct{})
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var e webhook.Event
		must(0, json.NewDecoder(r.Body).Decode(&e))
		if time.Sleep(50 * time.Millisecond); events.add(e.Timestamp) == 3*rooms {
			close(allCame)
		}
	}))
	defer receiver.Close()
	d, config, version := must(New(webhook.Config{URL: receiver.URL, Secrets: []string{secret}})), store.Config{}, compat.Newest
	if mode == "events" {
		config.Delivered = d.Delivered
	}
	ctx, s := b.Context(), openStore(b, config, version)
	go d.sender.Run(ctx)
	var known []store.Result
	for len(known) < rooms {
		ids := make([]string, 500)
		for i := range ids {
			ids[i] = fmt.Sprint("room-", len(known)+i)
		}
		known = append(known, s.UpsertMany(ctx, ids, create)...)
	}
	var lessons sync.WaitGroup
	var failed atomic.Int64
	start := time.Now()
	for i, made := range known {
		time.Sleep(time.Until(start.Add(time.Duration(2*i) * joinEvery)))
		lessons.Go(func() {
			r := must(made.Room, made.Err)
			for _, client := range []string{"ann/1", "bob/1"} {
				began := time.Now()
				stored, err := s.UpdateFrom(ctx, r, join(client))
				for ; err != nil; stored, err = s.Update(ctx, r.ID, join(client)) {
					failed.Add(1)
					time.Sleep(time.Second / 4)
				}
				r = stored
				joins.add(began)
				d.Offer(r)
			}
		})
	}
	lessons.Wait()
	joins.report(b, "join")
	if b.ReportMetric(float64(failed.Load()), "retries"); mode == "events" {
		<-allCame
		events.report(b, "event")
	}
}

func TestALostBatchsBillsAreSentAgainAsTheyWere(t *testing.T) {
	var now atomic.Int64
	now.Store(1_900_000_000_000)
	ctx, s := t.Context(), openStore(t, store.Config{
		Now: func() time.Time { return time.UnixMilli(now.Load()) }, Delivered: func(string, uint64) bool { return false },
	}, compat.Newest)
	must(s.Upsert(ctx, "maths", create))
	late := room.Span{Member: "bob", From: room.Millis(now.Load()), Until: room.Millis(now.Load() + 9000)}
	for _, visits := range []int{1, 40} { // the second lesson's leave the record
		must(s.Update(ctx, "maths", join("ann/1")))
		for i := range visits {
			now.Add(1000)
			must(s.Update(ctx, "maths", func(r *room.Room) error { return r.SetMember(fmt.Sprint("guest", i), "", room.Student) }))
			must(s.Update(ctx, "maths", join(fmt.Sprint("guest", i, "/1"))))
			must(s.Update(ctx, "maths", func(r *room.Room) error {
				r.RemoveMember(fmt.Sprint("guest", i))
				r.Clients = r.Clients[:1]
				r.Observe(room.Presence{Clients: r.Clients, Hearing: room.Hearing{Spans: []room.Span{{Member: "ann", From: r.Attendance.Started, Until: room.Millis(now.Load())}}}}, time.UnixMilli(now.Load()))
				return nil
			}))
		}
		now.Add(3600_000)
		must(s.Update(ctx, "maths", func(r *room.Room) error { r.Clients = nil; r.Release(); return nil }))
	}
	must(s.Update(ctx, "maths", func(r *room.Room) error {
		r.AddLate(room.Entry{Hearing: room.Hearing{Spans: []room.Span{late}}})
		return nil
	}))
	takeBills := func() (keys []string, bills map[string]string) {
		bills = map[string]string{}
		for _, b := range must(s.Backlog(ctx, "", pageSize)).Batches {
			keys = append(keys, b.Key)
			for _, e := range b.Events {
				if sent := render(b.Room, b.Outbox, b.Metadata, e); e.Type == room.LessonEnded {
					bills[sent.ID()] = string(must(json.Marshal(sent)))
				}
			}
		}
		must(0, s.DropFromBacklog(ctx, keys))
		return keys, bills
	}
	keys, lost := takeBills()
	must(0, s.RebillBatch(ctx, keys[0]))
	if _, again := takeBills(); len(lost) != 3 || !maps.Equal(again, lost) {
		t.Errorf("%v\nare sent again as\n%v", lost, again)
	}
}

func TestARecordingsEventHasItsLessonAndMetadataAlsoWhenItIsRepeated(t *testing.T) {
	ctx, s := t.Context(), openStore(t, store.Config{}, compat.Newest)
	must(s.Upsert(ctx, "maths", func(r *room.Room) error { r.Metadata = `{"booking":1}`; return create(r) }))
	lesson := must(s.Update(ctx, "maths", join("ann/1"))).Attendance.Started
	time.Sleep(5 * time.Millisecond) // so that the take has another start
	take := must(s.Update(ctx, "maths", func(r *room.Room) error { r.Record = true; return nil })).Take.Started
	if r := must(s.Update(ctx, "maths", func(r *room.Room) error { r.Record = false; return nil })); !r.Attendance.Stays[0].Recorded {
		t.Error("her visit does not show that it was recorded")
	}
	for range 2 {
		must(0, s.AnnounceTake(ctx, take, room.Batch{Room: "maths", Outbox: "maths/recordings", Events: []room.Event{{Number: 1, Type: room.RecordingReady}}}))
		b := must(s.Backlog(ctx, "", pageSize)).Batches[0]
		if got, want := render(b.Room, b.Outbox, b.Metadata, b.Events[0]).Data, fmt.Sprintf(`"lesson":"maths:%d"`, lesson); !strings.Contains(string(got), want) || !strings.Contains(string(got), `{"booking":1}`) {
			t.Errorf("it has %s", got)
		}
	}
}

func TestALessonsLastEventsKeepItsBookingWhenTheNextIsSetFirst(t *testing.T) {
	var now atomic.Int64
	now.Store(1_900_000_000_000)
	ctx, s := t.Context(), openStore(t, store.Config{
		Now: func() time.Time { return time.UnixMilli(now.Add(1000)) }, Delivered: func(string, uint64) bool { return false },
	}, compat.Newest)
	must(s.Upsert(ctx, "maths", func(r *room.Room) error { r.Metadata, r.Record = `{"booking":1}`, true; return create(r) }))
	take := must(s.Update(ctx, "maths", join("ann/1"))).Take.Started
	must(s.Update(ctx, "maths", func(r *room.Room) error { r.EndLesson(); return nil }))
	must(s.Update(ctx, "maths", func(r *room.Room) error { r.Metadata = `{"booking":2}`; return nil }))
	must(s.Update(ctx, "maths", func(r *room.Room) error { r.Release(); return nil }))
	must(0, s.AnnounceTake(ctx, take, room.Batch{Room: "maths", Outbox: "maths/recordings", Events: []room.Event{{Number: 1, Type: room.RecordingReady}}}))
	var got []string
	for _, b := range must(s.Backlog(ctx, "", pageSize)).Batches {
		for _, e := range b.Events {
			got = append(got, b.PastMetadata.Of(e, b.Metadata))
		}
	}
	if !slices.Equal(got, slices.Repeat([]string{`{"booking":1}`}, 6)) {
		t.Errorf("they have %q", got)
	}
}
