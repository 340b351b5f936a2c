package member

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyHeartbeatsToAFollowerThatIsCatchingUpAreThinnedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var brake heartbeatBrake
		open := func(stream string, to http.ResponseWriter) http.ResponseWriter {
			return brake.wrap(to, httptest.NewRequest(http.MethodGet, "/raft/stream/"+stream, nil))
		}
		expect := func(follower string, kind raftpb.MessageType, want int) {
			t.Helper()
			sent := httptest.NewRecorder()
			stream := open("message/"+follower, sent)
			message, _ := proto.Marshal(&raftpb.Message{Type: &kind})
			for range 10 {
				_ = binary.Write(stream, binary.BigEndian, uint64(len(message)))
				_, _ = stream.Write(message)
			}
			if size := lengthSize + len(message); sent.Body.Len() != want*size {
				t.Errorf("%d bytes of %v went to %s, want %d messages of %d", sent.Body.Len(), kind, follower, want, size)
			}
		}
		_, _ = open("msgapp/a", httptest.NewRecorder()).Write(make([]byte, bulkWrite))
		expect("a", raftpb.MsgHeartbeat, 1)
		expect("a", raftpb.MsgVote, 10)
		expect("b", raftpb.MsgHeartbeat, 10)
		time.Sleep(2 * bulkLasts)
		expect("a", raftpb.MsgHeartbeat, 10)
	})
}
