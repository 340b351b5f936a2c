package member

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/pki"
)

func TestAStuckMemberStartsAgainWithEveryWrite(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	stuck, other := members[0], members[1]
	release := stall(t, stuck)
	put(t, other, "missed")
	eventually(t, "a restart", func() bool { return stuck.State().Restarts > 0 })
	release()

	conn, err := grpc.NewClient(stuck.config.Listener.Addr().String(),
		grpc.WithTransportCredentials(credentials.NewTLS(stuck.config.Keys.ClientTLS())))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	eventually(t, "an answer to a client", func() bool {
		answer, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("missed")})
		if err == nil && answer.Count != 1 {
			t.Fatal("the write is lost")
		}
		return err == nil && stuck.Ready() == nil
	})
}

func TestAStuckMemberStaysWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	stuck, other := members[0], members[1]
	members[2].stop()
	<-members[2].done
	members[2].stopEtcd()
	put(t, other, "before")
	stall(t, stuck)
	put(t, other, "missed")
	time.Sleep(2 * minPatience)
	if stuck.State().Restarts > 0 {
		t.Error("it started again, which stops the store until the third member is back")
	}
}

func startThree(t *testing.T) []*Member {
	keys, err := pki.Generate(filepath.Join(t.TempDir(), "keys"))
	if err != nil {
		t.Fatal(err)
	}
	addresses, listeners := map[string]string{}, map[string]net.Listener{}
	for i := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		name := fmt.Sprint("n", i)
		addresses[name], listeners[name] = listener.Addr().String(), listener
	}
	var members []*Member
	for name, listener := range listeners {
		m, err := Start(Config{
			Name: name, Members: addresses, Listener: listener, Dir: t.TempDir(), Keys: keys,
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)), OnFailure: func(err error) { t.Error(err) },
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(m.Stop)
		members = append(members, m)
	}
	for _, m := range members {
		eventually(t, "a ready member", func() bool { return m.Ready() == nil })
	}
	// Applying a new cluster's version and names takes a lock that raft needs, so a stall then would stop raft too.
	for _, m := range members {
		eventually(t, "the cluster's first entries", func() bool {
			etcd := m.etcd.Load()
			agreed := etcd.ClusterVersion()
			return agreed != nil && version.Cluster(agreed.String()) == version.Cluster(version.Version) && etcd.read(t.Context()) == nil
		})
	}
	return members
}

// stall keeps a member from applying writes. It still takes part in raft.
func stall(t *testing.T, m *Member) (release func()) {
	tx := m.etcd.Load().Backend().BatchTx()
	tx.LockOutsideApply()
	release = sync.OnceFunc(tx.Unlock)
	t.Cleanup(release)
	return release
}

func put(t *testing.T, m *Member, key string) {
	eventually(t, "a write", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := m.etcd.Load().Put(ctx, &pb.PutRequest{Key: []byte(key)})
		return err == nil
	})
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}
