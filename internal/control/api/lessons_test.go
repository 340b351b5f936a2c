package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

var firstLesson = time.Date(2020, 1, 1, 16, 0, 0, 0, time.UTC)

func lessonOn(id string, day int) string {
	return room.LessonID{Room: id, Started: room.MillisOf(firstLesson.AddDate(0, 0, day))}.String()
}

// teach stores an hour's lesson for each of some days, as the room's owner would after an outage.
func teach(t testing.TB, s *store.Store, id string, days int) {
	for day := range days {
		from := room.MillisOf(firstLesson.AddDate(0, 0, day))
		heard := room.Hearing{Spans: []room.Span{{Member: "t", From: from, Until: from + 3600_000, Ended: true}, {Member: "s", From: from + 5, Until: from + 1800_005, Ended: true}}}
		if _, err := s.Upsert(t.Context(), id, func(r *room.Room) error {
			_, _ = r.SetMember("t", "", room.Tutor), r.SetMember("s", "", room.Student)
			r.Observe(room.Presence{Hearing: heard}, (from + 7200_000).Time())
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLessonsAreListedInPagesAndReadWithTheirLateVisits(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s := r.stores.Stores[0]
	r.lesson("maths")
	wantCode(t, "a list before the raise", errOf(r.Lessons(ctx, "maths", apiclient.LessonQuery{})), CodeVersion)
	wantCode(t, "an end before the raise", r.EndLesson(ctx, "maths"), CodeVersion)
	r.raiseToNewest()
	teach(t, s, "maths", 25)
	late := room.MillisOf(firstLesson.AddDate(0, 0, 3)) + 1800_005
	must(t, errOf(s.Update(ctx, "maths", func(record *room.Room) error {
		span := room.Span{Member: "s", From: late - 60_000, Until: late + 60_000}
		record.AddLate(room.Entry{Hearing: room.Hearing{Spans: []room.Span{span}}, Owned: []room.Span{span}})
		return nil
	})))
	for _, c := range []struct{ from, until, limit int }{{0, 25, 0}, {0, 25, 1}, {2, 9, 3}, {3, 4, 1}, {24, 25, 5}, {7, 7, 2}} {
		var got, want []string
		query := apiclient.LessonQuery{From: firstLesson.AddDate(0, 0, c.from), Until: firstLesson.AddDate(0, 0, c.until), Limit: c.limit}
		for more := true; more; more = query.After != "" {
			page, err := r.Lessons(ctx, "maths", query)
			must(t, err)
			for _, l := range page.Lessons {
				got = append(got, l.ID)
				if student := l.Attendance.Members[1]; student.Role != room.Student || (student.Seconds == 1860) != (l.ID == lessonOn("maths", 3)) || l.Ended.Sub(l.Started) != time.Hour {
					t.Errorf("it has %+v", l)
				}
			}
			query.After = page.Next
		}
		for day := c.until - 1; day >= c.from; day-- {
			want = append(want, lessonOn("maths", day))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v gives %q", c, got)
		}
	}
	if l, err := r.Lesson(ctx, lessonOn("maths", 3)); err != nil || l.Attendance.Members[1].Seconds != 1860 || l.Recording != "" {
		t.Errorf("it is %+v, %v", l, err)
	} else if status, body := r.raw("GET "+l.Report, ""); status != http.StatusOK {
		t.Errorf("%s: %d %s", l.Report, status, body)
	}
	for path, want := range map[string]int{
		"lessons/maths:1": 404, "lessons/none:1": 404, "lessons/maths": 400, "rooms/maths/lessons?limit=101": 400, "rooms/maths/lessons?after=art:1": 400,
	} {
		if status, body := r.raw("GET /v1/"+path, ""); status != want {
			t.Errorf("%s: %d %s", path, status, body)
		}
	}
}

func TestMetadataIsAnObjectOfBoundedSizeThatOtherChangesKeep(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	put := func(metadata string) (Room, error) {
		return r.PutRoom(ctx, "a", RoomChange{Metadata: json.RawMessage(metadata)})
	}
	wantCode(t, "metadata before the raise", errOf(put(`{}`)), CodeVersion)
	r.raiseToNewest()
	for _, c := range [][2]string{{`{"booking": 12345678901234567890, "für": "Zoë"}`, `{"booking":12345678901234567890,"für":"Zoë"}`}, {``, `{"booking":12345678901234567890,"für":"Zoë"}`}, {`null`, ``}} {
		if got, err := put(c[0]); err != nil || string(got.Metadata) != c[1] {
			t.Errorf("%s gives %s, %v", c[0], got.Metadata, err)
		}
	}
	for _, bad := range []string{`"text"`, `[1]`, `{"a":"` + strings.Repeat("x", room.MaxMetadataBytes) + `"}`} {
		wantCode(t, bad[:3], errOf(put(bad)), CodeInvalid)
	}
}

func TestTheLastLessonIsReadWithoutTheRoomsPast(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	s := r.stores.Stores[0]
	r.raiseToNewest()
	teach(t, s, "maths", 5)
	record, err := s.Get(ctx, "maths")
	must(t, err)
	for day, want := range map[int]int{4: 0, 3: 2} {
		if read, err := s.EarlierStays(ctx, record, store.Since(room.MillisOf(firstLesson.AddDate(0, 0, day)))); err != nil || len(read) != want {
			t.Errorf("for day %d it reads %d stays, %v", day, len(read), err)
		}
	}
}

func BenchmarkLastLesson(b *testing.B) {
	s := storetest.New(b)
	if _, err := s.UpdateRelay(b.Context(), "n0", func(entry *store.Relay) error { entry.Version = compat.Newest; return nil }); err != nil || s.Require(b.Context(), room.Lessons) != nil {
		b.Fatal("the version does not rise: ", err)
	}
	handler := NewHandler(Config{Store: s, Cluster: &fakeCluster{}, APIKeys: []string{"key"}})
	for id, days := range map[string]int{"one": 1, "thousand": 1001} {
		teach(b, s, id, days)
		for name, path := range map[string]string{"read": "lessons/" + lessonOn(id, days-1), "list": "rooms/" + id + "/lessons?limit=1"} {
			b.Run(name+"/"+id, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					request, answer := httptest.NewRequest(http.MethodGet, "/v1/"+path, nil), httptest.NewRecorder()
					request.Header.Set("Authorization", "Bearer key")
					if handler.ServeHTTP(answer, request); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), lessonOn(id, days-1)) {
						b.Fatal(answer.Code, answer.Body)
					}
				}
			})
		}
	}
}
