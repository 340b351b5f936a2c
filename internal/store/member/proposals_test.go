package member

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

func TestAPostedProposalIsAppliedUnderALeaderAndHoldsUpNothingWithoutOne(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	to, from := members[0].etcd.Load(), members[1].etcd.Load()
	post := func() {
		put := must(proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte(layout.Sweep)}}))
		request := httptest.NewRequest(http.MethodPost, rafthttp.RaftPrefix, bytes.NewReader(must(proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgProp.Enum(), From: new(uint64(from.MemberID())), To: new(uint64(to.MemberID())), Entries: []*raftpb.Entry{{Data: put}},
		}))))
		request.Header.Set("X-Etcd-Cluster-ID", to.Cluster().ID().String())
		request.Header.Set("X-Server-Version", version.Version)
		var code atomic.Int64
		go func() {
			defer func() { _ = recover() }() // etcd's way to end a request that it still holds when it stops
			answer := httptest.NewRecorder()
			to.raft.ServeHTTP(answer, request)
			code.Store(int64(answer.Code))
		}()
		if eventually(t, "an answer", func() bool { return code.Load() != 0 }); code.Load() != http.StatusNoContent {
			t.Fatal("got status ", code.Load())
		}
	}
	eventually(t, "the write", func() bool {
		post()
		return len(must(from.KV().Range(t.Context(), []byte(layout.Sweep), nil, mvcc.RangeOptions{})).KVs) > 0
	})

	halt(members[1])
	halt(members[2])
	eventually(t, "the loss of the leader", func() bool { return to.Lead() == 0 })
	post()
}

func TestAFollowersProposalDoesNotWaitForItsDisk(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	passes := func(tries int) bool {
		follower, other := members[tries%3].etcd.Load(), members[(tries+1)%3].etcd.Load()
		disk := private[sync.RWMutex](*private[storage.Storage](follower.EtcdServer, "r", "storage"), "mux")
		disk.Lock()
		defer disk.Unlock()
		if follower.leads() {
			return false
		}
		ctx, cancel := context.WithTimeout(t.Context(), electionTimeout)
		defer cancel()
		put := putOf(fmt.Sprint(layout.Rooms, tries))
		_, _ = follower.Put(ctx, put) // it cannot apply the write, and so has no answer
		return !follower.leads() && len(must(other.KV().Range(t.Context(), put.Key, nil, mvcc.RangeOptions{})).KVs) > 0
	}
	knownbug.Tolerate(t, "slow-disks-refuse-writes-through-a-follower", func(t testing.TB) {
		if !passes(0) && !passes(1) && !passes(2) {
			t.Error("no write passed a follower that was still syncing")
		}
	})
}
