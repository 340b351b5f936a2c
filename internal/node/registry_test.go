package node

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/control/api"
)

// garble stores a record that cannot be read.
func (s *site) garble(key string) { s.put(key, `{"v":1,"na`) }

func (s *site) put(key, value string, atOnce ...*pb.RequestOp) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
	must(s.etcd().Txn(s.t.Context(), &pb.TxnRequest{Success: append(atOnce, put)}))
}

func (s *site) etcd() pb.KVClient {
	conn := must(grpc.NewClient("passthrough:///"+strings.TrimPrefix(s.store, "first="), grpc.WithTransportCredentials(credentials.NewTLS(s.keys.ClientTLS()))))
	s.t.Cleanup(func() { conn.Close() })
	return pb.NewKVClient(conn)
}

func TestARelayWhoseEntryCannotBeReadJoinsOrIsForgotten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	for _, name := range []string{"returns", "gone"} {
		s.garble("brightrelay/relays/" + name)
	}
	s.start("returns")
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "gone") })
	if err := n.api.ForgetRelay(t.Context(), "gone"); api.CodeOf(err) != api.CodeOf(api.ErrNoRelay) {
		t.Errorf("forgetting it again: %v", err)
	}
}
