package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

func TestADamagedMemberDoesNotCountOnAnotherThatIsDamaged(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	eventually(t, "the others' quorum", func() bool { return members[0].othersHaveQuorum(t.Context()) })
	members[1].etcd.Load().damaged.Store(true)
	if members[0].othersHaveQuorum(t.Context()) {
		t.Error("both could stop, and leave one disk of three")
	}
}

func TestADonorWhoseCopyWasBadIsPassedOver(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	m := members[0]
	for range 20 { // the answers come in any order
		for _, bad := range m.names() {
			answers, _ := m.survey(t.Context(), bad)
			d, _ := decide(m.config.Name, m.names(), answers)
			othersServe := slices.ContainsFunc(m.names(), func(name string) bool { return name != bad && answers[name].Serving })
			if d.donor == bad && (othersServe || len(answers) < len(members)) {
				t.Fatalf("%s was chosen again from %v", bad, answers)
			}
		}
	}
}

func TestADamagedMemberStaysWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	halt(members[2])
	etcd := members[0].etcd.Load()
	etcd.damaged.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*(readPause+readTimeout))
	defer cancel()
	if err := members[0].awaitDamage(ctx, etcd); errors.Is(err, errDamaged) {
		t.Error("it would start again, which stops the store until the third member is back")
	}
}

// startThree runs the members in the test's own process. One that should end goes on.
func startThree(t *testing.T) []*server {
	keys := must(pki.Generate(filepath.Join(t.TempDir(), "keys")))
	addresses, listeners := map[string]string{}, map[string]net.Listener{}
	for i := range 3 {
		name, listener := fmt.Sprint("n", i), must(net.Listen("tcp", "127.0.0.1:0"))
		addresses[name], listeners[name] = listener.Addr().String(), listener
	}
	var members []*server
	for name, listener := range listeners {
		config := Config{Name: name, Members: addresses, Dir: t.TempDir(), KeysDir: keys.Dir, QuotaBytes: QuotaBytes}
		m := must(newServer(orders{Config: config}, listener, slog.New(slog.DiscardHandler)))
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			if m.run(ctx) != nil && m.etcd.Load() != nil { // one that never started shows as not ready
				<-m.etcd.Load().StopNotify()
			}
			cancel() // or its next check would read a database that is closed
		}()
		t.Cleanup(func() { halt(m) })
		members = append(members, m)
	}
	for _, m := range members {
		eventually(t, "a ready member", func() bool { return m.state().Waiting == "" })
	}
	return members
}

func halt(m *server) {
	_ = m.port.Close()
	if etcd := m.etcd.Load(); etcd != nil {
		etcd.HardStop()
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// spoilDatabase flips a bit in a text that a running member has stored.
func spoilDatabase(m *server, text string) {
	m.etcd.Load().KV().Commit()
	flipLast(datadir.ToBackendFileName(dataDir(m.config.Dir)), text)
}

// spoilRecord flips a bit in the key of a record that nothing reads.
func spoilRecord(t *testing.T, m *server) {
	const key = layout.Rooms + "unread"
	eventually(t, "a write", func() bool { _, err := m.etcd.Load().Put(t.Context(), putOf(key)); return err == nil })
	spoilDatabase(m, key)
}

func TestARunningMemberFindsDamageThatNoCallReads(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*testing.T, *server){
		"a record":           spoilRecord,
		"its log":            func(_ *testing.T, m *server) { flipLast(disktest.FirstLog(dataDir(m.config.Dir)), "peerURLs") },
		"a member's address": func(_ *testing.T, m *server) { spoilDatabase(m, "https://127") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startThree(t)[0]
			etcd := m.etcd.Load()
			if err := m.checkRunning(etcd); err != nil {
				t.Fatal(err)
			}
			spoil(t, m)
			offer(etcd.recheck, struct{}{}) // as its timer does
			eventually(t, "the finding", etcd.damaged.Load)
		})
	}
}

// A follower that catches up applies entries while it saves them, and its disk may freeze just then.
func TestALogThatLacksAppliedEntriesIsDamagedOnlyIfNoWriteIsUnderWay(t *testing.T) {
	t.Parallel()
	m := startThree(t)[0]
	etcd := m.etcd.Load()
	check := func() error {
		private[atomic.Uint64](etcd.EtcdServer, "appliedIndex").Store(1 << 30)
		_, err := m.readRunningLog(etcd, disk.AnyIndex)
		return err
	}
	eventually(t, "the finding", func() bool { err := check(); return err != nil && !errors.Is(err, disk.ErrNotChecked) })
	halt(m) // raft's loop stands still, as in a write that hangs
	if err := check(); !errors.Is(err, disk.ErrNotChecked) || m.isUnfitDonor(etcd) {
		t.Errorf("it took the disk for damaged: %v", err)
	}
}

func TestALeadersDamagedDatabaseIsNotTaken(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	sender, receiver := members[0], members[1]
	etcd := sender.etcd.Load()
	send := func(index uint64) (taken bool) {
		message := must(proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(etcd.MemberID())), To: new(uint64(receiver.etcd.Load().MemberID())),
			Term: new(uint64(1)), Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}, // raft ignores that term
		}))
		body := bytes.NewBuffer(append(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message...))
		snapshot := etcd.Backend().Snapshot()
		must(snapshot.WriteTo(body))
		must(0, snapshot.Close())
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+sender.config.Members[receiver.config.Name]+snapshotPath, body))
		request.Header.Set(clusterHeader, etcd.Cluster().ID().String())
		answer, err := sender.peers.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		_, err = os.Stat(disk.SnapshotFile(dataDir(receiver.config.Dir), index))
		return answer.StatusCode == http.StatusNoContent || err == nil
	}
	if !send(1000) {
		t.Fatal("a sound one is refused")
	}
	if spoilRecord(t, sender); send(2000) {
		t.Error("it was taken")
	}
	eventually(t, "the sender's finding", etcd.damaged.Load)
}
