package node

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/api"
)

func TestARelayWhoseEntryCannotBeReadJoinsOrIsForgotten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	conn := must(grpc.NewClient("passthrough:///"+strings.TrimPrefix(s.store, "first="), grpc.WithTransportCredentials(credentials.NewTLS(s.keys.ClientTLS()))))
	defer conn.Close()
	for _, name := range []string{"returns", "gone"} {
		must(pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("brightrelay/relays/" + name), Value: []byte(`{"v":1,"na`)}))
	}
	s.start("returns")
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "gone") })
	if err := n.api.ForgetRelay(t.Context(), "gone"); api.CodeOf(err) != api.CodeOf(api.ErrNoRelay) {
		t.Errorf("forgetting it again: %v", err)
	}
}
