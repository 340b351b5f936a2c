package member

import (
	"encoding/binary"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// bulkWrite is far above one transaction, so it shows a follower that is catching up.
	bulkWrite = 64 << 10
	// bulkLasts is how long after such a write its follower may still be busy with it.
	bulkLasts = 250 * time.Millisecond
	// sparseHeartbeat still fits several heartbeats into an election timeout.
	sparseHeartbeat = 2 * heartbeat
	lengthSize      = 8
)

// A stream that is silent for a second is dialled again, and the heartbeats that waited in it
// are dropped. etcd would wait 5 s, and then deliver thousands at once, past the brake.
func init() { rafthttp.ConnReadTimeout = time.Second }

// heartbeatBrake thins out the heartbeats to a follower that is catching up.
//
// Every linearizable read makes a heartbeat, and raft answers each reply from such a follower
// with another copy of all that it has missed. Hundreds a second bury it for half a minute,
// in which the store cannot spare another member. Raft allows any message to be lost.
type heartbeatBrake struct {
	bulkAt sync.Map // from a follower's ID to an *atomic.Pointer[time.Time]
}

// wrap returns the writer for one of etcd's requests.
func (b *heartbeatBrake) wrap(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	stream, follower := path.Split(r.URL.Path)
	if stream != "/raft/stream/msgapp/" && stream != "/raft/stream/message/" {
		return w
	}
	shared, _ := b.bulkAt.LoadOrStore(follower, new(atomic.Pointer[time.Time]))
	entries := entryStream{w, w.(http.Flusher), shared.(*atomic.Pointer[time.Time])}
	if stream == "/raft/stream/msgapp/" {
		return entries
	}
	return &messageStream{entryStream: entries}
}

// entryStream notes when it last carried a bulk write.
type entryStream struct {
	http.ResponseWriter
	http.Flusher
	bulkAt *atomic.Pointer[time.Time]
}

func (s entryStream) Write(data []byte) (int, error) {
	if len(data) >= bulkWrite {
		s.bulkAt.Store(new(time.Now()))
	}
	return s.ResponseWriter.Write(data)
}

// messageStream carries all other messages. etcd writes a length, and then the message.
// Anything else, such as the text of an error, passes as it is.
type messageStream struct {
	entryStream
	length      []byte // held back until its message is known
	heartbeatAt time.Time
}

func (s *messageStream) Write(data []byte) (int, error) {
	length := s.length
	if s.length = nil; length == nil && len(data) == lengthSize && data[0] == 0 {
		s.length = append(length, data...)
		return len(data), nil
	}
	if length != nil && binary.BigEndian.Uint64(length) == uint64(len(data)) && s.drops(data) {
		return len(data), nil
	}
	if _, err := s.ResponseWriter.Write(length); err != nil {
		return 0, err
	}
	return s.entryStream.Write(data)
}

func (s *messageStream) drops(data []byte) bool {
	if at := s.bulkAt.Load(); at == nil || time.Since(*at) > bulkLasts {
		return false
	}
	var m raftpb.Message
	if proto.Unmarshal(data, &m) != nil || m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	if time.Since(s.heartbeatAt) < sparseHeartbeat {
		return true
	}
	s.heartbeatAt = time.Now()
	return false
}
