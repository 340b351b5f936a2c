package member

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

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
			sent, err := progressWriter{connResponse{Conn: near}, stallTimeout}.Write(make([]byte, size))
			ended := time.Now()
			near.Close()
			if late := ended.Sub(<-stopped); sent != taken || (err == nil) != (taken == size) || late > stallTimeout {
				t.Errorf("it sent %d of the %d bytes that were wanted, and ended %v after the reader with %v", sent, taken, late, err)
			}
		})
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAnImageOutlastsFourLossesOfOnePacket(t *testing.T) {
	const backOff = (1 + 2 + 4 + 8) * 350 * time.Millisecond // TCP's, behind a queue of 100 ms
	whole := encode(t, &disk.Log{Metadata: &pb.Metadata{}, Start: &walpb.Snapshot{}, HardState: &raftpb.HardState{}}, []byte("database"))
	synctest.Test(t, func(t *testing.T) {
		m := &server{config: orders{Config: Config{Members: map[string]string{"donor": "donor:1"}}}}
		m.peers = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			near, far := net.Pipe()
			body, link := io.Pipe()
			context.AfterFunc(r.Context(), func() { link.CloseWithError(r.Context().Err()) })
			time.AfterFunc(backOff, func() { _, _ = io.Copy(link, far); link.Close() })
			go func() {
				_, err := progressWriter{connResponse{Conn: near}, stallOf(r)}.Write(whole)
				if near.Close(); err != nil {
					link.CloseWithError(err)
				}
			}()
			header := http.Header{}
			header.Set(senderHeader, "donor")
			header.Set(rosterHeader, m.roster())
			return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body}, nil
		})}
		began, file := time.Now(), filepath.Join(t.TempDir(), "db")
		if _, err := m.download(t.Context(), decision{donor: "donor", live: true}, true, file); err == nil || time.Since(began) > stallTimeout {
			t.Errorf("the first try, whose donor may be paused, ended after %v with %v", time.Since(began), err)
		}
		if _, err := m.download(t.Context(), decision{donor: "donor", live: true}, true, file); err != nil {
			t.Errorf("the second try: %v", err)
		}
	})
}
