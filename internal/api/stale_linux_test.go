package api

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAChangeThatLayInTheSocketOfAPausedNodeDoesNotUndoARemoval(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	paused := httptest.NewUnstartedServer(r.handler)
	paused.Listener = Listener(paused.Listener)
	defer paused.Close()
	conn, err := net.Dial("tcp", paused.Listener.Addr().String())
	must(t, err)
	defer conn.Close()
	add, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://relay/v1/rooms/a/members/pupil", nil)
	must(t, err)
	add.Header.Set("Authorization", "Bearer "+r.Key)
	answers := bufio.NewReader(conn)
	expect := func(status, members int) {
		t.Helper()
		answer, err := http.ReadResponse(answers, add)
		must(t, err)
		must(t, answer.Body.Close())
		if after, err := r.Room(t.Context(), "a"); err != nil || answer.StatusCode != status || len(after.Members) != members {
			t.Errorf("got %s, which left %v, %v", answer.Status, after.Members, err)
		}
	}

	must(t, add.Write(conn))
	time.Sleep(900 * time.Millisecond) // the manual says 1 s
	must(t, r.RemoveMember(t.Context(), "a", "pupil"))
	paused.Start()
	expect(http.StatusServiceUnavailable, 1)
	must(t, add.Write(conn))
	expect(http.StatusCreated, 2)
}

func TestAnAnswerThatIsNotAcknowledgedEndsItsConnection(t *testing.T) {
	r, limits := newRig(t), make(chan int, 1)
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.handler.ServeHTTP(w, request)
		control(socketOf(request).conn, func(fd int) {
			limit, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			limits <- limit
		})
	}))
	node.Listener = Listener(node.Listener)
	node.Start()
	defer node.Close()
	client := &Client{URL: node.URL, Key: r.Key, HTTP: node.Client()}
	_, _ = client.Rooms(t.Context(), "", 1)
	afterPage := <-limits
	_, _ = client.Room(t.Context(), "a")
	if afterCall := <-limits; afterPage != 12_000 || afterCall != 1900 {
		t.Errorf("the kernel waits %d ms after a page, and %d ms after another call", afterPage, afterCall)
	}
}

func TestAnAdditionThatLayInTheSocketForAMomentDoesNotUndoARemoval(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	paused := r.listen()
	conn, err := net.Dial("tcp", paused.Listener.Addr().String())
	must(t, err)
	defer conn.Close()
	add, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://relay/v1/rooms/a/members/pupil", nil)
	must(t, err)
	add.Header.Set("Authorization", "Bearer "+r.Key)
	must(t, add.Write(conn))
	time.Sleep(100 * time.Millisecond)
	must(t, r.RemoveMember(t.Context(), "a", "pupil"))
	paused.Start()
	answer, err := http.ReadResponse(bufio.NewReader(conn), add)
	must(t, err)
	if must(t, answer.Body.Close()); answer.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s", answer.Status)
	}
}
