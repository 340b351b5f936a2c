package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/wallclock"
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
