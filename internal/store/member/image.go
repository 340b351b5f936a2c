package member

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// An image is a member's whole state: its log's metadata, snapshot and hard state,
// the number of entries, the entries, and then the database to the end.
const (
	imagePath = "/brightrelay/v1/image"
	// barrierTimeout allows for slow disks. A write sent to a dead leader is never answered.
	barrierTimeout = 2 * time.Second
	// stallTimeout ends a transfer in which the other side has been paused or cut off.
	stallTimeout = 3 * time.Second
	// mostStall is as far as that grows for an asker whose copies keep stalling, as TCP's back-off makes them behind a full link.
	mostStall = 8 * stallTimeout
	// imageBuffer gathers the small entries, since each write also sets a deadline.
	imageBuffer = 256 << 10
	// imagePiece is how much must leave within stallTimeout. A whole buffer takes longer than that behind a full link.
	imagePiece = 16 << 10
)

// serveImage sends this member's state. With ?live it first commits a write. The
// asker has no vote in that, so the write follows every entry that the asker
// acknowledged before it stopped, and every term in which its vote elected a leader.
func (m *server) serveImage(w http.ResponseWriter, r *http.Request) {
	m.disk.RLock()
	defer m.disk.RUnlock()
	image, err := m.openImage(r.Context(), r.URL.Query().Has("live"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer image.database.Close()
	if err := image.send(progressWriter{w, stallOf(r)}); err != nil {
		panic(http.ErrAbortHandler) // so that the asker cannot take a part for the whole
	}
}

// stallOf is how long a transfer may stall, by the asker's wish.
func stallOf(r *http.Request) time.Duration {
	wanted, _ := time.ParseDuration(r.URL.Query().Get("stall"))
	return min(max(wanted, stallTimeout), mostStall)
}

type image struct {
	log      *disk.Log
	database interface {
		io.WriterTo
		io.Closer
	}
}

// openImage needs the disk lock.
func (m *server) openImage(ctx context.Context, live bool) (image, error) {
	etcd, dir := m.etcd.Load(), currentDir(m.config.Dir)
	if etcd == nil {
		if live {
			return image{}, errors.New("this member is not running")
		}
		found, err := disk.ReadStopped(dir)
		if m.inspection.checkAgainst(found, err); err != nil {
			return image{}, err
		}
		data, err := os.Open(found.Path)
		return image{found.Log, data}, err
	}
	if live {
		if err := etcd.writeBarrier(ctx); err != nil {
			return image{}, fmt.Errorf("no quorum: %w", err)
		}
	}
	applied := etcd.AppliedIndex()
	snapshot := etcd.Backend().Snapshot()
	log, err := m.readRunningLog(etcd, applied)
	if err != nil {
		m.noteRefusal()
		return image{}, errors.Join(err, snapshot.Close())
	}
	return image{log, snapshot}, nil
}

func (i image) send(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, imageBuffer)
	messages := []proto.Message{i.log.Metadata, i.log.Start, i.log.HardState, wrapperspb.Int64(int64(len(i.log.Entries)))}
	for _, entry := range i.log.Entries {
		messages = append(messages, entry)
	}
	for _, message := range messages {
		if _, err := protodelim.MarshalTo(buffered, message); err != nil {
			return err
		}
	}
	if _, err := i.database.WriteTo(struct{ io.Writer }{buffered}); err != nil {
		return err
	}
	return buffered.Flush()
}

// receiveImage returns an image's log, and copies its database to a writer.
func receiveImage(r io.Reader, database io.Writer) (*disk.Log, error) {
	buffered := bufio.NewReaderSize(r, imageBuffer)
	log := &disk.Log{Metadata: &pb.Metadata{}, Start: &walpb.Snapshot{}, HardState: &raftpb.HardState{}}
	count := &wrapperspb.Int64Value{}
	for _, message := range []proto.Message{log.Metadata, log.Start, log.HardState, count} {
		if err := protodelim.UnmarshalFrom(buffered, message); err != nil {
			return nil, err
		}
	}
	for range count.Value {
		entry := &raftpb.Entry{}
		if err := protodelim.UnmarshalFrom(buffered, entry); err != nil {
			return nil, err
		}
		log.Entries = append(log.Entries, entry)
	}
	_, err := buffered.WriteTo(database)
	return log, err
}

// progressWriter fails when the reader stalls. An open snapshot of the database
// would keep etcd from reusing its pages.
type progressWriter struct {
	w        http.ResponseWriter
	patience time.Duration
}

func (p progressWriter) Write(data []byte) (sent int, err error) {
	for piece := range slices.Chunk(data, imagePiece) {
		if err := http.NewResponseController(p.w).SetWriteDeadline(time.Now().Add(p.patience)); err != nil {
			return sent, err
		}
		n, err := p.w.Write(piece)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// progressReader puts off a timer for as long as data comes.
type progressReader struct {
	r        io.Reader
	stall    *time.Timer
	patience time.Duration
}

func (p progressReader) Read(data []byte) (int, error) {
	p.stall.Reset(p.patience)
	defer p.stall.Stop()
	return p.r.Read(data)
}
