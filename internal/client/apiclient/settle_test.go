package apiclient

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestARoomIsSettledBeforeItIsReadAfterAFailedChange(t *testing.T) {
	var reads []string
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(TimeHeader, time.Now().Format(time.RFC3339Nano))
		switch {
		case r.URL.Path == "/v1/time":
			w.WriteHeader(http.StatusNoContent)
		case r.Method == http.MethodDelete:
			http.Error(w, `{"code":"unavailable"}`, http.StatusServiceUnavailable)
		default:
			reads = append(reads, r.Method+" "+r.URL.RequestURI())
			_, _ = w.Write([]byte("{}"))
		}
	}))
	defer node.Close()
	c, ctx := &Client{URL: node.URL, Settles: true}, t.Context()
	for _, id := range []string{"read", "listed", "changed"} {
		_ = c.RemoveMember(ctx, id, "ann")
	}
	_, _ = c.Room(ctx, "other")
	_, _ = c.Room(ctx, "read")
	_, _ = c.Room(ctx, "read")
	_, _ = c.PutRoom(ctx, "changed", RoomChange{})
	_, _ = c.Rooms(ctx, "", 1)
	want := []string{
		"GET /v1/rooms/other", "GET /v1/rooms/read?settle=true", "GET /v1/rooms/read", "GET /v1/rooms/read",
		"PUT /v1/rooms/changed", "GET /v1/rooms/listed?settle=true", "GET /v1/rooms?after=&limit=1",
	}
	if !slices.Equal(reads, want) {
		t.Errorf("got %q", reads)
	}
}

func TestARoomThatTheClientCannotChangeHoldsUpNoList(t *testing.T) {
	for _, code := range []Code{CodeInvalid, CodeForbidden} {
		settles := 0
		c := refuser(func(r *http.Request) Code {
			if r.URL.Query().Has("settle") {
				settles++
				return code
			}
			return map[string]Code{http.MethodDelete: CodeUnavailable}[r.Method]
		}).client()
		c.Settles = true
		_ = c.RemoveMember(t.Context(), "no id", "ann")
		for range 2 {
			if err := c.do(t.Context(), http.MethodGet, "/v1/rooms?", nil, nil); err != nil || settles != 1 {
				t.Errorf("after %d answers of %s, the list got %v", settles, code, err)
			}
		}
	}
}
