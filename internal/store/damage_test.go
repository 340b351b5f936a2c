package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func databaseIn(dir string) string {
	return filepath.Join(dir, "store", "etcd", "member", "snap", "db")
}

// flipBit turns "relay" into "relax" wherever a member's database names it as an owner.
func flipBit(t *testing.T, dir string) (found bool) {
	return flipIn(t, databaseIn(dir), `"owner":"relay`)
}

// flipIn flips the last bit of a text wherever a file has it. It writes in place, so a running member sees it.
func flipIn(t *testing.T, path, field string) (found bool) {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	for at := bytes.LastIndex(data, []byte(field)); at >= 0; at = bytes.LastIndex(data[:at], []byte(field)) {
		_, err := file.WriteAt([]byte{field[len(field)-1] ^ 1}, int64(at+len(field)-1))
		must(t, err)
		found = true
	}
	return found
}

// flipBitWhileRunning returns once the first member has read the bad record, which etcd's cache puts off until a later write.
func flipBitWhileRunning(t *testing.T, c *storetest.Cluster, f *front, bad room.Room) {
	t.Helper()
	eventually(t, "a read of the bad record", func() bool {
		f.flush(t)
		flipBit(t, c.Dir(0))
		answer, err := f.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/rooms/room"), Revision: bad.Revision})
		if strings.Contains(fmt.Sprint(err), "checksum") || strings.Contains(fmt.Sprint(answer), "relax") {
			return true
		}
		put(t, c.Stores[0], "later", "", "")
		return false
	})
}

// flush has the first member commit its database now, as a side effect of hashing it.
func (f *front) flush(t *testing.T) {
	_, _ = pb.NewMaintenanceClient(f.member).Hash(t.Context(), &pb.HashRequest{}) // else the member's timer does it
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited a minute for", what)
		}
	}
}

func TestAFlippedBitIsNotCopiedWhenAllMembersRestart(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	put(t, c.Stores[0], "room", "relay", "")
	c.Stop(2) // the first member stops last, so no log is longer than its own
	c.Stop(1)
	c.Stop(0)
	if !flipBit(t, c.Dir(0)) {
		t.Fatal("the record is not on the disk")
	}
	for i := range 3 {
		c.Start(i)
	}
	c.AwaitReady()
	for i := range 3 {
		c.Stop(i)
	}
	for i := range 3 {
		if rooms, damaged, err := salvage(t, c.Dir(i)); err != nil || len(damaged) > 0 || len(rooms) != 1 {
			t.Errorf("member %d holds %v, and %v is damaged; %v", i, rooms, damaged, err)
		}
	}
}

func TestARunningMemberWithAFlippedBitLetsOthersAnswerAndReplacesItsDisk(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 3), &front{}
	f.serve(t, c)
	s := c.Stores[0]
	flipBitWhileRunning(t, c, f, put(t, s, "room", "relay", ""))
	eventually(t, "a restart", func() bool {
		s.PreferOwnMember()
		changed := patiently(t, func() (room.Room, error) {
			return s.Update(t.Context(), "room", func(*room.Room) error { return nil })
		})
		s.PreferOwnMember()
		if got := get(t, s, "room"); got.Owner != "relay" || changed.Owner != "relay" {
			t.Fatalf("got %+v and %+v", got, changed)
		}
		return s.Stats().Restarts > 0
	})
	c.AwaitReady()
	c.Stop(0)
	if _, damaged, err := salvage(t, c.Dir(0)); err != nil || len(damaged) > 0 {
		t.Errorf("%v is still damaged; %v", damaged, err)
	}
}

func TestAWatchThatMeetsABadRecordGetsASoundOne(t *testing.T) {
	t.Parallel()
	for name, members := range map[string]int{"from another member": 3, "that replaced it": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, f := storetest.NewCluster(t, members), &front{refuseWatches: make(chan struct{})}
			first := put(t, c.Stores[0], "room", "other", "relay")
			m := watchRelay(t, external(t, f.serve(t, c)), "relay")
			m.await(t, first)
			bad := put(t, c.Stores[0], "room", "relay", "")
			last := bad
			if members > 1 {
				c.Stop(2) // so that the first keeps its bad disk
			} else {
				last = put(t, c.Stores[0], "room", "third", "relay")
			}
			flipBitWhileRunning(t, c, f, bad)
			close(f.refuseWatches)
			if members > 1 {
				time.Sleep(500 * time.Millisecond) // several of the watch's tries
				c.Start(2)
			}
			m.await(t, last)
		})
	}
}

func TestABadDiskWithTheLongestLogAndNoLeaderDoesNotKeepTheOthersOut(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 3), &front{}
	f.serve(t, c)
	put(t, c.Stores[0], "room", "relay", "")
	eventually(t, "the record on the disk", func() bool { f.flush(t); return flipBit(t, c.Dir(0)) })
	c.Stop(2)
	put(t, c.Stores[0], "saved", "", "")
	c.Stop(1)
	c.Stores[0].ProposeWithoutQuorum(t.Context())
	flipBit(t, c.Dir(0))
	c.Start(1)
	c.Start(2)
	c.AwaitReady()
	get(t, c.Stores[0], "saved")
	if got := get(t, c.Stores[0], "room"); got.Owner != "relay" {
		t.Errorf("got %+v", got)
	}
}

func TestAStoreOfOneAnswersNothingFromABadRecordAndCanBeSalvaged(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	f.serve(t, c)
	put(t, c.Stores[0], "later", "", "")
	flipBitWhileRunning(t, c, f, put(t, c.Stores[0], "room", "relay", ""))
	eventually(t, "an error that names the record", func() bool {
		r, err := c.Stores[0].Get(t.Context(), "room")
		if err == nil {
			t.Fatalf("got %+v", r)
		}
		return strings.Contains(err.Error(), "rooms/room does not match its checksum")
	})
	c.Stop(0)
	rooms, badKeys, err := salvage(t, c.Dir(0))
	if err != nil || !slices.Equal(idsOf(rooms), []string{"later"}) || !slices.Contains(badKeys, "brightrelay/rooms/room") {
		t.Errorf("salvaged %v, and %v are bad; %v", rooms, badKeys, err)
	}
	c.Start(0)
	eventually(t, "a refusal to start", func() bool { return len(c.Stores[0].Failed()) > 0 })
}

func logIn(t *testing.T, dir string) string {
	paths, err := filepath.Glob(filepath.Join(dir, "store", "etcd", "member", "wal", "*.wal"))
	must(t, err)
	return paths[len(paths)-1]
}

func TestABadLogOfARunningMemberDoesNotKeepTheOthersOut(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	saved := put(t, c.Stores[0], "room", "relay", "")
	stop(c, 1, 2)
	if !flipIn(t, logIn(t, c.Dir(0)), `"owner":"relay`) {
		t.Fatal("the record is not in the log")
	}
	c.Start(1)
	c.Start(2)
	c.AwaitReady()
	holdsOnly(t, c.Stores[0], saved)
}

func TestABadListOfMembersOnOneDiskEndsNoNode(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	saved := put(t, c.Stores[0], "room", "relay", "")
	c.Stop(2) // the first member stops last, so no log is longer than its own
	c.Stop(1)
	c.Stop(0)
	if !flipIn(t, databaseIn(c.Dir(0)), "https://127") {
		t.Fatal("the list is not on the disk")
	}
	startAll(c)
	c.AwaitReady()
	holdsOnly(t, c.Stores[0], saved)
}

func TestAWatchMissesNoEventWhoseKeyIsDamaged(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{refuseWatches: make(chan struct{})}
	first := put(t, c.Stores[0], "room", "relay", "")
	m := watchRelay(t, external(t, f.serve(t, c)), "relay")
	m.await(t, first)
	put(t, c.Stores[0], "room", "other", "")
	later := put(t, c.Stores[0], "later", "relay", "")
	for i := range 10 { // bbolt may read a copy of a bucket that is smaller
		put(t, c.Stores[0], fmt.Sprint("padding", i), "", "")
	}
	f.flush(t)
	if !flipIn(t, databaseIn(c.Dir(0)), "t\x0a\x1fbrightrelay/assigned/relay") {
		t.Fatal("the deletion is not on the disk")
	}
	close(f.refuseWatches)
	m.await(t, later)
}

func TestAStoreOfOneThatWasKilledInItsFirstStartIsFoundedAgain(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	walDir := filepath.Dir(logIn(t, c.Dir(0)))
	must(t, os.RemoveAll(c.Dir(0)))
	log, err := wal.Create(zap.NewNop(), walDir, []byte{0x08, 1, 0x10, 1})
	must(t, err)
	must(t, errors.Join(log.Close(), os.MkdirAll(filepath.Dir(databaseIn(c.Dir(0))), 0o700)))
	must(t, backend.NewDefaultBackend(zap.NewNop(), databaseIn(c.Dir(0))).Close())
	c.Start(0)
	put(t, c.Stores[0], "room", "", "")
}

func TestAStoreOfOneThatHasLostItsLogIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "room", "", "")
	c.Stop(0)
	must(t, os.RemoveAll(filepath.Dir(logIn(t, c.Dir(0)))))
	c.Start(0)
	eventually(t, "a refusal to start", func() bool { return len(c.Stores[0].Failed()) > 0 })
	_, err := os.Stat(databaseIn(c.Dir(0)))
	must(t, err)
}

func TestSalvageReadsTheCopyOfAStartThatWasCutShort(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "room", "", "")
	c.Stop(0)
	must(t, os.Rename(filepath.Join(c.Dir(0), "store", "etcd"), filepath.Join(c.Dir(0), "store", "staged")))
	if rooms, _, err := salvage(t, c.Dir(0)); err != nil || len(rooms) != 1 {
		t.Errorf("got %v, %v", rooms, err)
	}
}

func TestSalvageLosesOnlyWhatABitHasHit(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for _, id := range []string{"first", "second", "third"} {
		put(t, c.Stores[0], id, "", "")
	}
	c.Stop(0)
	early, err := os.ReadFile(databaseIn(c.Dir(0)))
	must(t, err)
	c.Start(0)
	for _, id := range []string{"fourth", "fifth"} {
		put(t, c.Stores[0], id, "", "")
	}
	c.Stop(0)
	must(t, os.WriteFile(databaseIn(c.Dir(0)), early, 0o600)) // as after a kill, the last two are only in the log
	log := func(dir string) string { return logIn(t, dir) }
	for name, damage := range map[string]struct {
		file              func(dir string) string
		text, left, named string
	}{
		"an entry that the database has":   {log, `"id":"second`, "[fifth first fourth second third]", "the log"},
		"an entry that the database lacks": {log, `"id":"fifth`, "[first fourth second third]", "the log"},
		"the form of a record":             {databaseIn, "brightrelay/rooms/second\x10", "[fifth first fourth third]", "rooms/second"},
	} {
		dir := t.TempDir()
		if must(t, os.CopyFS(dir, os.DirFS(c.Dir(0)))); !flipIn(t, damage.file(dir), damage.text) {
			t.Fatal(name, "is not on the disk")
		}
		rooms, bad, err := salvage(t, dir)
		if err != nil || fmt.Sprint(idsOf(rooms)) != damage.left || !strings.Contains(fmt.Sprint(bad), damage.named) {
			t.Errorf("a bit in %s leaves %v, and names %v; %v", name, idsOf(rooms), bad, err)
		}
	}
}

// A receipt has no checksum, so on one member a bad bit can put it outside the range.
func TestDroppingReceiptsMakesARevisionEvenWhereItFindsNone(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	s := external(t, f.serve(t, c))
	put(t, s, "room", "", "")
	patiently(t, func() (any, error) { return nil, s.Sweep(t.Context()) })
	var revisions [2]int64
	for i := range revisions {
		answer, err := f.Txn(t.Context(), f.lastDrop.Load())
		must(t, err)
		revisions[i] = answer.Header.Revision
	}
	if revisions[1] == revisions[0] {
		t.Error("such a member would fall a revision behind the others")
	}
}
