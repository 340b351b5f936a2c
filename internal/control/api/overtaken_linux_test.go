package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (r *rig) setRatio(id string, ratio float64) {
	must(r.t, errOf(r.SetBudget(r.t.Context(), id, BudgetChange{Ratio: &ratio})))
}

func (r *rig) ratio(id string) float64 {
	found, err := r.Room(r.t.Context(), id)
	must(r.t, err)
	return found.Budget.Ratio
}

func (c caller) expect(why string, got, want int) {
	c.t.Helper()
	if got != want {
		c.t.Errorf("%s got %d, want %d", why, got, want)
	}
}

// A node cannot tell a call that a cut has held from one that is sent later, so this one is sent later.
func TestAChangeIsDatedByItsConnectionUntilACutWouldEndThat(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	node := r.listen()
	node.Start()
	held, asking, watched := r.connect(node), r.connect(node), r.dial(node)
	held.call("GET openapi.yaml", "")
	time.Sleep(store.CallTimeout)
	held.expect("a call after another path's answer", held.call("PATCH rooms/a/budget", `{"ratio":4}`), http.StatusServiceUnavailable)
	if r.ratio("a") == 4 {
		t.Error("it was stored")
	}
	held.expect("its repeat", held.call("PATCH rooms/a/budget", `{"ratio":4}`), http.StatusOK)
	watched.expect("a call on an idle connection of the API", watched.call("PATCH rooms/a/budget", `{"ratio":3}`), http.StatusOK)
	asking.call("GET openapi.yaml", "")
	asking.expect("a call right after another path's answer", asking.call("PATCH rooms/a/budget", `{"ratio":2}`), http.StatusOK)
}

// Under TLS the call itself is written only when the paused node has answered the handshake.
func TestAConnectionIsAsOldAsItsHandshake(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	paused := r.listen()
	held := r.connect(paused)
	time.Sleep(store.CallTimeout + 5*kernelTick)
	paused.Start()
	held.expect("the call", held.call("DELETE rooms/a", ""), http.StatusServiceUnavailable)
	r.ratio("a")
}

func TestTheWaitForABodyCountsTowardsLateness(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	node := r.listen()
	node.Start()
	held := r.dial(node)
	headers, body, _ := strings.Cut(held.text("PATCH rooms/a/budget", `{"ratio":4}`), "\r\n\r\n")
	held.write(headers + "\r\n\r\n")
	time.Sleep(store.CallTimeout + 5*kernelTick)
	held.write(body)
	if held.expect("the call", held.status(), http.StatusServiceUnavailable); r.ratio("a") == 4 {
		t.Error("it was stored")
	}
}

func TestADeletionWithABodyEndsWhenItsCallerCloses(t *testing.T) {
	r := newRig(t)
	working, ended := make(chan struct{}), make(chan error)
	s := &server{Config: Config{APIKeys: []string{r.Key}}, calls: make(chan struct{}, 1)}
	node := httptest.NewServer(s.serve("", plainChange(func(r *http.Request) (any, error) {
		close(working)
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		<-ctx.Done()
		ended <- ctx.Err()
		return nil, nil
	})))
	defer node.Close()
	c := r.connect(node)
	c.write(c.text("DELETE rooms/a", "{}"))
	<-working
	must(t, c.conn.Close())
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the work ended with %v", err)
	}
}

func TestAChangeThatWasOvertakenInAShortPauseUndoesNothing(t *testing.T) {
	r := newRig(t)
	for _, id := range []string{"budget", "member", "room", "other"} {
		r.lesson(id)
	}
	paused := r.listen()
	late := map[string]caller{}
	for route, body := range map[string]string{
		"PATCH rooms/budget/budget": `{"ratio":4}`, "DELETE rooms/member/members/pupil": "", "DELETE rooms/room": "",
	} {
		late[route] = r.connect(paused)
		late[route].write(late[route].text(route, body))
	}
	time.Sleep(2 * together)
	r.setRatio("budget", 0.1)
	must(t, errOf(r.PutMember(t.Context(), "member", Member{ID: "pupil"})))
	r.lesson("room")
	paused.Start()
	for route, c := range late {
		c.expect(route, c.status(), http.StatusServiceUnavailable)
	}
	if r.ratio("budget") != 0.1 || !r.admits(r.token("member", "pupil")) || !r.admits(r.token("room", "pupil")) {
		t.Error("a later change was undone")
	}
}

func TestALaterChangeOfAnotherPartRefusesNothing(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	record, err := r.stores.Stores[0].Get(t.Context(), "a")
	must(t, err)
	now := time.Now().Add(time.Second)
	record.Calls.Note((&call{id: "later", part: "members/tutor", arrived: time.Now()}).noted(now), now)
	for part, want := range map[string]error{"members/tutor": errOvertaken, "": errOvertaken, "members/pupil": nil, "budget": nil} {
		sent := time.Now().Add(-300 * time.Millisecond)
		if got := (&call{id: "held", part: part, heard: sent, sent: sent}).refuseIfLate(record, now, nil); !errors.Is(got, want) {
			t.Errorf("a change of %q got %v, want %v", part, got, want)
		}
	}
}

func TestAProxysLateCopyOfACallUndoesNothing(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	for id, deadline := range map[string]string{"with": time.Now().Add(time.Hour).Format(time.RFC3339), "without": ""} {
		r.lesson(id)
		first, second, third := r.dial(node), r.dial(node), r.dial(node)
		first.deadline, second.deadline, third.deadline = deadline, deadline, deadline
		time.Sleep(5 * kernelTick)
		route := "PATCH rooms/" + id + "/budget"
		second.expect("the proxy's second copy", second.call(route, `{"ratio":4}`), http.StatusOK)
		third.expect("a copy that undoes nothing", third.call(route, `{"ratio":4}`), http.StatusOK)
		r.setRatio(id, 0.1)
		if first.expect("the first copy", first.call(route, `{"ratio":4}`), http.StatusServiceUnavailable); r.ratio(id) != 0.1 {
			t.Errorf("%s a deadline, the budget was undone", id)
		}
		first.expect("a repeat by a caller who is waiting", first.call(route, `{"ratio":4}`), http.StatusOK)
	}
}

func TestNoPortOfTheProgramSpeaksMultipathTCP(t *testing.T) {
	var config net.ListenConfig
	if config.MultipathTCP() {
		t.Error("listeners use it by default")
	}
}

func TestACreationThatWasOvertakenByADeletionMakesNoRoom(t *testing.T) {
	r := newRig(t)
	paused := r.listen()
	late := r.connect(paused)
	late.write(late.text("PUT rooms/a", ""))
	time.Sleep(2 * together)
	r.lesson("a")
	must(t, r.DeleteRoom(t.Context(), "a"))
	paused.Start()
	late.expect("the late call", late.status(), http.StatusServiceUnavailable)
	if _, err := r.Room(t.Context(), "a"); CodeOf(err) != CodeNotFound {
		t.Errorf("the deleted room gives %v", err)
	}
}

func TestAProxysLateCopyOfADeletionDeletesNoLaterRoom(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	r.lesson("there")
	for _, id := range []string{"there", "missing"} {
		first, second := r.dial(node), r.dial(node)
		first.deadline = time.Now().Add(time.Hour).Format(time.RFC3339)
		second.deadline = first.deadline
		time.Sleep(5 * kernelTick)
		second.expect("the proxy's second copy", second.call("DELETE rooms/"+id, ""), http.StatusNoContent)
		r.lesson(id)
		first.expect("the first copy", first.call("DELETE rooms/"+id, ""), http.StatusServiceUnavailable)
		r.ratio(id)
		first.expect("a repeat by a caller who is waiting", first.call("DELETE rooms/"+id, ""), http.StatusNoContent)
	}
}

func TestAProxysLateCopyOfARefusedCallChangesNothing(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	r.lesson("full")
	for i := range room.MaxMembers - 2 {
		must(t, errOf(r.PutMember(t.Context(), "full", Member{ID: fmt.Sprint("m", i)})))
	}
	for id, status := range map[string]int{"full": http.StatusConflict, "missing": http.StatusNotFound} {
		first, second := r.dial(node), r.dial(node)
		first.deadline = time.Now().Add(time.Hour).Format(time.RFC3339)
		second.deadline = first.deadline
		time.Sleep(5 * kernelTick)
		route := "PUT rooms/" + id + "/members/ninth"
		second.expect("the proxy's second copy", second.call(route, ""), status)
		if id == "full" {
			must(t, r.RemoveMember(t.Context(), id, "m0"))
		} else {
			r.lesson(id)
		}
		first.expect("the first copy", first.call(route, ""), http.StatusServiceUnavailable)
		first.expect("a repeat by a caller who is waiting", first.call(route, ""), http.StatusCreated)
	}
}

func TestAHeldAdditionUndoesNoRemovalFromTheRoomsPredecessor(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	for _, id := range []string{"removed", "deleted"} {
		r.lesson(id)
		held := r.dial(node)
		time.Sleep(5 * kernelTick)
		if id == "removed" {
			must(t, r.RemoveMember(t.Context(), id, "pupil"))
		}
		must(t, r.DeleteRoom(t.Context(), id))
		must(t, errOf(r.PutRoom(t.Context(), id, RoomChange{})))
		held.expect("the addition", held.call("PUT rooms/"+id+"/members/pupil", ""), http.StatusServiceUnavailable)
	}
}

func TestAProxysLateCopyOfARestoreBringsBackNoDeletedRoom(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	body, err := json.Marshal(r.ownBackupOf(room.New("a", time.Now())))
	must(t, err)
	first, second := r.dial(node), r.dial(node)
	time.Sleep(5 * kernelTick)
	second.expect("the proxy's second copy", second.call("POST restore", string(body)), http.StatusOK)
	must(t, r.DeleteRoom(t.Context(), "a"))
	first.expect("the first copy", first.call("POST restore", string(body)), http.StatusServiceUnavailable)
	if _, err := r.Room(t.Context(), "a"); CodeOf(err) != CodeNotFound {
		t.Errorf("the deleted room gives %v", err)
	}
	first.expect("a repeat by a caller who is waiting", first.call("POST restore", string(body)), http.StatusOK)
}

func TestAProxysLateCopyOfADrainUndoesNothing(t *testing.T) {
	r := newRig(t)
	node := r.listen()
	node.Start()
	first, second := r.dial(node), r.dial(node)
	time.Sleep(5 * kernelTick)
	second.expect("the proxy's second copy", second.call("PUT relays/n0/drain", ""), http.StatusNoContent)
	must(t, r.Drain(t.Context(), "n0", false))
	first.expect("the first copy", first.call("PUT relays/n0/drain", ""), http.StatusServiceUnavailable)
}

func TestACallOnAnOldConnectionBarsCallsFromBeforeItsArrival(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	node := r.listen()
	node.Start()
	old := r.connect(node)
	old.call("GET openapi.yaml", "")
	time.Sleep(5 * kernelTick)
	first := r.dial(node)
	first.deadline = time.Now().Add(time.Hour).Format(time.RFC3339)
	old.deadline = first.deadline
	time.Sleep(5 * kernelTick)
	old.expect("the proxy's second copy", old.call("PATCH rooms/a/budget", `{"ratio":4}`), http.StatusOK)
	r.setRatio("a", 0.1)
	first.expect("the first copy", first.call("PATCH rooms/a/budget", `{"ratio":4}`), http.StatusServiceUnavailable)
}

// The node gets the same packets as from a call that was sent after the change, so only a deadline tells them apart.
func TestACallThatWasHeldBeforeItsConnectionUndoesNothingIfItHasADeadline(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	node := r.listen()
	node.Start()
	deadline := time.Now().Add(together)
	held := caller{rig: r, deadline: deadline.Format(time.RFC3339Nano)}.text("PATCH rooms/a/budget", `{"ratio":4}`)
	time.Sleep(time.Until(deadline))
	r.setRatio("a", 0.1)
	time.Sleep(2 * together)
	late := r.connect(node)
	late.write(held)
	if late.expect("the call", late.status(), http.StatusServiceUnavailable); r.ratio("a") != 0.1 {
		t.Error("it was stored")
	}
}

func TestAHeldCallWithNoDeadlineIsRefusedAndItsRepeatRevivesNoToken(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	node := r.listen()
	node.Start()
	old, held := r.token("a", "pupil"), caller{rig: r}.text("PUT rooms/a/members/pupil", `{}`)
	must(t, r.RemoveMember(t.Context(), "a", "pupil"))
	time.Sleep(2 * together)
	late := r.connect(node)
	late.write(held)
	late.expect("the call", late.status(), http.StatusServiceUnavailable)
	late.write(held)
	if late.expect("its repeat", late.status(), http.StatusCreated); r.admits(old) {
		t.Error("the removed member's token works again")
	}
}

// The caller was answered by a proxy, or by a node that could not note the twin, and so did not give up.
func TestAnOvertakenCallUndoesNothingWithinItsDeadline(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	paused := r.listen()
	held, idle := r.connect(paused), r.connect(paused)
	held.deadline = time.Now().Add(time.Hour).Format(time.RFC3339)
	idle.deadline = held.deadline
	held.write(held.text("PUT rooms/a/members/late", ""))
	time.Sleep(2 * together)
	must(t, errOf(r.PutMember(t.Context(), "a", Member{ID: "late"})))
	must(t, r.RemoveMember(t.Context(), "a", "late"))
	paused.Start()
	held.expect("the copy", held.status(), http.StatusServiceUnavailable)
	idle.expect("a later call on a connection as old", idle.call("PUT rooms/a/members/late", `{"name":"Kim"}`), http.StatusCreated)
}

func TestAnOvertakenDeletionLeavesAnUnreadableRoomAlone(t *testing.T) {
	r := newRig(t)
	paused := r.listen()
	held := r.connect(paused)
	held.write(held.text("DELETE rooms/a", ""))
	time.Sleep(2 * together)
	r.lesson("a")
	s := r.stores.Stores[0]
	must(t, errOf(s.Update(t.Context(), "a", func(record *room.Room) error { record.Owner = "n0"; return nil })))
	conn, err := grpc.NewClient("passthrough:///"+r.stores.Members["n0"], grpc.WithTransportCredentials(credentials.NewTLS(r.stores.Keys.ClientTLS())))
	must(t, err)
	defer conn.Close()
	key := []byte(layout.Rooms + "a")
	must(t, errOf(pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: key, Value: checksum.Add(key, []byte(`{"v":99}`))})))

	paused.Start()
	held.expect("the deletion", held.status(), http.StatusServiceUnavailable)
	if copies, err := s.Assigned(t.Context(), "n0"); err != nil || len(copies) != 1 || copies[0].Closed {
		t.Errorf("its relay holds %+v, %v", copies, err)
	}
	held.expect("its repeat", held.call("DELETE rooms/a", ""), http.StatusNoContent)
}

func TestAnOvertakenCallUndoesNothingOnceItsRivalIsForgotten(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	paused := r.listen()
	held := r.connect(paused)
	held.deadline = time.Now().Add(time.Hour).Format(time.RFC3339)
	held.write(held.text("PUT rooms/a/members/late", ""))
	time.Sleep(2 * together)
	must(t, errOf(r.PutMember(t.Context(), "a", Member{ID: "late"})))
	must(t, r.RemoveMember(t.Context(), "a", "late"))
	for i := range 2 * room.MaxMembers {
		r.setRatio("a", float64(i+1)/100)
	}
	paused.Start()
	held.expect("the held addition", held.status(), http.StatusServiceUnavailable)
	held.expect("its repeat", held.call("PUT rooms/a/members/late", ""), http.StatusCreated)
}
