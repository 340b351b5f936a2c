package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func signalMember(t *testing.T, s *store.Store, signal syscall.Signal) {
	t.Helper()
	pid := s.Stats().PID
	if pid == 0 {
		t.Fatal("the member has no process")
	}
	must(t, syscall.Kill(pid, signal))
	if signal == syscall.SIGSTOP { // on a busy machine, its other threads run on for a while
		_, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil)
		must(t, err)
	}
}

func TestAMemberThatCrashesDoesNotWaitForADeadNode(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	c.Stop(2)
	for round, crashing := range [][]*store.Store{c.Stores[:1], c.Stores[:2]} {
		saved := put(t, c.Stores[0], "room", fmt.Sprint("relay", round), "")
		restarts := c.Stores[0].Stats().Restarts
		for _, s := range crashing {
			signalMember(t, s, syscall.SIGKILL)
		}
		eventually(t, "a restart", func() bool { return c.Stores[0].Stats().Restarts > restarts })
		c.AwaitReady()
		if got := get(t, c.Stores[0], "room"); got.Revision != saved.Revision {
			t.Errorf("got %+v, want %+v", got, saved)
		}
	}
}

func TestADiskThatIsSpoiledUnderARunningNodeIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	for name, spoil := range badDisks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const good, bad, lagging = 0, 1, 2
			c := storetest.NewCluster(t, 3)
			earlier := copyDisk(t, c, bad)
			signalMember(t, c.Stores[lagging], syscall.SIGSTOP)
			saved := put(t, c.Stores[good], "saved", "", "")
			for i := range 20 { // the parent hears of these, and so of the write
				put(t, c.Stores[bad], fmt.Sprint("later", i), "", "")
			}
			c.Stop(good)
			eventually(t, "the loss of the leader", func() bool { return !c.Stores[bad].Stats().HasLeader })
			signalMember(t, c.Stores[bad], syscall.SIGSTOP)
			must(t, spoil(c.Dir(bad), earlier))
			must(t, os.MkdirAll(filepath.Join(c.Dir(bad), "store"), 0o700))
			signalMember(t, c.Stores[bad], syscall.SIGKILL)
			signalMember(t, c.Stores[lagging], syscall.SIGKILL) // with what waits in its sockets

			eventually(t, "a wait for the good disk", func() bool {
				err := c.Stores[bad].Ready(t.Context())
				if err == nil {
					t.Fatal("it runs on the bad disk")
				}
				return strings.Contains(err.Error(), "to compare disks")
			})
			c.Start(good)
			c.AwaitReady()
			if got := get(t, c.Stores[bad], "saved"); got.Revision != saved.Revision {
				t.Errorf("got %+v, want %+v", got, saved)
			}
		})
	}
}

func TestAMemberThatHangsIsReplaced(t *testing.T) {
	t.Parallel()
	s := storetest.New(t)
	saved := put(t, s, "room", "", "")
	signalMember(t, s, syscall.SIGSTOP)
	if got := get(t, s, "room"); got.Revision != saved.Revision || s.Stats().Restarts != 1 {
		t.Errorf("got %+v and %+v", got, s.Stats())
	}
}

func TestAStoreAtItsQuotaRefusesOnlyNewRoomsUntilOldOnesGo(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	c.QuotaBytes = 1 << 20
	c.Start(0)
	c.AwaitReady()
	s, f := c.Stores[0], &front{}
	f.serve(t, c)
	create := func(id string) error {
		_, err := s.Upsert(t.Context(), id, func(r *room.Room) error {
			r.Clients = []string{strings.Repeat("x", 20_000)}
			return nil
		})
		return err
	}
	var ids []string
	eventually(t, "a refusal", func() bool {
		f.flush(t)
		ids = append(ids, fmt.Sprint("room", len(ids)))
		err := create(ids[len(ids)-1])
		return errors.Is(err, store.ErrUnavailable) && strings.Contains(err.Error(), "space")
	})
	if err := s.UpsertMany(t.Context(), []string{"restored"}, raiseEpoch)[0].Err; !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a restore got %v", err)
	}
	put(t, s, ids[0], "relay", "")
	for _, id := range ids {
		patiently(t, func() (any, error) { return nil, s.Delete(t.Context(), id, func(room.Room) bool { return true }) })
	}
	eventually(t, "room for a new one", func() bool {
		return s.Sweep(t.Context()) == nil && s.Stats().Bytes < c.QuotaBytes && create("new") == nil
	})
}

// Each stall is well within the election timeout, so raft alone would leave it the lead.
func TestALeaderThatKeepsStallingResigns(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	var leader *store.Store
	eventually(t, "a leader", func() bool {
		leader = c.Stores[max(0, slices.IndexFunc(c.Stores, func(s *store.Store) bool { return s.Stats().Leading }))]
		return leader.Stats().Leading
	})
	eventually(t, "another leader", func() bool {
		signalMember(t, leader, syscall.SIGSTOP)
		time.Sleep(500 * time.Millisecond)
		signalMember(t, leader, syscall.SIGCONT)
		time.Sleep(50 * time.Millisecond)
		return !leader.Stats().Leading
	})
}

// Its first entries, which name the members, are then only in the logs.
func TestANewStoreThatCrashesBeforeItsFirstCommitStartsAgain(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	saved := put(t, c.Stores[0], "room", "relay", "")
	for i := range 3 {
		c.Stop(i)
		must(t, os.Remove(databaseIn(c.Dir(i))))
		blank := backend.NewDefaultBackend(zap.NewNop(), databaseIn(c.Dir(i)))
		schema.CreateMetaBucket(blank.BatchTx())
		must(t, blank.Close())
	}
	for i := range 3 {
		c.Start(i)
	}
	c.AwaitReady()
	if got := get(t, c.Stores[0], "room"); got.Revision != saved.Revision {
		t.Errorf("got %+v, want %+v", got, saved)
	}
}

func TestAMemberThatIsOutOfTheQuorumShowsAsOut(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	s := c.Stores[0]
	areOut := func(want string) func() bool {
		return func() bool { return fmt.Sprint(s.MembersOut(t.Context(), 0)) == want }
	}
	eventually(t, "all to be in", areOut("[]"))
	eventually(t, "the member's word", func() bool { return s.Stats().CaughtUp })
	c.Stop(2)
	eventually(t, "one to be out", areOut("[n2]"))
	c.Stop(1)
	eventually(t, "the last one's word", func() bool { return !s.Stats().CaughtUp })
}

func TestAMemberStartsAgainWhileAKeyFileIsHalfEdited(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "room", "", "")
	must(t, os.WriteFile(c.Keys.Path(pki.APIKeyFile), []byte("short\n"), 0o600))
	signalMember(t, c.Stores[0], syscall.SIGKILL)
	eventually(t, "a restart", func() bool { return c.Stores[0].Stats().Restarts > 0 })
	get(t, c.Stores[0], "room")
}
