package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// badDisks spoil a stopped member's directory, given an earlier copy of it.
var badDisks = map[string]func(dir, earlier string) error{
	"old":     func(dir, earlier string) error { return errors.Join(os.RemoveAll(dir), os.Rename(earlier, dir)) },
	"empty":   func(dir, _ string) error { return os.RemoveAll(dir) },
	"damaged": func(dir, _ string) error { return os.Truncate(databaseIn(dir), 8192) },
}

// copyDisk restarts a member in order to copy its disk.
func copyDisk(t *testing.T, c *storetest.Cluster, i int) string {
	c.Stop(i)
	earlier := filepath.Join(t.TempDir(), "earlier")
	must(t, os.CopyFS(earlier, os.DirFS(c.Dir(i))))
	c.Start(i)
	c.AwaitReady()
	return earlier
}

// refusesToAnswer gives members that must not form a quorum the time of a call to do so.
func refusesToAnswer(t *testing.T, s *store.Store, id string) {
	t.Helper()
	if r, err := s.Get(t.Context(), id); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("without a safe quorum, got %+v, %v", r, err)
	}
}

// Left to itself, etcd lets the bad disk and the lagging member elect a leader that lacks the write.
func TestABadDiskAndALaggingMemberLoseNoWrite(t *testing.T) {
	t.Parallel()
	for name, spoil := range badDisks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const good, bad, lagging = 0, 1, 2
			c := storetest.NewCluster(t, 3)
			earlier := copyDisk(t, c, bad)
			c.Stop(lagging)
			saved := put(t, c.Stores[good], "saved", "", "")
			c.Stop(good)
			c.Stop(bad)
			must(t, spoil(c.Dir(bad), earlier))

			c.Start(bad)
			c.Start(lagging)
			refusesToAnswer(t, c.Stores[bad], "saved")
			if err := c.Stores[bad].Ready(t.Context()); err == nil {
				t.Error("the member with the bad disk is ready")
			}
			c.Start(good)
			c.AwaitReady()
			c.Stop(good)
			if got := get(t, c.Stores[bad], "saved"); got.Revision != saved.Revision {
				t.Errorf("got %+v, want %+v", got, saved)
			}
		})
	}
}

func TestEachMemberInTurnReturnsWithABadDiskWhileOthersServe(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	client := c.Client()
	m := watchRelay(t, client, "relay")
	i := 0
	for name, spoil := range badDisks {
		earlier := copyDisk(t, c, i)
		saved := put(t, client, "room", "relay", name)
		m.await(t, saved)
		c.Stop(i)
		must(t, spoil(c.Dir(i), earlier))
		c.Start(i)
		c.Stop(i) // in the middle of catching up
		c.Start(i)
		c.AwaitReady()
		if got := get(t, c.Stores[i], "room"); got.Revision != saved.Revision {
			t.Errorf("after the %s disk: got %+v, want %+v", name, got, saved)
		}
		i++
	}
}

func TestALoneSurvivorRegainsItsQuorum(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	saved := put(t, c.Stores[0], "room", "relay", "")
	m := watchRelay(t, c.Stores[0], "relay")
	m.await(t, saved)
	c.Stop(1)
	c.Stop(2)
	refusesToAnswer(t, c.Stores[0], "room")
	must(t, os.RemoveAll(c.Dir(2)))
	c.Start(1)
	c.Start(2)
	c.AwaitReady()
	m.await(t, saved, put(t, c.Stores[2], "later", "relay", ""))
}

func TestFourMembersOfFiveWaitForAnEmptyNodeInThePlaceOfTheLast(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 5)
	c.Stop(3)
	c.Stop(4)
	saved := put(t, c.Stores[0], "room", "", "")
	for i := range 3 {
		c.Stop(i)
	}
	must(t, os.RemoveAll(c.Dir(1)))
	for i := 1; i < 5; i++ {
		c.Start(i)
	}
	refusesToAnswer(t, c.Stores[4], "room")
	must(t, os.RemoveAll(c.Dir(0)))
	c.Start(0)
	c.AwaitReady()
	if got := get(t, c.Stores[4], "room"); got.Revision != saved.Revision {
		t.Errorf("got %+v, want %+v", got, saved)
	}
}

func TestTwoEmptyDisksOfThreeAreLeftToTheOperator(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	put(t, c.Stores[0], "room", "", "")
	for i := range 3 {
		c.Stop(i)
	}
	must(t, errors.Join(os.RemoveAll(c.Dir(1)), os.RemoveAll(c.Dir(2))))
	for i := range 3 {
		c.Start(i)
	}
	refusesToAnswer(t, c.Stores[0], "room")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		reason := fmt.Sprint(c.Stores[1].Ready(t.Context()))
		if strings.Contains(reason, "2 of 3 disks are empty") {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the reason given is %q", reason)
		}
	}
}

func TestSalvageReadsOneStoppedDisk(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	c.Stop(2)
	saved := put(t, c.Stores[0], "room", "relay", "")
	if _, _, err := salvage(t, c.Dir(0)); err == nil {
		t.Error("the disk of a running member was read")
	}
	c.Stop(0)
	c.Stop(1)
	for i := range 2 {
		rooms, _, err := salvage(t, c.Dir(i))
		if err != nil || len(rooms) != 1 || rooms[0].Revision != saved.Revision {
			t.Errorf("member %d: %+v, %v", i, rooms, err)
		}
	}
}

func TestANodeThatOutlivesItsStoreIsToldToRestart(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	client := c.Client()
	put(t, client, "room", "", "")
	c.Stop(0)
	must(t, os.RemoveAll(c.Dir(0)))
	c.Start(0)
	c.AwaitReady()
	for deadline := time.Now().Add(time.Minute); len(client.Failed()) == 0; {
		if _, err := client.Get(t.Context(), "room"); !errors.Is(err, store.ErrUnavailable) || time.Now().After(deadline) {
			t.Fatalf("got %v, and no failure", err)
		}
	}
}

func TestOneMemberKeepsItsRoomsAcrossARestart(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	saved := put(t, c.Stores[0], "room", "", "")
	c.Stop(0)
	c.Start(0)
	if got := get(t, c.Stores[0], "room"); got.Revision != saved.Revision {
		t.Errorf("got %+v, want %+v", got, saved)
	}
}
