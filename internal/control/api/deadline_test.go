package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestACallIsNotCarriedOutTooLateOrTooSoon(t *testing.T) {
	r, clock := newRig(t), wallclock.New(time.Now)
	r.lesson("a")
	handler := NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: []string{r.Key}, Clock: clock})
	expect := func(why, deadline string, want int) {
		request, answer := httptest.NewRequest(http.MethodPut, "/v1/rooms/a/members/late", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+r.Key)
		request.Header.Set(deadlineHeader, deadline)
		if handler.ServeHTTP(answer, request); answer.Code != want {
			t.Errorf("%s: got %d %s, want %d", why, answer.Code, answer.Body, want)
		}
	}
	in := func(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339Nano) }
	expect("before the peers have voted on the time", in(time.Hour), http.StatusServiceUnavailable)
	clock.Settle()
	expect("past its deadline", in(-time.Millisecond), http.StatusServiceUnavailable)
	expect("with a bad deadline", "soon", http.StatusBadRequest)
	expect("in time, and the first to add the member", in(time.Hour), http.StatusCreated)
}

func TestAPauseRightAfterReadingTheClockDoesNotExtendADeadline(t *testing.T) {
	const pause = 400 * time.Millisecond
	r, clock := newRig(t), wallclock.New(func() time.Time {
		defer time.Sleep(pause)
		return time.Now()
	})
	clock.Settle()
	request := httptest.NewRequest(http.MethodPut, "/v1/rooms/a", nil)
	request.Header.Set(deadlineHeader, time.Now().Add(pause/2).Format(time.RFC3339Nano))
	s := &server{Config: Config{Store: r.stores.Stores[0], Clock: clock}}
	_, err := s.byDeadline(request, func(call *http.Request) (any, error) {
		return s.Store.Upsert(call.Context(), "a", func(*room.Room) error { return nil })
	})
	if _, missing := s.Store.Get(t.Context(), "a"); err == nil || !errors.Is(missing, store.ErrNotFound) {
		t.Errorf("the change got %v, and a read of it %v", err, missing)
	}
}

// slowLink holds a change until its caller has given up, as TCP does in a partition.
type slowLink struct {
	next http.RoundTripper
	cut  bool
	held *http.Request
}

func (l *slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if !l.cut {
		return l.next.RoundTrip(r)
	}
	l.held = r.Clone(context.WithoutCancel(r.Context()))
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestALateCallDoesNotUndoARemovalWhateverTheClocks(t *testing.T) {
	const day = 20 * time.Hour
	for _, skews := range [][2]time.Duration{{0, 0}, {day, day}, {-day, -day}, {4500 * time.Millisecond, 0}, {50 * time.Second, 0}, {day, 0}} {
		t.Run(fmt.Sprint(skews[0], " and then ", skews[1]), func(t *testing.T) {
			r := newRig(t)
			skew := r.skewClock()
			skew.Store(int64(skews[0]))
			link := &slowLink{next: r}
			r.HTTP.Transport = link
			r.lesson("a")

			link.cut = true
			brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if _, err := r.PutMember(brief, "a", Member{ID: "pupil"}); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("the held call: got %v", err)
			}
			link.cut = false
			skew.Store(int64(skews[1]))
			must(t, r.RemoveMember(t.Context(), "a", "pupil"))

			late := httptest.NewRecorder()
			r.handler.ServeHTTP(late, link.held)
			after, err := r.Room(t.Context(), "a")
			must(t, err)
			if late.Code != http.StatusServiceUnavailable || len(after.Members) != 1 {
				t.Errorf("the late call got %d %s, and left %v", late.Code, late.Body, after.Members)
			}
		})
	}
}

func TestAClientFollowsAJumpOfTheNodesClock(t *testing.T) {
	var skew time.Duration
	r, clock := newRig(t), wallclock.New(func() time.Time { return time.Now().Add(skew) })
	r.handler = NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: []string{r.Key}, Clock: clock})
	wantCode(t, "before the peers have voted on the time", r.DeleteRoom(t.Context(), "a"), CodeUnavailable)
	clock.Settle()
	r.lesson("a")
	skew = time.Hour
	wantCode(t, "the first call after the jump", r.DeleteRoom(t.Context(), "a"), CodeUnavailable)
	must(t, r.DeleteRoom(t.Context(), "a"))
}
