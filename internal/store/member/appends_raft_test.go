package member

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// raftWorld is three real rafts, whose messages are lost, repeated and reordered. The third sends as earlier releases do.
type raftWorld struct {
	rafthttp.Transporter
	t        *testing.T
	random   *rand.Rand
	nodes    []*raftNode
	inFlight []*raftpb.Message
	log      map[uint64]string // what any node has applied

	emptied, snapshots int
}

type raftNode struct {
	*raft.RawNode
	storage *raft.MemoryStorage
	appends *singleAppends
	applied uint64
}

var threeVoters = &raftpb.ConfState{Voters: []uint64{1, 2, 3}}

func newRaftWorld(t *testing.T, seed uint64) *raftWorld {
	w := &raftWorld{t: t, random: rand.New(rand.NewPCG(seed, 0)), log: map[uint64]string{}}
	for _, id := range threeVoters.Voters {
		n := &raftNode{storage: raft.NewMemoryStorage(), appends: &singleAppends{Transporter: w}, applied: 1}
		must(0, n.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: threeVoters, Index: new(uint64(1)), Term: new(uint64(1))}}))
		n.RawNode = must(raft.NewRawNode(&raft.Config{
			ID: id, Storage: n.storage, HeartbeatTick: 1, MaxSizePerMsg: 100 << (seed % 2 * 20), MaxInflightMsgs: 4, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
			ElectionTick: 1 << 30, // its own timeouts have no seed
		}))
		w.nodes = append(w.nodes, n)
	}
	return w
}

func (w *raftWorld) Send(messages []*raftpb.Message) { w.inFlight = append(w.inFlight, messages...) }

func (w *raftWorld) advance(n *raftNode) {
	for n.HasReady() {
		ready := n.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			must(0, n.storage.ApplySnapshot(ready.Snapshot))
			n.applied, w.snapshots = ready.Snapshot.GetMetadata().GetIndex(), w.snapshots+1
		}
		must(0, n.storage.Append(ready.Entries))
		for _, entry := range ready.CommittedEntries {
			if other, known := w.log[entry.GetIndex()]; known && other != string(entry.Data) {
				w.t.Fatalf("entry %d is both %q and %q", entry.GetIndex(), other, entry.Data)
			}
			n.applied, w.log[entry.GetIndex()] = entry.GetIndex(), string(entry.Data)
		}
		sent := slices.Clone(ready.Messages)
		if n == w.nodes[2] {
			w.Send(sent)
		} else {
			n.appends.Send(sent)
		}
		for i := range sent {
			if sent[i] != ready.Messages[i] {
				w.emptied++
			}
		}
		n.Advance(ready)
	}
}

func (w *raftWorld) deliver(i int, lost bool) {
	m := proto.CloneOf(w.inFlight[i])
	w.inFlight = slices.Delete(w.inFlight, i, i+1)
	from, to := w.nodes[m.GetFrom()-1], w.nodes[m.GetTo()-1]
	if !lost {
		to.appends.received(m)
		_ = to.Step(m)
		w.advance(to)
	}
	if m.GetType() == raftpb.MsgSnap {
		from.ReportSnapshot(m.GetTo(), map[bool]raft.SnapshotStatus{false: raft.SnapshotFinish, true: raft.SnapshotFailure}[lost])
	}
}

func (w *raftWorld) misbehave(steps int) {
	var cut uint64
	for step := range steps {
		n := w.nodes[w.random.IntN(len(w.nodes))]
		switch dice := w.random.IntN(1000); {
		case dice < 3:
			_ = n.Campaign()
		case dice < 6:
			cut = w.random.Uint64N(5)
		case dice < 12:
			if _, err := n.storage.CreateSnapshot(n.applied, threeVoters, nil); err == nil {
				must(0, n.storage.Compact(n.applied))
			}
		case dice < 30:
			n.ReportUnreachable(1 + w.random.Uint64N(3))
		case dice < 90:
			_ = n.Propose(fmt.Append(nil, "step ", step))
		case dice < 190:
			n.Tick()
		case len(w.inFlight) == 0:
		case dice < 210:
			w.inFlight = append(w.inFlight, w.inFlight[0])
		default:
			i := w.random.IntN(min(len(w.inFlight), 4))
			w.deliver(i, dice < 300 || w.inFlight[i].GetTo() == cut || w.inFlight[i].GetFrom() == cut)
		}
		w.advance(n)
	}
}

// beat is one heartbeat on a sound network. It returns the leader that all follow, if any.
func (w *raftWorld) beat() *raftNode {
	for _, n := range w.nodes {
		n.Tick()
		w.advance(n)
	}
	for left := 10_000; len(w.inFlight) > 0; left-- {
		if w.deliver(0, false); left == 0 {
			w.t.Fatal("the members answer each other without end")
		}
	}
	lead := w.nodes[0].BasicStatus().Lead
	if lead == raft.None || slices.ContainsFunc(w.nodes, func(n *raftNode) bool { return n.BasicStatus().Lead != lead }) {
		return nil
	}
	return w.nodes[lead-1]
}

func TestLogsAgreeAndCatchUpThoughRepeatedAppendsAreEmptied(t *testing.T) {
	t.Parallel()
	var emptied, snapshots int
	for seed := range uint64(200) {
		w := newRaftWorld(t, seed)
		w.misbehave(2000)
		leader := w.beat()
		for turn := 0; leader == nil && turn < 9; turn++ { // a leader that remains must recover with no new term
			_ = w.nodes[turn%3].Campaign()
			leader = w.beat()
		}
		if leader == nil {
			t.Fatalf("seed %d elects nobody", seed)
		}
		for range 3 { // with no new entry, which would move the place of the next append
			w.beat()
		}
		for i, n := range w.nodes {
			if last := must(leader.storage.LastIndex()); n.applied != last {
				t.Fatalf("seed %d: member %d stays at entry %d of %d", seed, i+1, n.applied, last)
			}
		}
		emptied, snapshots = emptied+w.emptied, snapshots+w.snapshots
	}
	if t.Logf("%d appends were emptied, and %d snapshots taken in", emptied, snapshots); emptied == 0 || snapshots == 0 {
		t.Error("the runs have shown nothing")
	}
}
