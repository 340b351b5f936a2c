package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestKeysMayHoldOnlyTheReadOnlyKey(t *testing.T) {
	a, key := &admin{URL: "http://127.0.0.1:1", Keys: t.TempDir()}, strings.Repeat("k", 32)
	if err := os.WriteFile(filepath.Join(a.Keys, "readonly.key"), []byte(key), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := a.connect(); err != nil || a.client.Key != key {
		t.Error(err)
	}
}

func TestAKeyMayEndInANewlineButMustBeOneLine(t *testing.T) {
	a := &admin{URL: "http://127.0.0.1:1\n", APIKey: "key\n"}
	if err := a.connect(); err != nil || a.client.Key != "key" {
		t.Error(err)
	}
	if a.APIKey = "key\nother"; !strings.Contains(fmt.Sprint(a.connect()), "BRIGHTRELAY_API_KEY") {
		t.Error(a.connect())
	}
}
