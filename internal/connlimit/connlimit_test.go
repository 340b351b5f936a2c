package connlimit

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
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

func TestANewcomerDisplacesOnlyTheLongestIdle(t *testing.T) {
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
	carries(busy, busyAt)
	older, olderAt := connect()
	newer, newerAt := connect()
	last, lastAt := connect()
	if carries(older, olderAt) || !carries(busy, busyAt) || !carries(newer, newerAt) || !carries(last, lastAt) {
		t.Fatal("the wrong connection made space")
	}

	surplus := dial()
	inner.next <- net.ErrClosed
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a listener full of busy connections accepted another: %v", err)
	}
	if _, err := surplus.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Error(err)
	}

	Idle(newerAt)
	connect()
	if carries(newer, newerAt) {
		t.Error("a connection that was idle again did not make space")
	}
	_, _ = busyAt.Close(), busyAt.Close()
	if got := l.Stats(); got != (Stats{Open: 2, Limit: 3, Evicted: 2, Refused: 1}) {
		t.Errorf("%+v", got)
	}
}
