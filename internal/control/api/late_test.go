package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// caller makes calls without a deadline, on one connection.
type caller struct {
	*rig
	conn     net.Conn
	answers  *bufio.Reader
	deadline string // for the few that have one
}

func (r *rig) connect(node *httptest.Server) caller {
	conn, err := net.Dial("tcp", node.Listener.Addr().String())
	must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	return caller{rig: r, conn: conn, answers: bufio.NewReader(conn)}
}

// dial returns once the node has answered on the connection.
func (r *rig) dial(node *httptest.Server) caller {
	c := r.connect(node)
	c.call("GET time", "")
	return c
}

func (c caller) call(route, body string) int {
	c.write(c.text(route, body))
	return c.status()
}

// text is a request as it is sent.
func (c caller) text(route, body string) string {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://relay/v1/"+path, strings.NewReader(body))
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.Key)
	request.Header.Set(deadlineHeader, c.deadline)
	var text strings.Builder
	must(c.t, request.Write(&text))
	return text.String()
}

func (c caller) write(text string) {
	_, err := c.conn.Write([]byte(text))
	must(c.t, err)
}

func (c caller) status() int {
	answer, err := http.ReadResponse(c.answers, nil)
	must(c.t, err)
	must(c.t, answer.Body.Close())
	return answer.StatusCode
}

func (r *rig) listen() *httptest.Server {
	node := httptest.NewUnstartedServer(NoteAnswers(r.handler))
	node.Listener = Listener(node.Listener)
	r.t.Cleanup(node.Close)
	return node
}

// A node cannot tell a call that was held up on its connection from one that is sent later, so these are sent later.
func TestAnAdditionWithoutADeadlineMustBeShownToFollowTheRemoval(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	type call struct{ route, body string }
	removals := map[string]call{"one": {"DELETE rooms/%s/members/late", ""}, "list": {"PUT rooms/%s", `{"members":[]}`}}
	additions := map[string]call{"one": {"PUT rooms/%s/members/late", ""}, "list": {"PUT rooms/%s", `{"members":[{"id":"late"}]}`}}
	for removed, removal := range removals {
		for added, addition := range additions {
			id := removed + "-" + added
			r.lesson(id)
			expect := func(why string, c caller, call call, status int, isMember bool) {
				t.Helper()
				got := c.call(fmt.Sprintf(call.route, id), call.body)
				stored, err := r.stores.Stores[0].Get(t.Context(), id)
				if _, found := stored.Member("late"); err != nil || got/100 != status/100 || found != isMember {
					t.Errorf("%s: %s: got %d, and the members are %v; %v", id, why, got, stored.Members, err)
				}
			}
			held, remover := r.dial(node), r.dial(node)
			expect("the removal", remover, removal, 200, false)
			expect("a call that may be older", held, addition, 503, false)
			expect("its repeat", held, addition, 200, true)
			expect("the removal", remover, removal, 200, false)
			expect("a call after the removal's answer", remover, addition, 503, false)
			expect("its repeat", remover, addition, 200, true)
			expect("a call that adds nobody", held, addition, 200, true)
			expect("the removal", remover, removal, 200, false)
			expect("a call on a new connection", r.dial(node), addition, 503, false)
			expect("its repeat on another", r.dial(node), addition, 200, true)
		}
	}
	other := r.dial(node)
	must(t, r.RemoveMember(t.Context(), "one-one", "pupil"))
	if got := other.call("PUT rooms/one-one/members/another", ""); got != http.StatusCreated {
		t.Errorf("adding someone else got %d", got)
	}
}

func (r *rig) skewClock() *atomic.Int64 {
	skew := &atomic.Int64{}
	clock := wallclock.New(func() time.Time { return time.Now().Add(time.Duration(skew.Load())) })
	clock.Settle()
	r.handler = NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: []string{r.Key}, Clock: clock})
	return skew
}

func TestARestoreAfterAFastClockIsCorrectedGivesAHigherEpoch(t *testing.T) {
	r := newRig(t)
	skew := r.skewClock()
	backup := r.ownBackupOf(room.New("a", time.Now()))
	var last uint64
	for _, fast := range []time.Duration{4500 * time.Millisecond, 0, -time.Hour, 0} {
		skew.Store(int64(fast))
		must(t, Retry(t.Context(), func() error { return errOf(r.Restore(t.Context(), backup)) }))
		moved, err := r.stores.Stores[0].Update(t.Context(), "a", func(record *room.Room) error { record.Epoch += 5; return nil })
		if must(t, err); moved.Epoch-5 <= last {
			t.Errorf("with a clock %v fast, epoch %d follows %d", fast, moved.Epoch-5, last)
		}
		last = moved.Epoch
		must(t, r.DeleteRoom(t.Context(), "a"))
	}
}

func TestAClockThatWasOutvotedBeforeItSettledLeavesNoLead(t *testing.T) {
	r := newRig(t)
	var fast atomic.Int64
	clock := wallclock.New(func() time.Time { return time.Now().Add(time.Duration(fast.Load())) })
	r.handler = NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: []string{r.Key}, Clock: clock})
	list := func() int {
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/rooms", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+r.Key)
		request.Header.Set(deadlineHeader, time.Now().Add(20*time.Second).Format(time.RFC3339Nano))
		r.handler.ServeHTTP(answer, request)
		return answer.Code
	}
	fast.Store(int64(40 * time.Second))
	list()
	fast.Store(0)
	if clock.Settle(); list() != http.StatusOK {
		t.Error("a call that is in time is refused")
	}
}
