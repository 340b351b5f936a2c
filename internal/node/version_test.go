package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// registerIn stores the entry of a program whose newest version is that of the entry.
func (s *site) registerIn(v compat.Version, name string, started time.Time, atOnce ...*pb.RequestOp) {
	key := []byte("brightrelay/relays/" + name)
	entry := fmt.Appendf(nil, `{"v":%d,"name":%q,"url":"http://%s","started":%q}`, v, name, freeAddress(s.t), started.Format(time.RFC3339Nano))
	s.put(string(key), string(checksum.Add(key, entry)), atOnce...)
}

func (s *site) openStore() *store.Store {
	return must(store.Open(store.Config{Members: map[string]string{"first": strings.TrimPrefix(s.store, "first=")}, Keys: s.keys}))
}

func (n *local) awaitVersion(t *testing.T, want compat.Version) {
	t.Helper()
	eventually(t, "show the version", func(ctx context.Context) error {
		list, _ := n.api.RelayList(ctx)
		if served, err := metricsOf(ctx, n.api); list.Version != want || !strings.Contains(served, fmt.Sprintln("brightrelay_cluster_version", want)) {
			return fmt.Errorf("%+v, %w", list, err)
		}
		return nil
	})
}

func TestAnUpgradedClusterRisesOnlyOnCommand(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t), t.TempDir()
	first := s.start("first", "--data-dir", dir)
	first.awaitVersion(t, compat.Newest)
	note := &pb.DeleteRangeRequest{Key: fmt.Append(nil, layout.Versions, compat.Newest)}
	s.registerIn(1, "first", time.Now(), &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: note}}) // as the last release left it
	<-first.done

	first = s.start("first", "--data-dir", dir)
	second := s.start("second")
	s.registerIn(1, "third", time.Now())
	expectAnswer(t, second.api.RaiseVersion(t.Context(), 2), api.CodeVersion, "third")
	expectAnswer(t, second.api.RaiseVersion(t.Context(), compat.Newest+1), api.CodeInvalid, "the newest")
	s.start("third").stop() // a relay that is down holds up no rise
	first.awaitVersion(t, 1)

	eventually(t, "raise", func(ctx context.Context) error { return second.api.RaiseVersion(ctx, 2) })
	first.awaitVersion(t, 2)
	s.start("third").awaitVersion(t, 2)
}

func TestAnOlderProgramThatRegistersAfterTheRiseIsEvicted(t *testing.T) {
	t.Parallel()
	s, started := newSite(t), time.Now()
	s.start("first")
	s.registerIn(1, "old", started)
	registry := s.openStore()
	defer registry.Close()
	eventually(t, "evict it", func(ctx context.Context) error {
		entries, err := registry.Relays(ctx)
		if !slices.ContainsFunc(entries, func(r store.Relay) bool {
			return r.Name == "old" && r.Version == 1 && !r.Started.Equal(started) && r.Draining && strings.Contains(r.PeerAddr, "upgrade it")
		}) {
			return fmt.Errorf("%+v, %w", entries, err)
		}
		return nil
	})
	s.start("old").awaitVersion(t, compat.Newest) // once it is upgraded
}

func TestANodeDoesNotStartInAClusterOfALaterVersion(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start("first")
	s.registerIn(compat.Newest+1, "newer", time.Now())
	n := s.launch("second")
	select {
	case <-n.done:
		if n.err == nil || !strings.Contains(n.err.Error(), "upgrade it") {
			t.Errorf("it ended with %v", n.err)
		}
	case <-time.After(patience):
		t.Error("it runs on")
	}
}
