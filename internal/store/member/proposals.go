package member

import (
	"context"
	"crypto/tls"
	"errors"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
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
