package disk

import (
	"bytes"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestBytesInAnEntryThatLookLikeARecordCostNoLaterEntry(t *testing.T) {
	t.Parallel()
	const comparison, count = "\x08\x02\x10\x02\x1a\x14brightrelay/left-out", 2 * frameAlign
	dir := t.TempDir()
	writer := must(wal.Create(zap.NewNop(), datadir.ToWALDir(dir), []byte{8, 1}))
	for i := range uint64(count) { // it is at each alignment
		entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(i + 1), Data: append(bytes.Repeat([]byte("x"), int(i)), comparison...)}
		must(0, writer.Save(&raftpb.HardState{}, []*raftpb.Entry{entry}))
	}
	must(0, writer.Close())
	if log := must(scavengeLog(dir, Database{})); len(log.Entries) != count {
		t.Errorf("%d of %d entries are read", len(log.Entries), count)
	}
}
