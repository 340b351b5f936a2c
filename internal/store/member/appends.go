package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// singleAppends sends a follower the same entries only once, until it has answered for their place in the log.
//
// After an election or a broken stream, a leader sends all that a follower lacks again at each reply to a heartbeat, and each read in the
// cluster makes one. On a slow link, a minute's worth of copies queue behind the first. Here they go without their entries, which still finds a loss.
type singleAppends struct {
	rafthttp.Transporter
	// unanswered maps each follower to the logPlace of the last entries that it was sent.
	unanswered sync.Map
	// sentAt shows that the loop which syncs the log runs. It sends in each turn, and each heartbeat makes one.
	sentAt atomic.Pointer[time.Time]
}

// logPlace is the index that entries follow, and the term of the leader who sends them.
type logPlace struct{ term, index uint64 }

func placeOf(m *raftpb.Message) logPlace { return logPlace{m.GetTerm(), m.GetIndex()} }

func (s *singleAppends) Send(messages []*raftpb.Message) {
	s.sentAt.Store(new(time.Now()))
	for i, m := range messages {
		if m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 {
			continue
		}
		if last, _ := s.unanswered.Swap(m.GetTo(), placeOf(m)); last == placeOf(m) {
			messages[i] = &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}
		}
	}
	s.Transporter.Send(messages)
}

// received must see a message before raft does.
func (s *singleAppends) received(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp {
		s.unanswered.CompareAndDelete(m.GetFrom(), placeOf(m))
	}
}

// streamedRaft takes the messages that come by a peer's streams. Its proposals have a queue of their own, and so may wait.
type streamedRaft struct {
	rafthttp.Raft
	appends *singleAppends
}

func (r streamedRaft) Process(ctx context.Context, m *raftpb.Message) error {
	r.appends.received(m)
	return r.Raft.Process(ctx, m)
}
