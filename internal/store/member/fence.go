package member

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

const termPath = "/brightrelay/v1/term/"

// fence lets a member start beside a quorum that elects nobody, though others are absent.
//
// One of those may be a paused leader, which counts on what this member acknowledged before it stopped. Every leader so far
// had a vote from that quorum. So once the quorum has saved a later term, none of them can commit what is not on its disks.
type fence struct{ term uint64 }

// decide needs a running quorum among the answers. Until that is behind the fence, it names those that must be moved there.
func (f *fence) decide(self string, members []string, answers map[string]status) (d decision, unfenced []string, err error) {
	if len(answers) == len(members) {
		d, err = decideByDisks(self, members, answers)
		return d, nil, err
	}
	fenced := maps.Clone(answers)
	maps.DeleteFunc(fenced, func(_ string, s status) bool { return !s.Running })
	if f.term == 0 {
		for _, s := range fenced {
			f.term = max(f.term, s.Term+1)
		}
	}
	for name, s := range fenced {
		if s.Term < f.term {
			unfenced = append(unfenced, name)
			delete(fenced, name)
		}
	}
	quorum := quorumOf(len(members))
	if len(fenced) < quorum {
		return d, unfenced, fmt.Errorf("%w, or to begin term %d", errElecting, f.term)
	}
	d, err = compareDisks(self, members, fenced, quorum)
	d.term = max(d.term, answers[self].Term+1)
	return d, unfenced, err
}

// passOver is for a quorum whose members may reach each other only through this one.
func (m *server) passOver(ctx context.Context, f *fence, answers map[string]status) (decision, error) {
	d, unfenced, err := f.decide(m.config.Name, m.names(), answers)
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var asked sync.WaitGroup
	for _, name := range unfenced {
		asked.Go(func() { // the next survey shows what came of it
			if body, err := m.call(ctx, http.MethodPost, name, fmt.Sprint(termPath, f.term)); err == nil {
				_ = body.Close()
			}
		})
	}
	asked.Wait()
	return d, err
}

// serveTerm has a member with no leader begin a term, as a refusal from that term would.
func (m *server) serveTerm(w http.ResponseWriter, r *http.Request) {
	term, err := strconv.ParseUint(r.PathValue("term"), 10, 64)
	if etcd := m.etcd.Load(); err == nil && etcd != nil && etcd.Lead() == 0 && term > etcd.raftStatus().GetTerm() {
		self := uint64(etcd.MemberID())
		err = etcd.Process(r.Context(), &raftpb.Message{Type: new(raftpb.MsgPreVoteResp), Reject: new(true), From: &self, To: &self, Term: &term})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}
