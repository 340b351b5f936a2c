package member

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// electorate is the two survivors of three Rafts, a millisecond apart. No clock ticks them, so a split vote lasts.
type electorate struct {
	mu     sync.Mutex
	voters map[uint64]*survivor
}

type survivor struct {
	*electorate
	node *raft.RawNode
	disk *raft.MemoryStorage
}

func newElectorate(t *testing.T) *electorate {
	e := &electorate{voters: map[uint64]*survivor{}}
	for _, id := range []uint64{2, 3} {
		storage := raft.NewMemoryStorage()
		founding := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
		if err := storage.ApplySnapshot(&raftpb.Snapshot{Metadata: founding}); err != nil {
			t.Fatal(err)
		}
		node, err := raft.NewRawNode(&raft.Config{
			ID: id, ElectionTick: 10, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, MaxSizePerMsg: 1 << 10, PreVote: true, CheckQuorum: true,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		if err != nil {
			t.Fatal(err)
		}
		e.voters[id] = &survivor{e, node, storage}
		e.voters[id].receive(&raftpb.Message{Type: new(raftpb.MsgHeartbeat), From: new(uint64(1)), To: &id, Term: new(uint64(1))})
	}
	return e
}

func (s *survivor) receive(m *raftpb.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _ = s.node.Step(m); s.node.HasReady(); {
		ready := s.node.Ready()
		_ = s.disk.Append(ready.Entries)
		for _, sent := range ready.Messages {
			if to := s.voters[sent.GetTo()]; to != nil {
				time.AfterFunc(time.Millisecond, func() { to.receive(sent) })
			}
		}
		s.node.Advance(ready)
	}
}

func (s *survivor) step(_ context.Context, kind raftpb.MessageType) {
	s.receive(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread)})
}

func (s *survivor) raftStatus() raft.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node.Status()
}

func TestMembersWhoseVerdictsComeTogetherDoNotSplitTheVote(t *testing.T) {
	const trials, verdictsWithin, electedWithin = 300, 100 * time.Millisecond, 50 * time.Millisecond
	random, splits := rand.New(rand.NewPCG(1, 1)), 0
	for range trials {
		synctest.Test(t, func(t *testing.T) {
			e, last := newElectorate(t), time.Duration(0)
			for i, name := range []string{"b", "c"} {
				config := Config{Name: name, Members: map[string]string{"a": "", "b": "", "c": ""}}
				verdict := time.Duration(random.Int64N(int64(verdictsWithin)))
				last = max(last, verdict)
				time.AfterFunc(verdict, func() { replaceLeader(t.Context(), e.voters[uint64(2+i)], config.turnAfter("a")) })
			}
			if time.Sleep(last + electedWithin); e.voters[2].raftStatus().Lead == raft.None {
				splits++
			}
			time.Sleep(electionTimeout)
		})
	}
	if splits > 0 {
		t.Errorf("%d of %d elections were left to Raft's timeout", splits, trials)
	}
}
