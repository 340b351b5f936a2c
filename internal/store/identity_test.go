package store_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// stop stops members together, since the last would each try to hand over the lead in vain.
func stop(c *storetest.Cluster, members ...int) {
	var stopping sync.WaitGroup
	for _, i := range members {
		stopping.Go(func() { c.Stop(i) })
	}
	stopping.Wait()
}

func stopAll(c *storetest.Cluster) { stop(c, []int{0, 1, 2, 3, 4}[:len(c.Stores)]...) }

func startAll(c *storetest.Cluster) {
	for i := range c.Stores {
		c.Start(i)
	}
}

// age gives a store a higher term and a longer log than a new one soon has.
func age(t *testing.T, c *storetest.Cluster) {
	stopAll(c)
	startAll(c)
	c.AwaitReady()
	for range 30 {
		put(t, c.Stores[0], "earlier", "", "")
	}
}

// rebuild moves the given members' disks aside, as the runbook does, and starts them.
func rebuild(t *testing.T, c *storetest.Cluster, members ...int) {
	stop(c, members...)
	for _, i := range members {
		must(t, os.Rename(c.Dir(i), c.Dir(i)+".old"))
	}
	for _, i := range members {
		c.Start(i)
	}
	for _, i := range members {
		storetest.AwaitReady(t, c.Stores[i])
	}
}

func bringBack(t *testing.T, dir, earlier string) {
	must(t, errors.Join(os.RemoveAll(dir), os.Rename(earlier, dir)))
}

func holdsOnly(t *testing.T, s *store.Store, saved room.Room) {
	t.Helper()
	page := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "", 10, 0) })
	if len(page.Rooms) != 1 || page.Rooms[0].ID != saved.ID || page.Rooms[0].Revision != saved.Revision {
		t.Errorf("the store holds %+v, and not %+v", page.Rooms, saved)
	}
}

func awaitWaiting(t *testing.T, s *store.Store, reason string) {
	t.Helper()
	eventually(t, reason, func() bool {
		err := s.Ready(t.Context())
		if err == nil {
			t.Fatal("the member is ready")
		}
		return strings.Contains(err.Error(), reason)
	})
}

func TestADiskFromBeforeARebuildYields(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	age(t, c)
	rebuild(t, c, 0, 1, 2)
	saved := put(t, c.Stores[0], "saved", "", "")
	stopAll(c)
	bringBack(t, c.Dir(2), c.Dir(2)+".old")
	startAll(c)
	c.AwaitReady()
	holdsOnly(t, c.Stores[2], saved)
	c.Stop(2) // a wrong date may be all that made it the earlier one
	bringBack(t, filepath.Join(c.Dir(2), "store", "etcd"), filepath.Join(c.Dir(2), "store", "earlier"))
	if rooms, _, err := salvage(t, c.Dir(2)); err != nil || fmt.Sprint(idsOf(rooms)) != "[earlier]" {
		t.Errorf("the disk that was set aside holds %v, %v", rooms, err)
	}
}

func TestMostDisksFromBeforeARebuildDoNotOverwriteTheLastNewOne(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	earlier := put(t, c.Stores[0], "earlier", "", "")
	rebuild(t, c, 0, 1, 2)
	put(t, c.Stores[0], "saved", "", "")
	stopAll(c)
	for _, i := range []int{1, 2} {
		bringBack(t, c.Dir(i), c.Dir(i)+".old")
	}
	startAll(c)
	awaitWaiting(t, c.Stores[1], "an earlier store than the disk of n0")

	// The operator goes on with the earlier store, and the later disk comes back.
	c.Stop(0)
	must(t, os.Rename(c.Dir(0), c.Dir(0)+".new"))
	c.Start(0)
	c.AwaitReady()
	c.Stop(0)
	bringBack(t, c.Dir(0), c.Dir(0)+".new")
	c.Start(0)
	c.AwaitReady()
	holdsOnly(t, c.Stores[0], earlier)
	c.Stop(0)
	bringBack(t, filepath.Join(c.Dir(0), "store", "etcd"), filepath.Join(c.Dir(0), "store", "later"))
	if rooms, _, err := salvage(t, c.Dir(0)); err != nil || fmt.Sprint(idsOf(rooms)) != "[saved]" {
		t.Errorf("the disk that was set aside holds %v, %v", rooms, err)
	}
}

func TestFourEmptyDisksDoNotOutvoteTheAbsentFifth(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 5)
	put(t, c.Stores[4], "saved", "", "")
	stopAll(c)
	for i := range 4 {
		must(t, os.RemoveAll(c.Dir(i)))
		c.Start(i)
	}
	awaitReason := func(reason string) {
		for _, s := range c.Stores[:4] {
			eventually(t, reason, func() bool {
				err := s.Ready(t.Context())
				if err == nil {
					t.Fatal("a store with no rooms is ready")
				}
				return strings.Contains(err.Error(), reason)
			})
		}
	}
	awaitReason("waiting for [n4]")
	if _, err := c.Stores[0].Get(t.Context(), "saved"); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	c.Start(4)
	awaitReason("restore from a backup, or from a surviving disk")
	c.Stop(4)
	if rooms, _, err := salvage(t, c.Dir(4)); err != nil || fmt.Sprint(idsOf(rooms)) != "[saved]" {
		t.Fatalf("the fifth disk holds %v, %v", rooms, err)
	}
	must(t, os.RemoveAll(c.Dir(4)))
	c.Start(4)
	c.AwaitReady()
}

// Raft must not hear that member, whose term and log would win. Another machine stands in for it at the founding.
func TestAMemberThatIsCutOffDuringARebuildYields(t *testing.T) {
	t.Parallel()
	var doors []*jammer
	c := storetest.NewClusterBehind(t, 5, func(address string) string {
		doors = append(doors, &jammer{})
		return doors[len(doors)-1].before(t, address)
	})
	age(t, c)
	left := c.Stores[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	stop(c, 1, 2, 3, 4)
	doors[0].detour.Store(new(listener.Addr().String()))
	standIn, err := store.Open(store.Config{Name: "n0", Members: c.Members, Listener: listener, Dir: t.TempDir(), Keys: c.Keys})
	must(t, err)
	removeStandIn := sync.OnceFunc(standIn.Close)
	t.Cleanup(removeStandIn)
	rebuild(t, c, 1, 2, 3, 4)
	removeStandIn()
	saved := put(t, c.Stores[1], "saved", "", "")
	doors[0].detour.Store(nil)
	eventually(t, "the member's return", func() bool { return left.Stats().Restarts > 0 && left.Stats().CaughtUp })
	holdsOnly(t, c.Stores[1], saved)
	if _, err := left.Get(t.Context(), "saved"); !errors.Is(err, store.ErrUnavailable) || len(left.Failed()) == 0 {
		t.Errorf("its node goes on: %v", err)
	}
}

func TestAnotherStoresDiskIsNotVouchedForUnderARunningNode(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	age(t, c)
	rebuild(t, c, 0)
	s := c.Stores[0]
	signalMember(t, s, syscall.SIGSTOP)
	bringBack(t, c.Dir(0), c.Dir(0)+".old")
	signalMember(t, s, syscall.SIGKILL)
	eventually(t, "a refusal", func() bool {
		if stats := s.Stats(); stats.Restarts > 0 && stats.CaughtUp {
			t.Fatal("it runs on that disk")
		}
		return s.Stats().Restarts > 1
	})
}

func TestANodeNoticesARebuiltStoreThatHasPassedItsRevision(t *testing.T) {
	t.Parallel()
	calls := map[string]func(*store.Store) error{
		"read": func(s *store.Store) error { _, err := s.Get(t.Context(), "room"); return err },
		"list": func(s *store.Store) error { _, err := s.List(t.Context(), "", 10, 2); return err },
		"write": func(s *store.Store) error {
			_, err := s.Upsert(t.Context(), "stray", func(*room.Room) error { return nil })
			return err
		},
	}
	c := storetest.NewCluster(t, 1)
	first := put(t, c.Stores[0], "room", "relay", "")
	f := &front{}
	address := f.serve(t, c)
	nodes := map[string]*store.Store{"watch": external(t, address)}
	m := watchRelay(t, nodes["watch"], "relay")
	m.await(t, first)
	for name := range calls {
		nodes[name] = external(t, address)
		get(t, nodes[name], "room")
	}
	holding, lands := holdingFront(t, c)
	_, _ = holding.Upsert(t.Context(), "late", func(*room.Room) error { return nil })

	f.cut.Store(true)
	rebuild(t, c, 0)
	var saved room.Room
	for saved.Revision < first.Revision+10 {
		saved = put(t, c.Stores[0], "room", "relay", "")
	}
	f.cut.Store(false)
	for name, s := range nodes {
		eventually(t, "a failure on a "+name, func() bool {
			if call := calls[name]; call != nil && !errors.Is(call(s), store.ErrUnavailable) {
				t.Fatalf("a %s was answered", name)
			}
			return len(s.Failed()) > 0
		})
	}
	m.await(t, first)
	if lands() {
		t.Error("a write that was planned on the earlier store has landed")
	}
	holdsOnly(t, c.Stores[0], saved)
}

func TestOneStaleReadIsMadeAgainButAStoreThatWentBackEndsTheNode(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	before := put(t, c.Stores[0], "room", "", "")
	earlier := copyDisk(t, c, 0)
	s := external(t, f.serve(t, c))
	saved := put(t, s, "room", "relay", "")
	f.staleOnceAt.Store(before.Revision)
	if got := get(t, s, "room"); got.Revision != saved.Revision || f.staleOnceAt.Load() != 0 || len(s.Failed()) > 0 {
		t.Fatalf("got %+v, and %d failures", got, len(s.Failed()))
	}

	for range 10 {
		put(t, s, "room", "", "")
	}
	c.Stop(0)
	bringBack(t, c.Dir(0), earlier)
	c.Start(0)
	eventually(t, "a failure", func() bool {
		if _, err := s.Get(t.Context(), "room"); !errors.Is(err, store.ErrUnavailable) {
			t.Fatalf("got %v", err)
		}
		return len(s.Failed()) > 0
	})
}
