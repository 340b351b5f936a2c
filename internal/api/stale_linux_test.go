package api

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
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
	time.Sleep(maxSocketWait * 3 / 2)
	must(t, r.RemoveMember(t.Context(), "a", "pupil"))
	paused.Start()
	expect(http.StatusServiceUnavailable, 1)
	must(t, add.Write(conn))
	expect(http.StatusCreated, 2)
}
