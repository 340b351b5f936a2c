package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func databaseIn(dir string) string {
	return filepath.Join(dir, "store", "etcd", "member", "snap", "db")
}

// flipBit turns "relay" into "relax" wherever a member's database names it as an owner.
// It writes in place, so a running member sees it.
func flipBit(t *testing.T, dir string) (found bool) {
	t.Helper()
	const field = `"owner":"relay`
	data, err := os.ReadFile(databaseIn(dir))
	must(t, err)
	file, err := os.OpenFile(databaseIn(dir), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	for at := bytes.LastIndex(data, []byte(field)); at >= 0; at = bytes.LastIndex(data[:at], []byte(field)) {
		_, err := file.WriteAt([]byte{'y' ^ 1}, int64(at+len(field)-1))
		must(t, err)
		found = true
	}
	return found
}

func TestAFlippedBitIsNotCopiedWhenAllMembersRestart(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	put(t, c.Stores[0], "room", "relay", "")
	c.Stop(2) // the last to stop has the longest log, so the others would copy it
	put(t, c.Stores[0], "later", "", "")
	c.Stop(1)
	c.Stop(0)
	if !flipBit(t, c.Dir(0)) {
		t.Fatal("the record is not on the disk")
	}
	for i := range 3 {
		c.Start(i)
	}
	c.AwaitReady()
	for i, s := range c.Stores {
		if got := get(t, s, "room"); got.Owner != "relay" || s.Stats().Restarts != 0 {
			t.Errorf("member %d has %+v after %d restarts", i, got, s.Stats().Restarts)
		}
	}
}

func TestARunningMemberWithAFlippedBitLetsOthersAnswerAndReplacesItsDisk(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	s := c.Stores[0]
	saved := put(t, s, "room", "relay", "")
	for deadline := time.Now().Add(time.Minute); !flipBit(t, c.Dir(0)); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the record never reached the disk")
		}
	}
	for deadline := time.Now().Add(time.Minute); s.Stats().Restarts == 0; time.Sleep(10 * time.Millisecond) {
		s.PreferOwnMember()
		if got := get(t, s, "room"); got.Owner != "relay" || got.Revision != saved.Revision || time.Now().After(deadline) {
			t.Fatalf("got %+v, and no restart", got)
		}
	}
	c.AwaitReady()
	c.Stop(0)
	if !flipBit(t, c.Dir(0)) {
		t.Error("the sound record is not back on the disk")
	}
}

func TestADamagedRecordIsNoAnswerWhenNoOtherMemberHasIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, f := c.Stores[0], &front{}
	f.serve(t, c)
	put(t, s, "room", "relay", "")
	kv := pb.NewKVClient(f.member)
	stored, err := kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/rooms/room")})
	must(t, err)
	_, err = kv.Put(t.Context(), &pb.PutRequest{Key: []byte("brightrelay/rooms/roon"), Value: stored.Kvs[0].Value})
	must(t, err)
	refusesToAnswer(t, s, "roon")
	get(t, s, "room")
}
