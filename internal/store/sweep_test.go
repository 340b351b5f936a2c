package store_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// Compact answers as etcd 3.7 does to any user but root.
func (*front) Compact(context.Context, *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return nil, rpctypes.ErrGRPCPermissionDenied
}

func TestASweepThatMayNotCompactDoesTheRestAndNamesTheCure(t *testing.T) {
	t.Parallel()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	address := (&front{}).serve(t, storetest.NewCluster(t, 1))
	s, err := store.Open(store.Config{External: []string{address}, Log: slog.New(slog.NewTextHandler(log, nil))})
	must(t, err)
	defer s.Close()
	put(t, s, "room", "", "")
	if n, err := s.Receipts(t.Context()); n == 0 {
		t.Fatalf("no receipt to sweep: %v", err)
	}
	must(t, s.Sweep(t.Context()))
	if n, err := s.Receipts(t.Context()); n != 0 || err != nil {
		t.Errorf("%d receipts are left, %v", n, err)
	}
	if logged, err := os.ReadFile(log.Name()); !strings.Contains(string(logged), "the role root") {
		t.Errorf("logged %q, %v", logged, err)
	}
}
