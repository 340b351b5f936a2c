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

// slowToReturn is heldUp, for a caller whose goroutine runs late.
type slowToReturn struct{ heldUp }

func (s slowToReturn) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := s.heldUp.RoundTrip(r)
	if err != nil {
		time.Sleep(time.Millisecond)
	}
	return response, err
}

func TestAChangeWaitsOutACancelledOneThatHasYetToReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := slowToReturn{heldUp{map[string]time.Time{}}}, time.Now()
		c := &Client{URL: "http://node", HTTP: &http.Client{Transport: node}, Timeout: 7 * time.Second, Settles: true, Strays: &Strays{}}
		ctx, cancel := context.WithCancel(t.Context())
		returned := make(chan error)
		go func() { returned <- c.RemoveMember(ctx, "maths", "ann") }()
		leaves := func(member string, want time.Duration) {
			err := c.RemoveMember(t.Context(), "maths", member)
			if at := node.arrivals["/v1/rooms/maths/members/"+member].Sub(began); err != nil || at != want {
				t.Errorf("the removal of %s left after %v, want %v: %v", member, at, want, err)
			}
		}
		time.Sleep(time.Second)
		leaves("bob", time.Second)
		cancel()
		leaves("cy", c.Timeout)
		if <-returned == nil {
			t.Error("the cancelled call succeeded")
		}
	})
}
