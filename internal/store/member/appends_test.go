package member

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

type entryCounter struct {
	rafthttp.Transporter
	messages, entries int
}

func (c *entryCounter) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		c.messages, c.entries = c.messages+1, c.entries+len(m.Entries)
	}
}

func TestALeaderRepeatsEntriesOnlyOnceTheirFollowerHasShownThatItLacksThem(t *testing.T) {
	var link entryCounter
	appends := &singleAppends{Transporter: &link}
	expect := func(when string, to, term uint64, entries int) {
		t.Helper()
		link = entryCounter{}
		for range 100 { // replies to heartbeats
			appends.Send([]*raftpb.Message{{Type: new(raftpb.MsgApp), To: &to, Term: &term, Index: new(uint64(7)), Entries: make([]*raftpb.Entry, 3)}})
		}
		if link.messages != 100 || link.entries != entries {
			t.Errorf("%s: %d messages had %d entries", when, link.messages, link.entries)
		}
	}
	answer := func(index uint64) {
		appends.received(&raftpb.Message{Type: new(raftpb.MsgAppResp), From: new(uint64(1)), Term: new(uint64(2)), Index: &index})
	}
	expect("at first", 1, 2, 3)
	expect("to another follower", 2, 2, 3)
	answer(6)
	expect("after an earlier append's answer", 1, 2, 0)
	answer(7)
	expect("after they were lost", 1, 2, 3)
	expect("in another term", 1, 3, 3)
}

// The member takes no posts here, so the answer can come only by a stream that it has dialled.
func TestAnAnswerByAStreamLetsTheEntriesGoAgain(t *testing.T) {
	t.Parallel()
	routes := http.NewServeMux()
	port := httptest.NewTLSServer(routes)
	defer port.Close()
	nowhere := httptest.NewServer(http.NotFoundHandler())
	defer nowhere.Close()
	config := must(etcdConfig("n0", map[string]string{"n0": nowhere.Listener.Addr().String(), "n1": port.Listener.Addr().String()}, t.TempDir(), zap.NewNop()))
	config.PeerTLSInfo.InsecureSkipVerify = true
	etcd := must(etcdserver.NewServer(config))
	filterMessages(etcd, &tls.Config{InsecureSkipVerify: true})
	appends := (*private[rafthttp.Transporter](etcd, "r", "transport")).(*singleAppends)
	own, other := uint64(etcd.MemberID()), uint64(etcd.Cluster().Members()[0].ID)
	if other == own {
		other = uint64(etcd.Cluster().Members()[1].ID)
	}
	follower := &rafthttp.Transport{
		Logger: zap.NewNop(), ID: types.ID(other), ClusterID: etcd.Cluster().ID(), Raft: deafRaft{},
		ServerStats: v2stats.NewServerStats("", ""), LeaderStats: v2stats.NewLeaderStats(zap.NewNop(), ""),
	}
	must(0, follower.Start())
	defer follower.Stop()
	follower.AddPeer(types.ID(own), []string{nowhere.URL})
	routes.Handle(streamPrefix, follower.Handler())
	etcd.Start()
	defer etcd.HardStop()

	answer := &raftpb.Message{Type: new(raftpb.MsgAppResp), From: &other, To: &own, Term: new(uint64(1)), Index: new(uint64(7))}
	appends.unanswered.Store(other, placeOf(answer))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, waits := appends.unanswered.Load(other); !waits {
			return
		}
		follower.Send([]*raftpb.Message{answer})
	}
	t.Error("lost entries would never be sent again")
}

type deafRaft struct{ rafthttp.Raft }

func (deafRaft) Process(context.Context, *raftpb.Message) error { return nil }
func (deafRaft) IsIDRemoved(uint64) bool                        { return false }
func (deafRaft) ReportUnreachable(uint64)                       {}
