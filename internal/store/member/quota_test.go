package member

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

func TestTheQuotaRefusesARoomButLetsARelayRegister(t *testing.T) {
	for key, refused := range map[string]bool{layout.Rooms + "maths": true, layout.Relays + "n4": false} {
		first := &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("{}")}}}},
		}
		if got := creates(first); got != refused {
			t.Errorf("%s: refused is %v", key, got)
		}
	}
}
