package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/brightbay/brightrelay/client"
)

func TestEachJoinOfAPreparedClientThatHasGivenUpFails(t *testing.T) {
	noRelay := httptest.NewServer(http.NotFoundHandler())
	defer noRelay.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	prepared, err := client.Prepare(ended, client.Config{URLs: []string{noRelay.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	for i, ctx := range []context.Context{ended, t.Context()} {
		if c, err := prepared.Join(ctx); c != nil || err == nil {
			t.Errorf("join %d got %v, %v", i, c, err)
		}
	}
}
