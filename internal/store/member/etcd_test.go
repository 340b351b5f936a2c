package member

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAFewLargeWritesCutTheLogShort(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	dir := t.TempDir()
	etcd := startBare(dir, new(guard).stand)
	for range snapshotBytes/size + 4 {
		must(etcd.Put(t.Context(), &pb.PutRequest{Key: []byte("large"), Value: make([]byte, size)}))
	}
	etcd.Stop()
	if log := must(disk.ReadLog(dataDir(dir), disk.AnyIndex)); len(log.Entries) > 5 {
		t.Errorf("a start would copy %d of them", len(log.Entries))
	}
}
