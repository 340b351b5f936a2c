package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

const (
	statusPath = "/brightrelay/v1/status"
	// statusTimeout lets a stopped member check a large disk before it answers.
	statusTimeout = 5 * time.Second
	// bootstrapTerm is the term of a cluster that has never had a leader.
	bootstrapTerm = 1
)

// position is the end of a raft log. Term is zero on an empty or damaged disk.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// diskState is what decides which disk to start from.
type diskState struct {
	Last    position `json:"last"`
	Term    uint64   `json:"term"` // the highest in which the member took part
	Damaged bool     `json:"damaged,omitempty"`
	members int
}

// status is a member's answer to a survey.
type status struct {
	Running bool `json:"running"`
	// Serving says that it has a leader. Its diskState is then left out.
	Serving bool `json:"serving"`
	diskState
}

// decision says how a member starts.
type decision struct {
	// donor is the member to copy, which may be this one. Empty means a new cluster.
	donor string
	// live says that the donor is in a quorum, and must prove it with a write.
	live bool
	// term is the least in which the member may take part.
	term uint64
}

func quorumOf(members int) int { return members/2 + 1 }

// decide picks a state that holds every acknowledged write, even if one disk is
// old or empty, or says why there is none yet. answers includes this member's own.
func decide(self string, members []string, answers map[string]status) (decision, error) {
	var best string
	var term uint64
	var running, blank int
	var absent []string
	for _, name := range members {
		s, answered := answers[name]
		switch {
		case !answered:
			absent = append(absent, name)
			continue
		case s.Serving:
			return decision{donor: name, live: true}, nil
		case s.Running:
			running++
		case s.Last.Term == 0:
			blank++
		}
		term = max(term, s.Term)
		if order := s.Last.compare(answers[best].Last); best == "" || order > 0 || order == 0 && name == self {
			best = name
		}
	}
	quorum := quorumOf(len(members))
	// Any quorum that acknowledged a write must overlap those present in two
	// members, so that one of the two may have lost it.
	needed := min(len(members), len(members)-quorum+2)
	isNew := term <= bootstrapTerm && !slices.ContainsFunc(members, func(n string) bool { return answers[n].Damaged })
	switch {
	case running >= quorum:
		return decision{}, errors.New("waiting for the other members to elect a leader")
	case len(answers) < needed:
		return decision{}, fmt.Errorf("no quorum is running: waiting for %v, to compare disks", absent)
	case !isNew && len(answers)-blank < max(needed-1, 1):
		return decision{}, fmt.Errorf("%d of %d disks are empty or damaged, so acknowledged changes may be lost: "+
			"restore from a backup, or from a surviving disk", blank, len(members))
	case answers[best].Last.Term == 0:
		return decision{}, nil
	case isNew:
		return decision{donor: best, term: term}, nil
	}
	return decision{donor: best, term: term + 1}, nil
}

// survey asks every member for its status. It stops early at one that is serving,
// so that a paused one delays nobody. The error says why any gave no answer.
// A running member may not know that its disk is bad, so lastResort counts as serving only if no other is.
func (m *server) survey(ctx context.Context, lastResort string) (answers map[string]status, absences error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	type answer struct {
		name   string
		status status
		err    error
	}
	results := make(chan answer, len(m.config.Members))
	for name := range m.config.Members {
		go func() {
			s, err := m.askStatus(ctx, name)
			results <- answer{name, s, err}
		}()
	}
	answers = map[string]status{}
	for range m.config.Members {
		a := <-results
		if a.err != nil {
			absences = errors.Join(absences, fmt.Errorf("%s: %w", a.name, a.err))
			continue
		}
		if answers[a.name] = a.status; a.status.Serving && a.name != lastResort {
			delete(answers, lastResort)
			break
		}
	}
	return answers, absences
}

func (m *server) askStatus(ctx context.Context, name string) (status, error) {
	if name == m.config.Name {
		return m.status()
	}
	body, err := m.call(ctx, http.MethodGet, name, statusPath)
	if err != nil {
		return status{}, err
	}
	defer body.Close()
	var s status
	err = json.NewDecoder(body).Decode(&s)
	return s, err
}

func (m *server) serveStatus(w http.ResponseWriter, _ *http.Request) {
	s, err := m.status()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(s)
}

func (m *server) status() (status, error) {
	m.disk.RLock()
	defer m.disk.RUnlock()
	etcd := m.etcd.Load()
	if etcd == nil {
		disk, err := m.stopped()
		return status{diskState: disk}, err
	}
	if etcd.Lead() != 0 {
		return status{Running: true, Serving: true}, nil
	}
	log, err := readLog(dataDir(m.config.Dir), anyIndex)
	if err != nil {
		return status{}, err
	}
	return status{Running: true, diskState: log.diskState()}, nil
}

func (m *server) names() []string { return slices.Sorted(maps.Keys(m.config.Members)) }
