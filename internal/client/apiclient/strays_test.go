package apiclient

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// heldUp is a node that a removal of Ann takes long to reach. It notes each other change's arrival.
type heldUp struct{ arrivals map[string]time.Time }

func (h heldUp) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	if strings.HasSuffix(r.URL.Path, "/ann") {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	h.arrivals[r.URL.Path] = time.Now()
	header := http.Header{TimeHeader: {time.Now().Format(time.RFC3339Nano)}}
	return &http.Response{StatusCode: http.StatusNoContent, Header: header, Body: io.NopCloser(strings.NewReader(""))}, nil
}

func TestARoomsNextChangeWaitsOutOneThatWasCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, cancelledAfter = 7 * time.Second, 300 * time.Millisecond
		node, strays, began := heldUp{map[string]time.Time{}}, &Strays{}, time.Now()
		remove := func(ctx context.Context, room, member string) error {
			c := &Client{URL: "http://node", HTTP: &http.Client{Transport: node}, Timeout: timeout, Settles: true, Strays: strays}
			return c.RemoveMember(ctx, room, member)
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(cancelledAfter, cancel)
		if remove(ctx, "maths", "ann") == nil {
			t.Fatal("the cancelled call succeeded")
		}
		for _, next := range []struct {
			room string
			at   time.Duration
		}{{"art", cancelledAfter}, {"maths", timeout}} {
			err := remove(t.Context(), next.room, "bob")
			if at := node.arrivals["/v1/rooms/"+next.room+"/members/bob"].Sub(began); err != nil || at != next.at {
				t.Errorf("the change to %s left after %v, want %v: %v", next.room, at, next.at, err)
			}
		}
	})
}
