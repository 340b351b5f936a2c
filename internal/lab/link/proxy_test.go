package link

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// patience only ends a test that is already failing.
const patience = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestShapedConnectionDelaysCutsAndCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		since := func() time.Duration { return time.Since(start) }
		near, far := net.Pipe()
		config := Config{Delay: 20 * ms}
		conn := must(Dial(t.Context(), Path{Access: NewAccess(config, config, 1, 0), Clock: since, Cut: func() (up, down bool) {
			return since() >= time.Second && since() < 2*time.Second, false
		}}, func() (net.Conn, error) { return near, nil }))
		expect := func(at time.Duration, want string) {
			t.Helper()
			buffer := make([]byte, 10)
			if n, _ := far.Read(buffer); string(buffer[:n]) != want || since() != at {
				t.Errorf("read %q at %v, want %q at %v", buffer[:n], since(), want, at)
			}
		}
		must(conn.Write([]byte("one")))
		expect(60*ms, "one")
		time.Sleep(time.Second - since())
		must(conn.Write([]byte("two")))
		conn.Close()
		// A probe leaves after two round trips, and resends 1, 3 and 7 timeouts later.
		expect(time.Second+81*ms+7*240*ms+20*ms, "two")
		expect(since()+40*ms, "")
	})
}

func TestUDPProxyDelaysEachClientAndChangesWhileRunning(t *testing.T) {
	server := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	go func() {
		buffer := make([]byte, 100)
		for n, from, err := server.ReadFrom(buffer); err == nil; n, from, err = server.ReadFrom(buffer) {
			_, _ = server.WriteTo(buffer[:n], from)
		}
	}()
	access := NewAccess(Config{Delay: 10 * ms}, Config{Delay: 10 * ms}, 1, 0)
	var cut atomic.Bool
	path := Path{Access: access, Cut: func() (up, down bool) { return cut.Load(), false }}
	proxy := must(ListenUDP("127.0.0.1:0", server.LocalAddr().String(), path))
	defer proxy.Close()
	first, second := must(net.Dial("udp", proxy.Addr().String())), must(net.Dial("udp", proxy.Addr().String()))
	defer first.Close()
	defer second.Close()

	expectEcho(t, first, "first", 20*ms)
	expectEcho(t, second, "second", 20*ms)
	access.Set(Config{Delay: 70 * ms}, Config{Delay: 10 * ms})
	expectEcho(t, first, "slower", 80*ms)

	cut.Store(true)
	must(second.Write([]byte("lost")))
	_ = second.SetReadDeadline(time.Now().Add(200 * ms))
	if n, err := second.Read(make([]byte, 100)); err == nil {
		t.Errorf("%d bytes crossed a cut", n)
	}
}

func TestTCPProxyCarriesBytesAndCloses(t *testing.T) {
	server := must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		conn := must(server.Accept())
		defer conn.Close()
		_, _ = io.Copy(conn, conn)
	}()
	config := Config{Delay: 10 * ms}
	proxy := must(ListenTCP("127.0.0.1:0", server.Addr().String(), Path{Access: NewAccess(config, config, 1, 0)}))
	defer proxy.Close()
	conn := must(net.Dial("tcp", proxy.Addr().String()))
	expectEcho(t, conn, "hello", 20*ms)
	conn.Close()
	select {
	case <-ended:
	case <-time.After(patience):
		t.Error("the close did not reach the server")
	}
}

func expectEcho(t *testing.T, conn net.Conn, text string, atLeast time.Duration) {
	t.Helper()
	start := time.Now()
	_ = conn.SetDeadline(start.Add(patience))
	must(conn.Write([]byte(text)))
	got := make([]byte, len(text))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != text || time.Since(start) < atLeast {
		t.Errorf("got %q (%v) after %v, want %q after %v or more", got, err, time.Since(start), text, atLeast)
	}
}
