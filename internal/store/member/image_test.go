package member

import (
	"bytes"
	"io"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

type memoryDatabase struct{ *bytes.Reader }

func (memoryDatabase) Close() error { return nil }

func encode(t testing.TB, log *disk.Log, database []byte) []byte {
	var sent bytes.Buffer
	if err := (image{log, memoryDatabase{bytes.NewReader(database)}}).send(&sent); err != nil {
		t.Fatal(err)
	}
	return sent.Bytes()
}

func FuzzAnImageThatIsReadCanBeSentOn(f *testing.F) {
	f.Add(encode(f, &disk.Log{
		Metadata: &pb.Metadata{NodeID: new(uint64(1))}, Start: &walpb.Snapshot{}, HardState: &raftpb.HardState{},
		Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(2)), Data: []byte("entry")}},
	}, []byte("database")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var database bytes.Buffer
		log, err := receiveImage(bytes.NewReader(data), &database)
		if err != nil {
			return
		}
		again, err := receiveImage(bytes.NewReader(encode(t, log, database.Bytes())), io.Discard)
		if err != nil || again.State() != log.State() {
			t.Errorf("%+v became %+v, %v", log, again, err)
		}
	})
}
