package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
)

// dialling starts a sender with its own transport, whose connections each lead to serve.
func dialling(t *testing.T, http2 bool, serve func(net.Conn)) *Sender {
	s, err := New(Config{URL: "http://app.example", Secrets: secrets})
	if err != nil {
		t.Fatal(err)
	}
	transport := connections()
	transport.Proxy, transport.Protocols = nil, &http.Protocols{}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(t.Context(), func() { _ = far.Close() })
		go serve(far)
		return near, nil
	}
	s.client.Transport = fresh.NewTransport(transport, nil)
	go s.Run(t.Context())
	return s
}

func TestASilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connections atomic.Int32
		s := dialling(t, true, func(c net.Conn) {
			connections.Add(1)
			_, _ = io.Copy(io.Discard, c)
		})
		offerLesson(t, s, "maths")
		time.Sleep(time.Second)
		first := connections.Load()
		if time.Sleep(2 * answerWithin); first == 0 || connections.Load() == first {
			t.Errorf("it keeps to its %d connections", first)
		}
	})
}

func TestAnAnswerOf101EndsItsTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dialling(t, false, func(c net.Conn) {
			time.AfterFunc(time.Millisecond, func() {
				_, _ = io.WriteString(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			})
			_, _ = io.Copy(io.Discard, c)
		})
		offer(t, s, event("maths", 1, "lesson.ended"))
		if time.Sleep(time.Minute); s.Stats().FailedTries < 2 {
			t.Errorf("%+v", s.Stats())
		}
	})
}
