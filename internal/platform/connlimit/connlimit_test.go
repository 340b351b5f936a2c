package connlimit

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"
)

// pipes is a listener that hands out what it is given.
type pipes struct {
	net.Listener
	next chan any // a net.Conn or an error
}

func (p pipes) Accept() (net.Conn, error) {
	next := <-p.next
	if err, ok := next.(error); ok {
		return nil, err
	}
	return next.(net.Conn), nil
}

func TestANewcomerDisplacesOnlyTheOldestThatIsNotKept(t *testing.T) {
	inner := pipes{next: make(chan any, 3)}
	l := New(inner, 3)
	dial := func() net.Conn {
		client, server := net.Pipe()
		inner.next <- server
		return client
	}
	connect := func() (client, server net.Conn) {
		client = dial()
		server, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		return client, server
	}
	carries := func(client, server net.Conn) bool {
		go client.Write([]byte{1}) //nolint:errcheck // the read tells
		_, err := server.Read(make([]byte, 1))
		return err == nil
	}

	inner.next <- syscall.ENFILE
	busy, busyAt := connect()
	Keep(busyAt)
	older, olderAt := connect()
	carries(older, olderAt) // which earns it nothing
	newer, newerAt := connect()
	last, lastAt := connect()
	if carries(older, olderAt) || !carries(busy, busyAt) || !carries(newer, newerAt) || !carries(last, lastAt) {
		t.Fatal("the wrong connection made space")
	}

	Keep(newerAt)
	Keep(lastAt)
	surplus := dial()
	inner.next <- net.ErrClosed
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a listener full of kept connections accepted another: %v", err)
	}
	if _, err := surplus.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Error(err)
	}

	Release(lastAt)
	Release(newerAt)
	carries(last, lastAt) // its next request has begun
	connect()
	if carries(newer, newerAt) {
		t.Error("a connection that was released did not make space")
	}
	_, _ = busyAt.Close(), busyAt.Close()
	if got := l.Stats(); got != (Stats{Open: 2, Limit: 3, Evicted: 2, Refused: 1}) {
		t.Errorf("%+v", got)
	}
}

func TestStrangersDisplaceNoMemberOfTheCluster(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	l := New(server.Listener, 2)
	server.Listener, server.Config.ConnContext, server.Config.ErrorLog = l, KeepMembers, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	await := func(done func() bool) {
		for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up at %+v", l.Stats())
			}
		}
	}
	member, err := tls.Dial("tcp", l.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer member.Close()
	await(func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.open == 1 && l.loose.Len() == 0
	})
	for range 5 {
		stranger, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		_, _ = stranger.Write([]byte{22})
	}
	await(func() bool { return l.Stats().Evicted == 4 })
	_, _ = io.WriteString(member, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	if _, err := member.Read(make([]byte, 1)); err != nil {
		t.Error("the member's connection ended:", err)
	}
}
