package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
)

func TestACommandGoesOnToTheNextNodeButReportsALoneOneAtOnce(t *testing.T) {
	alive := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"id": "maths"}`) }))
	defer alive.Close()
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer broken.Close()
	for urls, want := range map[string]string{broken.URL + ", " + alive.URL: "maths", broken.URL: ""} {
		tries := 0
		room, err := ask(&admin{URL: urls, APIKey: "key", Wait: time.Minute}, func(ctx context.Context, c *api.Client) (api.Room, error) {
			tries++
			return c.Room(ctx, "maths")
		})
		if room.ID != want || (err == nil) != (want != "") || tries > 2 {
			t.Errorf("at %s, %d tries got %+v, %v", urls, tries, room, err)
		}
	}
}
