package member

import (
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestTheLogInMemoryIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const limit, size = 8 << 20, 16 << 10
	etcd := startBare(t.TempDir(), new(guard).stand)
	defer etcd.Stop()
	trimmer := newTrimmer(etcd)
	// It never stores its value, as a writer who loses a race.
	lost := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("room"), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: 1}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("room"), Value: make([]byte, size)}}}},
	}
	held := func() int {
		for range 2 * limit / size {
			must(etcd.Txn(t.Context(), lost))
			trimmer.trim(limit)
		}
		return size * len(must(trimmer.log.Entries(must(trimmer.log.FirstIndex()), must(trimmer.log.LastIndex())+1, math.MaxUint64)))
	}
	const uncovered = 102 * size // etcd makes a snapshot in memory after each hundred entries
	if bytes := held(); bytes > limit+uncovered || bytes < limit-uncovered {
		t.Errorf("the log holds %d bytes, with a limit of %d", bytes, limit)
	}
	trimmer.sending.Add(1)
	if bytes := held(); bytes < 2*limit {
		t.Errorf("while a copy is sent, the log holds only %d bytes", bytes)
	}
}
