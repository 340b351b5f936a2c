package member

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// messageStream is the path on which a peer fetches this member's raft messages, other than entries.
	messageStream = streamPrefix + "message/"
	lengthSize    = 8
	// replyGap still lets through the reply to each heartbeat that the leader's timer sends.
	replyGap = heartbeat / 2
)

// sparseReplies thins out the replies to heartbeats while this member is behind.
//
// Each linearizable read in the cluster makes a heartbeat, so thousands wait for a member
// that was cut off or paused. A leader answers each reply from such a member with another
// copy of all that it has missed, which buries it. Raft allows any message to be lost.
type sparseReplies struct {
	http.ResponseWriter
	http.Flusher
	behind    func() bool
	length    []byte // held back until its message is known
	repliedAt time.Time
}

// thinReplies returns the writer for one of etcd's own requests.
func thinReplies(w http.ResponseWriter, r *http.Request, behind func() bool) http.ResponseWriter {
	if flusher, ok := w.(http.Flusher); ok && strings.HasPrefix(r.URL.Path, messageStream) {
		return &sparseReplies{ResponseWriter: w, Flusher: flusher, behind: behind}
	}
	return w
}

// Write gets a length and then its message. Anything else, such as the text of an error, passes as it is.
func (s *sparseReplies) Write(data []byte) (int, error) {
	length := s.length
	s.length = nil
	switch {
	case length == nil && len(data) == lengthSize && data[0] == 0:
		s.length = slices.Clone(data)
		return len(data), nil
	case length != nil && binary.BigEndian.Uint64(length) == uint64(len(data)) && s.drops(data):
		return len(data), nil
	}
	if _, err := s.ResponseWriter.Write(length); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(data)
}

func (s *sparseReplies) drops(message []byte) bool {
	var m raftpb.Message
	if !s.behind() || proto.Unmarshal(message, &m) != nil || m.GetType() != raftpb.MsgHeartbeatResp {
		return false
	}
	if time.Since(s.repliedAt) < replyGap {
		return true
	}
	s.repliedAt = time.Now()
	return false
}
