package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

const (
	statusPath = "/brightrelay/v1/status"
	// statusTimeout lets a stopped member check a large disk before it answers.
	statusTimeout = 5 * time.Second
)

// status is a member's answer to a survey.
type status struct {
	Running bool `json:"running"`
	// Serving says that it has a leader. Of its diskState, only Store is then set.
	Serving bool `json:"serving"`
	// Unwritable says that its disk has taken no write yet, so that another should found the store.
	Unwritable bool `json:"unwritable,omitempty"`
	// Founding says that it is about to found the store, or has done so.
	Founding bool `json:"founding,omitempty"`
	disk.State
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
			a := answer{name: name}
			a.status, a.err = m.askStatus(ctx, name)
			results <- a
		}()
	}
	answers = map[string]status{}
	var otherRosters int
	for range m.config.Members {
		a := <-results
		if errors.Is(a.err, errOtherRoster) {
			otherRosters++
		}
		if a.err != nil {
			absences = errors.Join(absences, fmt.Errorf("%s: %w", a.name, a.err))
			continue
		}
		if answers[a.name] = a.status; a.status.Serving && a.name != lastResort {
			delete(answers, lastResort)
			break
		} else if a.status.Serving {
			time.AfterFunc(readTimeout, cancel) // a dead member is not worth the whole wait
		}
	}
	if otherRosters >= quorumOf(len(m.config.Members)) {
		absences = fmt.Errorf("%w: %w", errMisconfigured, absences)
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
		m.noteRefusal() // the asker may be waiting for this member's answer, to compare disks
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
		found, err := m.stopped()
		return status{Unwritable: !m.writable.Load(), Founding: m.founding.Load(), State: found}, err
	}
	store := etcd.store()
	if etcd.Lead() != 0 {
		return status{Running: true, Serving: true, State: disk.State{Store: store}}, nil
	}
	log, err := m.readRunningLog(etcd, disk.AnyIndex)
	if err != nil {
		return status{}, err
	}
	found := log.State()
	found.Store = log.StoreOf(store)
	return status{Running: true, Founding: m.founding.Load(), State: found}, nil
}

func (m *server) names() []string { return slices.Sorted(maps.Keys(m.config.Members)) }
