package member

import (
	"context"
	"crypto/tls"
	"errors"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// proposalWait covers the moment in which raft has lost its leader, and etcd does not show it yet.
const proposalWait = 4 * heartbeat

// promptRaft takes the messages that a peer posts while it has no stream, four at a time.
//
// Raft holds a forwarded proposal until it has a leader. Four of them would keep out the very heartbeats and
// votes that give it one. So they are dropped: raft allows that, and a call that gets no answer is sent again.
type promptRaft struct {
	*etcdserver.EtcdServer
	appends *singleAppends
}

// filterMessages must come before etcd starts, and before its handlers are made.
func filterMessages(etcd *etcdserver.EtcdServer, security *tls.Config) *singleAppends {
	sender := private[rafthttp.Transporter](etcd, "r", "transport")
	transport := (*sender).(*rafthttp.Transport)
	appends := &singleAppends{Transporter: transport}
	transport.Raft = streamedRaft{etcd, appends} // a peer keeps the one that it was added with
	watchStreams(etcd, transport, security)
	transport.Raft = promptRaft{etcd, appends}
	*sender = appends
	node := private[raft.Node](etcd, "r", "Node")
	*node = directProposals{Node: *node, self: uint64(etcd.MemberID()), leader: etcd.Lead, send: transport.Send}
	return appends
}

func (r promptRaft) Process(ctx context.Context, m *raftpb.Message) error {
	if r.appends.received(m); m.GetType() != raftpb.MsgProp {
		return r.EtcdServer.Process(ctx, m)
	}
	if r.Lead() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proposalWait)
	defer cancel()
	if err := r.EtcdServer.Process(ctx, m); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// directProposals forwards a follower's proposals at once. Raft would hand them to the loop that syncs the log, where
// each waits for up to two syncs. A proposal has no term and promises nothing, so no disk need have anything first.
type directProposals struct {
	raft.Node
	self   uint64
	leader func() uint64
	send   func([]*raftpb.Message)
}

func (n directProposals) Propose(ctx context.Context, data []byte) error {
	leader := n.leader()
	if leader == raft.None || leader == n.self || ctx.Err() != nil {
		return n.Node.Propose(ctx, data)
	}
	n.send([]*raftpb.Message{{Type: new(raftpb.MsgProp), From: &n.self, To: &leader, Entries: []*raftpb.Entry{{Data: data}}}})
	return nil
}
