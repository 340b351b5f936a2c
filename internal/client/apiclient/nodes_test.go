package apiclient

import (
	"context"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// namedNodes behave as their hosts say.
type namedNodes struct{}

func (namedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	switch r.URL.Host {
	case "dead":
		return nil, syscall.ECONNREFUSED
	case "paused":
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestEveryNodeGetsATryHoweverLongTheOthersTake(t *testing.T) {
	for chooses, most := range map[bool]time.Duration{false: DefaultTimeout + time.Second, true: promptly} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{URL: "http://paused", Others: []string{"http://dead", "http://alive"}, HTTP: &http.Client{Transport: namedNodes{}}}
			began := time.Now()
			if chooses {
				c.Choose(t.Context())
			}
			read := func(context.Context) error { _, err := c.Room(t.Context(), "maths"); return err }
			if err := c.Once(t.Context(), time.Second, read); err != nil || time.Since(began) > most {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
			if c.Others[1] = "http://dead"; c.Once(t.Context(), 0, read) == nil {
				t.Error("it succeeded with no node alive")
			}
		})
	}
}
