package h2conn

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func dialTo(ctx context.Context, t *testing.T, within time.Duration, handler http.HandlerFunc) (net.Conn, error) {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close) // it waits for the handler
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	return Dial(server.Client(), request, within)
}

func serving(serve func(net.Conn)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { Accept(w, r, func(conn net.Conn) { go serve(conn) }) }
}

func TestAllThatTheServerWroteArrivesThoughItHasClosed(t *testing.T) {
	sent := strings.Repeat("answer", 3*bufferBytes)
	conn, err := dialTo(t.Context(), t, time.Minute, serving(func(conn net.Conn) {
		_, _ = conn.Read(make([]byte, 1))
		_, _ = io.WriteString(conn, sent)
		_ = conn.Close()
	}))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Write([]byte("?"))
	time.Sleep(50 * time.Millisecond)
	if got, err := io.ReadAll(conn); string(got) != sent {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(sent), err)
	}
}

func TestTheServerSeesTheClientsCloseAndTheEndOfItsContext(t *testing.T) {
	for _, closes := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		conn, err := dialTo(ctx, t, time.Minute, serving(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn); close(ended) }))
		if err != nil {
			t.Fatal(err)
		}
		if closes {
			_ = conn.Close()
		} else {
			cancel()
		}
		<-ended
		cancel()
	}
}

func TestARefusalAndASilenceFailTheDial(t *testing.T) {
	if _, err := dialTo(t.Context(), t, time.Minute, http.NotFound); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("a refusal gave %v", err)
	}
	if _, err := dialTo(t.Context(), t, 100*time.Millisecond, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }); err == nil {
		t.Error("a silence gave a connection")
	}
}
