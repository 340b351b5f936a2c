package api

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// pausedNode returns a node that has not started, a connection to it, and a call that adds a pupil who is a member already.
func (r *rig) pausedNode() (*httptest.Server, net.Conn, *http.Request) {
	t := r.t
	r.lesson("a")
	paused := r.listen()
	conn, err := net.Dial("tcp", paused.Listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	add, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://relay/v1/rooms/a/members/pupil", nil)
	must(t, err)
	add.Header.Set("Authorization", "Bearer "+r.Key)
	return paused, conn, add
}

func TestAChangeThatLayInTheSocketOfAPausedNodeDoesNotUndoARemoval(t *testing.T) {
	r := newRig(t)
	paused, conn, add := r.pausedNode()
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
	_, err := r.stores.Stores[0].Update(t.Context(), "a", func(record *room.Room) error {
		record.RemoveMember("pupil") // and not through the API, whose note of it would refuse the call too
		return nil
	})
	must(t, err)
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
	paused, conn, add := r.pausedNode()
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

func TestARepeatedHandshakeAgesItsConnection(t *testing.T) {
	for want, info := range map[time.Duration]unix.TCPInfo{
		900 * time.Millisecond: {Rtt: 900_000},
		3 * time.Second:        {Rtt: 100, Total_retrans: 1},
		33 * time.Second:       {Total_retrans: 4, Last_data_sent: 2010},
	} {
		if got := handshakeAge(info); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
