package member

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyTheHeartbeatRepliesOfAMemberThatIsBehindAreThinnedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			behind bool
			kind   raftpb.MessageType
			every  time.Duration
			want   int
		}{
			"a backlog":          {true, raftpb.MsgHeartbeatResp, 0, 1},
			"the leader's timer": {true, raftpb.MsgHeartbeatResp, heartbeat, 10},
			"other messages":     {true, raftpb.MsgAppResp, 0, 10},
			"caught up":          {false, raftpb.MsgHeartbeatResp, 0, 10},
		} {
			sent := httptest.NewRecorder()
			stream := thinReplies(sent, httptest.NewRequest(http.MethodGet, messageStream+"1", nil), func() bool { return c.behind })
			message, _ := proto.Marshal(&raftpb.Message{Type: &c.kind})
			length := binary.BigEndian.AppendUint64(nil, uint64(len(message)))
			for range 10 {
				_, _ = stream.Write(length)
				_, _ = stream.Write(message)
				time.Sleep(c.every)
			}
			if !bytes.Equal(sent.Body.Bytes(), bytes.Repeat(append(length, message...), c.want)) {
				t.Errorf("%s: sent %x, want %d messages", name, sent.Body, c.want)
			}
		}
	})
}
