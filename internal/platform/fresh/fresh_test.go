package fresh

import (
	"context"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func write(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAChangedFileIsTakenOnceItIsWholeAndUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "number")
		write(t, path, "1")
		number, _ := Load(func(*int) (int, error) {
			data, _ := os.ReadFile(path)
			return strconv.Atoi(string(data))
		}, path)
		go number.Follow(t.Context(), slog.New(slog.DiscardHandler))
		time.Sleep(pollEvery / 2)
		for _, step := range []struct {
			text  string
			lasts time.Duration
			want  int
		}{{"2", pollEvery, 1}, {"23", pollEvery, 1}, {"234", time.Second, 234}, {"nonsense", time.Minute, 234}, {"5", time.Second, 5}} {
			write(t, path, step.text)
			time.Sleep(step.lasts)
			if synctest.Wait(); number.Get() != step.want {
				t.Errorf("%v after %q: got %d, want %d", step.lasts, step.text, number.Get(), step.want)
			}
		}
	})
}

// onePipe is a listener with one connection.
type onePipe struct {
	net.Listener
	conn chan net.Conn
}

func (p onePipe) Accept() (net.Conn, error) {
	if conn, ok := <-p.conn; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (onePipe) Close() error { return nil }

func TestBusyConnectionsFollowTheirName(t *testing.T) {
	for _, overHTTP2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var named atomic.Int32
			protocols := new(http.Protocols)
			protocols.SetHTTP1(!overHTTP2)
			protocols.SetUnencryptedHTTP2(overHTTP2)
			client := http.Client{Transport: NewTransport(&http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
				ours, theirs := net.Pipe()
				status, listener := int(named.Load()), onePipe{conn: make(chan net.Conn, 1)}
				listener.conn <- theirs
				close(listener.conn)
				server := http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					time.Sleep(3 * time.Second) // so that the pool is never idle
					w.WriteHeader(status)
				})}
				go server.Serve(listener) //nolint:errcheck // it ends after one connection
				return ours, nil
			}}, nil)}
			named.Store(http.StatusServiceUnavailable)
			const movesAt = 10 * time.Second
			time.AfterFunc(movesAt, func() { named.Store(http.StatusNoContent) })
			for at := time.Duration(0); at < 2*time.Minute; at += time.Second {
				go func() {
					response, err := client.Get("http://backend.example")
					if err != nil {
						t.Errorf("HTTP/2 %v, at %v: %v", overHTTP2, at, err)
					} else if response.Body.Close(); at > movesAt+RedialEvery && response.StatusCode != http.StatusNoContent {
						t.Errorf("HTTP/2 %v: a request at %v went to the former address", overHTTP2, at)
					}
				}()
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour) // the bubble fails if a connection is left open
		})
	}
}

func TestAnAuthorityThatTheSystemGainsIsTrusted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems are asked at each handshake")
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	bundle := filepath.Join(t.TempDir(), "bundle")
	t.Setenv("SSL_CERT_FILE", bundle)
	transport := NewTransport(&http.Transport{}, nil)
	for _, trusted := range []bool{false, true} {
		response, err := (&http.Client{Transport: transport}).Get(server.URL)
		if (err == nil) != trusted {
			t.Fatalf("trusted is %v: %v", trusted, err)
		} else if trusted {
			response.Body.Close()
		}
		write(t, bundle, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
		transport.since = transport.since.Add(-RedialEvery)
	}
}

func TestAWarmConnectionEndsOnlyWhenItsNameHasMoved(t *testing.T) {
	for name, c := range map[string]struct {
		answers []string
		ends    bool
	}{
		"stays": {[]string{"127.0.0.1"}, false}, "fails": {[]string{""}, false},
		"alternates": {[]string{"127.0.0.1", "127.0.0.2"}, false}, "moves": {[]string{"127.0.0.2"}, true},
	} {
		server := httptest.NewServer(http.NotFoundHandler())
		defer server.Close()
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			asked := 0
			_, _ = Dialer{
				Dial: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
				LookUp: func(context.Context, string, string) ([]netip.Addr, error) {
					asked++
					address, err := netip.ParseAddr(c.answers[asked%len(c.answers)])
					return []netip.Addr{address}, err
				},
			}.DialContext(t.Context(), "tcp", "etcd.example:2379")
			for _, pause := range []time.Duration{RedialEvery + time.Second, time.Hour} {
				if time.Sleep(pause); isClosed(conn) != c.ends {
					t.Errorf("a name that %s: after %v, closed is %v", name, pause, !c.ends)
				}
			}
			conn.Close()
			time.Sleep(RedialEvery) // the bubble fails if it is still followed
		})
	}
}
