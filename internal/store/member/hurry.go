package member

import (
	"context"
	"encoding/json"
	"expvar"
	"io"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// No room fails over while the store has no leader. Raft's own timeout must outlast a slow disk, but the
// nodes' heartbeats touch no disk, and find a dead machine in a quarter of the time. So a member that is
// told of its leader's death forgets that leader, and asks the others for pre-votes.
//
// A wrong suspicion is harmless. A member grants no pre-vote while it has a leader, so it takes a
// quorum of suspicions to depose one, and the leader's next heartbeat undoes a lone one.
const (
	// campaignEvery is how soon a member's turn is used once the others suspect the leader too.
	campaignEvery = heartbeat / 4
	// campaignTurn lets one member ask alone, since two at once may split the vote. The next is needed
	// if that one's log is behind. It is longer than the nodes' verdicts are apart, and than a pre-vote takes.
	campaignTurn = 3 * heartbeat
	// suspectAgainAfter keeps a member whose leader is alive after all from losing it too often.
	suspectAgainAfter = 4 * heartbeat
)

// Suspect says that another member's node seems dead. Call it for as long as that holds. It does not wait.
func (m *Member) Suspect(name string) { offer(m.suspects, name) }

func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}

// passSuspects writes them to a child until ctx ends.
func (m *Member) passSuspects(ctx context.Context, child io.Writer) {
	for {
		select {
		case name := <-m.suspects:
			_ = json.NewEncoder(child).Encode(name) // it fails only if the child has ended
		case <-ctx.Done():
			return
		}
	}
}

// heedSuspicions hurries the election whenever the leader is suspected.
func (m *server) heedSuspicions(ctx context.Context, suspects <-chan string) {
	for suspect := range suspects {
		etcd := m.etcd.Load()
		if etcd == nil {
			continue
		}
		if leader := etcd.Cluster().Member(etcd.Leader()); leader != nil && leader.Name == suspect {
			replaceLeader(ctx, etcd, m.config.turnAfter(suspect))
			wait.Sleep(ctx, suspectAgainAfter)
			for len(suspects) > 0 { // they are out of date
				<-suspects
			}
		}
	}
}

// turnAfter is how long this member leaves to the others when a leader is lost.
func (c Config) turnAfter(leader string) time.Duration {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Members)), func(name string) bool { return name == leader })
	return time.Duration(slices.Index(others, c.Name)) * campaignTurn
}

// voter is a member's Raft.
type voter interface {
	step(ctx context.Context, kind raftpb.MessageType)
	raftStatus() raft.Status
}

// replaceLeader forgets the leader, and campaigns from this member's turn on. It leaves
// the rest to Raft once a term has begun, since a new campaign would void its votes.
func replaceLeader(ctx context.Context, r voter, turn time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	term := r.raftStatus().GetTerm()
	r.step(ctx, raftpb.MsgForgetLeader)
	for pause := turn; wait.Sleep(ctx, pause); pause = campaignEvery {
		if now := r.raftStatus(); now.Lead != raft.None || now.GetTerm() != term {
			return
		}
		r.step(ctx, raftpb.MsgHup)
	}
}

// step does what raft.Node's ForgetLeader and Campaign do. etcd keeps its Node to itself,
// and that takes such a message from outside only under the name of a local sender.
func (r *running) step(ctx context.Context, kind raftpb.MessageType) {
	_ = r.Process(ctx, &raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), To: new(uint64(r.MemberID()))})
}

// raftStatus is that of the one etcd in this process. Its own Term and Lead wait for the disk.
func (*running) raftStatus() raft.Status {
	return expvar.Get("raft.status").(expvar.Func)().(raft.Status)
}
