package member

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/disk"
)

const (
	// snapshotPath is where a leader sends its whole database to a member that is far behind.
	snapshotPath  = "/raft/snapshot"
	clusterHeader = "X-Etcd-Cluster-ID"
)

// serveSnapshot stands in for etcd's own handler, which would install the database unchecked.
func (m *server) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	etcd := m.etcd.Load()
	if etcd == nil || r.Header.Get(clusterHeader) != etcd.Cluster().ID().String() {
		http.Error(w, "this member is catching up, or of another store", http.StatusServiceUnavailable)
		return
	}
	message, err := m.receiveSnapshot(patientBody{w, r.Body})
	if sender := etcd.Cluster().Member(types.ID(message.GetFrom())); errors.Is(err, errBadCopy) && sender != nil {
		m.log.Error("the leader's database is damaged, and is not taken", "leader", sender.Name, "error", err)
		m.reportBadCopy(r.Context(), sender.Name)
	}
	if err == nil {
		err = etcd.Process(r.Context(), message)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// receiveSnapshot reads the length of a message, the message, and a database to the end, which it puts in place if it is sound.
func (m *server) receiveSnapshot(body io.Reader) (*raftpb.Message, error) {
	var size int64
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(body, size))
	message := &raftpb.Message{}
	if err := errors.Join(err, proto.Unmarshal(encoded, message)); err != nil {
		return nil, err
	}
	file, err := m.scratchFile()
	if err != nil {
		return message, err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, body)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return message, err
	}
	if err := m.checkCopy(file.Name()); err != nil {
		return message, err
	}
	target := disk.SnapshotFile(dataDir(m.config.Dir), message.GetSnapshot().GetMetadata().GetIndex())
	return message, errors.Join(os.Rename(file.Name(), target), durable.SyncDirs(filepath.Dir(target)))
}

// patientBody fails when the sender stalls, so that a cut leaves no half copy on the disk.
type patientBody struct {
	w    http.ResponseWriter
	body io.Reader
}

func (p patientBody) Read(data []byte) (int, error) {
	control := http.NewResponseController(p.w)
	if err := control.SetReadDeadline(time.Now().Add(barrierTimeout + stallTimeout)); err != nil {
		return 0, err
	}
	n, err := p.body.Read(data)
	if errors.Is(err, io.EOF) { // or else the request would be cancelled during a long check
		_ = control.SetReadDeadline(time.Time{})
	}
	return n, err
}
