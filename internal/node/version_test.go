package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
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

var withoutNewestNote = &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
	RequestDeleteRange: &pb.DeleteRangeRequest{Key: fmt.Append(nil, layout.Versions, compat.Newest)},
}}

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
	s.registerIn(compat.Floor, "first", time.Now(), withoutNewestNote) // as the last release left it
	<-first.done

	first = s.start("first", "--data-dir", dir)
	second := s.start("second")
	s.registerIn(compat.Floor, "third", time.Now())
	expectAnswer(t, second.api.RaiseVersion(t.Context(), 4), api.CodeVersion, "third")
	expectAnswer(t, second.api.RaiseVersion(t.Context(), compat.Newest+1), api.CodeInvalid, "the newest")
	s.start("third").stop() // a relay that is down holds up no rise
	first.awaitVersion(t, compat.Floor)

	eventually(t, "raise", func(ctx context.Context) error { return second.api.RaiseVersion(ctx, 4) })
	first.awaitVersion(t, 4)
	s.start("third").awaitVersion(t, 4)
}

func TestANodeRaisesAStoreOfRelease05UnlessOneOfItsRelaysRuns(t *testing.T) {
	t.Parallel()
	s, dir, started := newSite(t), t.TempDir(), time.Now()
	var process atomic.Value
	process.Store(api.ProcessName(started))
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(recovery.RelayHeader, "old")
		w.Header().Set(recovery.ProcessHeader, process.Load().(string))
	}))
	defer old.Close()
	first := s.start("first", "--data-dir", dir)
	key := []byte(layout.Relays + "old")
	entry := checksum.Add(key, fmt.Appendf(nil, `{"v":2,"name":"old","url":%q,"started":%q}`, old.URL, started.Format(time.RFC3339Nano)))
	s.registerIn(2, "first", started, withoutNewestNote, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: entry}}})
	<-first.done

	s.launch("first", "--data-dir", dir).expectEnd(t, "release 0.5 or earlier, which cannot serve beside this one: old.")
	process.Store(api.ProcessName(time.Now())) // it has been upgraded, and has yet to register
	s.start("first", "--data-dir", dir).awaitVersion(t, compat.Floor)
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
	s.launch("second").expectEnd(t, "upgrade it")
}

func (n *local) expectEnd(t *testing.T, why string) {
	t.Helper()
	select {
	case <-n.done:
		if n.err == nil || !strings.Contains(n.err.Error(), why) {
			t.Errorf("it ended with %v", n.err)
		}
	case <-time.After(patience):
		t.Error("it runs on")
	}
}
