package store_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// route is an address that can be made to lead to another machine.
type route struct {
	home string
	to   atomic.Pointer[string]
	open sync.Map // of its connections
}

// divert also ends the connections that lead the earlier way.
func (r *route) divert(to string) {
	r.to.Store(&to)
	for conn := range r.open.Range {
		_ = conn.(net.Conn).Close()
	}
}

// routedCluster has each member behind a route.
func routedCluster(t *testing.T) (*storetest.Cluster, []*route) { return routedClusterOf(t, 3) }

func routedClusterOf(t *testing.T, size int) (c *storetest.Cluster, routes []*route) {
	c = storetest.NewClusterBehind(t, size, func(address string) string {
		r, listener := &route{home: address}, listen(t)
		r.to.Store(&address)
		routes = append(routes, r)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go r.carry(conn)
			}
		}()
		return listener.Addr().String()
	})
	return c, routes
}

func (r *route) carry(near net.Conn) {
	defer near.Close()
	r.open.Store(near, nil)
	defer r.open.Delete(near)
	if far, err := net.Dial("tcp", *r.to.Load()); err == nil {
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		_, _ = io.Copy(near, far)
	}
}

func TestAnOldDiskAtTwoAddressesIsNoMajority(t *testing.T) {
	t.Parallel()
	const empty, good, old = 0, 1, 2
	c, routes := routedCluster(t)
	c.Stop(old)
	saved := put(t, c.Stores[good], "saved", "", "")
	stop(c, empty, good)
	must(t, os.RemoveAll(c.Dir(empty)))
	routes[good].to.Store(&routes[old].home)
	c.Start(old)
	c.Start(empty)
	awaitWaiting(t, c.Stores[empty], "waiting for [n1]")

	routes[good].to.Store(&routes[good].home)
	c.Start(good)
	c.AwaitReady()
	holdsOnly(t, c.Stores[empty], saved)
}

func TestAnotherMemberDoesNotAnswerForOneThatIsGone(t *testing.T) {
	t.Parallel()
	c, routes := routedCluster(t)
	c.Stop(1)
	routes[1].to.Store(&routes[2].home)
	client := c.Client()
	eventually(t, "an answer of n2", func() bool { return client.MemberAnswers(t.Context(), "n2") })
	for range 20 {
		put(t, client, "room", "", "")
		if client.MemberAnswers(t.Context(), "n1") {
			t.Fatal("n1 seems alive")
		}
	}
}

func TestAStoreOfOneInAMembersPlaceStopsAndEndsNobody(t *testing.T) {
	t.Parallel()
	c, routes := routedCluster(t)
	saved := put(t, c.Stores[0], "saved", "", "")
	c.Stop(2)
	listener := listen(t)
	routes[2].to.Store(new(listener.Addr().String()))
	lone, err := store.Open(store.Config{Name: "n2", Members: map[string]string{"n2": c.Members["n2"]}, Listener: listener, Dir: t.TempDir(), Keys: c.Keys})
	must(t, err)
	t.Cleanup(lone.Close)
	eventually(t, "the end of the store of one", func() bool { return len(lone.Failed()) > 0 })
	if err := <-lone.Failed(); !strings.Contains(err.Error(), "--store-members") {
		t.Errorf("it ended with %v", err)
	}
	if _, err := lone.Get(t.Context(), "saved"); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("it answers %v", err)
	}
	for _, s := range c.Stores[:2] {
		if holdsOnly(t, s, saved); len(s.Failed()) > 0 {
			t.Error(<-s.Failed())
		}
	}
}

func TestAStartingMemberTakesAStoreOfOneForAbsent(t *testing.T) {
	t.Parallel()
	c, routes := routedCluster(t)
	stopAll(c)
	listener := listen(t)
	routes[2].to.Store(new(listener.Addr().String()))
	lone, err := store.Open(store.Config{Name: "n2", Members: map[string]string{"n2": c.Members["n2"]}, Listener: listener, Dir: t.TempDir(), Keys: c.Keys})
	must(t, err)
	t.Cleanup(lone.Close)
	storetest.AwaitReady(t, lone)
	c.Start(0)
	awaitWaiting(t, c.Stores[0], "n2: it has other --store-members")
}

func TestOneEndpointOfAnotherStoreNeitherNamesTheStoreNorEndsANode(t *testing.T) {
	t.Parallel()
	c, other := storetest.NewCluster(t, 1), storetest.NewCluster(t, 1)
	saved := put(t, c.Stores[0], "saved", "", "")
	for i := range 10 { // it has the same revisions, and other rooms at them
		put(t, other.Stores[0], fmt.Sprint("foreign", i), "", "")
	}
	addresses := []string{(&front{}).serve(t, other), (&front{}).serve(t, c), (&front{}).serve(t, c)}
	for range 10 { // a node begins at any endpoint
		s := external(t, addresses...)
		for _, call := range []func(){
			func() { get(t, s, "saved") },
			func() { saved = put(t, s, "saved", "", "") },
			func() {
				page := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "", 10, saved.Revision) })
				if fmt.Sprint(idsOf(page.Rooms)) != "[saved]" {
					t.Errorf("it lists %v", idsOf(page.Rooms))
				}
			},
		} {
			s.PreferEndpoint(0)
			call()
		}
		if len(s.Failed()) > 0 {
			t.Fatal(<-s.Failed())
		}
	}
	holdsOnly(t, c.Stores[0], saved)
}

// The node has seen no later revision, since it was paused with that member.
func TestAnExternalMemberThatReadsFromThePastShowsNoRemovedPerson(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	s := external(t, f.serve(t, c))
	change := func(s *store.Store, change store.Change) room.Room {
		return patiently(t, func() (room.Room, error) { return s.Upsert(t.Context(), "room", change) })
	}
	for name, read := range map[string]func() room.Room{
		"a read": func() room.Room { return get(t, s, "room") },
		"a list": func() room.Room {
			return patiently(t, func() (store.Page, error) { return s.List(t.Context(), "", 10, 0) }).Rooms[0]
		},
	} {
		before := change(s, func(r *room.Room) error { return r.SetMember("pupil", "", room.Student) })
		change(c.Stores[0], func(r *room.Room) error { r.RemoveMember("pupil"); return nil })
		f.wokenAt.Store(before.Revision)
		if got := read(); len(got.Members) > 0 {
			t.Errorf("%s shows %v", name, got.Members)
		}
	}
}
