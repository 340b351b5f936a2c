package member

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// A linearizable read needs the leader's commit index, and proof that no later leader had been elected when the read came.
// etcd gets both by four messages, each of which waits for its sender's next sync. Here members ask each other directly.
// See journal/read-index.md.
//
// Invariant: all that a round goes by was observed after its reads came. An election needs a vote from each
// quorum, and a voter first leaves its term. So a quorum that is still in the leader's term has elected no other.

const (
	standingPath = "/brightrelay/v1/standing"
	// roundEvery holds while reads overlap. On a quick network, thousands of rounds a second would take a core.
	roundEvery = 2 * time.Millisecond
)

// standing is a member's place in raft, as it is in memory.
type standing struct {
	Cluster uint64 `json:"cluster"`
	Term    uint64 `json:"term"`
	// Commit is zero unless it leads, and has committed an entry of its own term. It then covers all earlier terms.
	Commit uint64 `json:"commit,omitempty"`
}

// standing is zero for a member whose disk has frozen: a read also shows a node that the store can take a write.
func (r *running) standing() (own standing, leader string) {
	if at := r.appends.sentAt.Load(); at == nil || time.Since(*at) > electionTimeout {
		return own, ""
	}
	applied, status := r.Term(), r.raftStatus()
	own = standing{Cluster: uint64(r.Cluster().ID()), Term: status.GetTerm()}
	if status.RaftState == raft.StateLeader && applied == own.Term {
		own.Commit = status.GetCommit()
	}
	if known := r.Cluster().Member(r.Leader()); known != nil {
		leader = known.Name
	}
	return own, leader
}

func (m *server) serveStanding(w http.ResponseWriter, _ *http.Request) {
	var own standing
	if etcd := m.etcd.Load(); etcd != nil {
		own, _ = etcd.standing()
	}
	_ = json.NewEncoder(w).Encode(own)
}

// askStanding gives zero if the member does not answer, or is of an earlier release.
func (m *server) askStanding(name string) (theirs standing) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.config.Members[name]+standingPath, nil)
	if err != nil {
		return standing{}
	}
	request.Header.Set(raftSenderHeader, "https://"+m.config.Members[m.config.Name]) // as on all of raft's traffic
	answer, err := m.keptPeers.Do(request)
	if err != nil {
		return standing{}
	}
	defer answer.Body.Close()
	if data, err := io.ReadAll(answer.Body); err != nil || m.checkSender(name, answer.Header) != nil || json.Unmarshal(data, &theirs) != nil {
		return standing{}
	}
	return theirs
}

// readIndex finds how far a member must have applied the log before it answers a read.
type readIndex struct {
	own func() (_ standing, leader string)
	ask func(name string) standing
	// viaRaft is etcd's way. It returns once the member has applied enough.
	viaRaft func(context.Context) error
	applied func(index uint64) <-chan struct{}
	// turns let one question at a time go to each other member, so one that hangs costs one connection.
	turns map[string]chan struct{}

	askFailed bool // in the last round

	mu       sync.Mutex
	next     *round
	underWay bool
}

// round serves all the reads that came before it began.
type round struct {
	done  chan struct{}
	index uint64
	err   error
}

func (m *server) newReadIndex(etcd *running) *readIndex {
	x := &readIndex{own: etcd.standing, ask: m.askStanding, viaRaft: etcd.LinearizableReadNotify, applied: etcd.ApplyWait, turns: map[string]chan struct{}{}}
	for name := range m.config.Members {
		if name != m.config.Name {
			x.turns[name] = make(chan struct{}, 1)
		}
	}
	return x
}

// intercept leaves a read to etcd if its round fails. A store of one has nobody to ask.
func (x *readIndex) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	read, ok := request.(*pb.TxnRequest)
	if ok && len(x.turns) > 0 && txn.IsTxnReadonly(read) && !txn.IsTxnSerializable(read) && x.await(ctx) == nil {
		for _, op := range read.Success {
			op.GetRequestRange().Serializable = true
		}
	}
	return handle(ctx, request)
}

// await returns once this member has applied all that was committed before the call.
func (x *readIndex) await(ctx context.Context) error {
	r := x.join()
	select {
	case <-r.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.err != nil {
		return r.err
	}
	select {
	case <-x.applied(r.index):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (x *readIndex) join() *round {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.next == nil {
		x.next = &round{done: make(chan struct{})}
	}
	if !x.underWay {
		x.underWay = true
		go x.playRounds()
	}
	return x.next
}

func (x *readIndex) playRounds() {
	for {
		x.mu.Lock()
		r := x.next
		x.next = nil
		x.mu.Unlock()
		began := time.Now()
		r.index, r.err = x.find()

		x.mu.Lock()
		more := x.next != nil
		x.underWay = more
		x.mu.Unlock()
		if close(r.done); !more {
			return
		}
		time.Sleep(roundEvery - time.Since(began))
	}
}

// find takes raft's way too once the question is late, since raft's streams may work where a call does not.
func (x *readIndex) find() (uint64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	confirmed, viaRaft := make(chan uint64, 1), make(chan error, 1)
	go func() { confirmed <- x.confirm(ctx) }()
	patience := heartbeat
	if x.askFailed {
		patience = 0
	}
	for late := wait.After(patience); ; {
		select {
		case index := <-confirmed:
			if x.askFailed = index == 0; index != 0 {
				return index, nil
			} else if late != nil {
				late = wait.After(0)
			}
		case <-late:
			late = nil
			go func() { viaRaft <- x.viaRaft(ctx) }()
		case err := <-viaRaft:
			x.askFailed = true
			return 0, err
		}
	}
}

// confirm returns the leader's commit index once a quorum is in that one's term, or else zero.
func (x *readIndex) confirm(ctx context.Context) uint64 {
	own, leader := x.own()
	if leader == "" {
		return 0
	}
	missing, commit := quorumOf(len(x.turns)+1)-1, own.Commit
	_, follows := x.turns[leader]
	answers, pending := make(chan standing, len(x.turns)), 0
	for name := range x.turns {
		if name == leader || !follows || missing > 1 { // of three, a follower and its leader are a quorum
			pending++
			go func() { answers <- x.askInTurn(ctx, name) }()
		}
	}
	for ; pending > 0; pending-- {
		if theirs := <-answers; theirs.Cluster == own.Cluster && theirs.Term == own.Term {
			missing, commit = missing-1, max(commit, theirs.Commit)
		}
		if missing <= 0 && commit != 0 {
			return commit
		}
	}
	return 0
}

// askInTurn lets a question that has begun run to its end, or its connection would be closed.
func (x *readIndex) askInTurn(ctx context.Context, name string) standing {
	select {
	case x.turns[name] <- struct{}{}:
	case <-ctx.Done():
		return standing{}
	}
	theirs, pass := x.ask(name), func() { <-x.turns[name] }
	if theirs == (standing{}) {
		time.AfterFunc(heartbeat, pass) // or each round would dial a member that is down
	} else {
		pass()
	}
	return theirs
}
