package member

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// A member of an earlier release applies the same log without indexRead.
func TestAComparisonIsRefusedOrDecidedAsEtcdDecidesIt(t *testing.T) {
	t.Parallel()
	const kept, deleted = layout.Rooms + "kept", layout.Rooms + "deleted"
	ours, plain := startBare(t.TempDir(), new(guard).stand), startBare(t.TempDir(), unguarded)
	for _, etcd := range []*etcdserver.EtcdServer{ours, plain} {
		defer etcd.HardStop()
		write(t.Context(), etcd, layout.Label, kept, deleted)
		write(t.Context(), etcd, kept, "-"+deleted)
	}
	var compares []*pb.Compare
	for _, keys := range [][2]string{{kept}, {deleted}, {layout.Rooms + "never"}, {layout.Label}, {layout.Rooms, "z"}, {layout.Label, "z"}} {
		key, end := []byte(keys[0]), []byte(keys[1])
		for n := range int64(5) {
			for result := range pb.Compare_NOT_EQUAL + 1 {
				compares = append(compares,
					&pb.Compare{Key: key, RangeEnd: end, Result: result, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: n}},
					&pb.Compare{Key: key, RangeEnd: end, Result: result, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: n}},
					&pb.Compare{Key: key, RangeEnd: end, Result: result, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: n}})
			}
		}
		for _, value := range [][]byte{putOf(keys[0]).Value, putOf("other").Value, nil} {
			compares = append(compares, &pb.Compare{Key: key, RangeEnd: end, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}})
		}
	}
	for _, compare := range compares {
		swap := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(layout.Sweep)}}}}
		if comparesValue(&pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: swap}}}}) {
			if compare.Target != pb.Compare_VALUE {
				t.Errorf("%v is refused", compare)
			}
		} else if got, want := must(ours.Txn(t.Context(), swap)).Succeeded, must(plain.Txn(t.Context(), swap)).Succeeded; got != want {
			t.Errorf("%v gives %v", compare, got)
		}
	}
}
