package member

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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

// connResponse writes to a connection, within its deadline.
type connResponse struct {
	http.ResponseWriter
	net.Conn
}

func (r connResponse) Write(data []byte) (int, error) { return r.Conn.Write(data) }

func TestAnImageIsSentForAsLongAsItsReaderTakesAny(t *testing.T) {
	const size, perSecond = 1_000_000, 20_000 // less than a connection has carried behind a full link
	for _, taken := range []int{size, size / 2} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			stopped := make(chan time.Time, 1)
			go func() {
				for range taken / perSecond {
					time.Sleep(time.Second)
					_, _ = io.CopyN(io.Discard, far, perSecond)
				}
				stopped <- time.Now()
			}()
			sent, err := progressWriter{connResponse{Conn: near}}.Write(make([]byte, size))
			ended := time.Now()
			near.Close()
			if late := ended.Sub(<-stopped); sent != taken || (err == nil) != (taken == size) || late > stallTimeout {
				t.Errorf("it sent %d of the %d bytes that were wanted, and ended %v after the reader with %v", sent, taken, late, err)
			}
		})
	}
}

func TestAnImageOutlastsFourLossesOfOnePacket(t *testing.T) {
	const backOff = (1 + 2 + 4 + 8) * 350 * time.Millisecond // TCP's, behind a queue of 100 ms
	var err error
	synctest.Test(t, func(*testing.T) {
		near, far := net.Pipe()
		time.AfterFunc(backOff, func() { _, _ = io.Copy(io.Discard, far) })
		_, err = progressWriter{connResponse{Conn: near}}.Write([]byte("an entry"))
		near.Close()
	})
	knownbug.Expect(t, "copy-starts-again-on-a-slow-link", func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}
