package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/pki"
)

func TestADamagedMemberDoesNotCountOnAnotherThatIsDamaged(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	eventually(t, "the others' quorum", func() bool { return members[0].othersHaveQuorum(t.Context()) })
	members[1].etcd.Load().damaged.Store(true)
	if members[0].othersHaveQuorum(t.Context()) {
		t.Error("both could stop, and leave one disk of three")
	}
}

func TestADonorWhoseCopyWasBadIsPassedOver(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	m := members[0]
	for range 20 { // the answers come in any order
		for _, bad := range m.names() {
			answers, _ := m.survey(t.Context(), bad)
			d, _ := decide(m.config.Name, m.names(), answers)
			othersServe := slices.ContainsFunc(m.names(), func(name string) bool { return name != bad && answers[name].Serving })
			if d.donor == bad && (othersServe || len(answers) < len(members)) {
				t.Fatalf("%s was chosen again from %v", bad, answers)
			}
		}
	}
}

func TestADamagedMemberStaysWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	halt(members[2])
	etcd := members[0].etcd.Load()
	etcd.damaged.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*(readPause+readTimeout))
	defer cancel()
	if err := members[0].awaitDamage(ctx, etcd); errors.Is(err, errDamaged) {
		t.Error("it would start again, which stops the store until the third member is back")
	}
}

// startThree runs the members in the test's own process. One that should end goes on.
func startThree(t *testing.T) []*server {
	keys := must(pki.Generate(filepath.Join(t.TempDir(), "keys")))
	addresses, listeners := map[string]string{}, map[string]net.Listener{}
	for i := range 3 {
		name, listener := fmt.Sprint("n", i), must(net.Listen("tcp", "127.0.0.1:0"))
		addresses[name], listeners[name] = listener.Addr().String(), listener
	}
	var members []*server
	for name, listener := range listeners {
		config := Config{Name: name, Members: addresses, Dir: t.TempDir(), KeysDir: keys.Dir, QuotaBytes: QuotaBytes}
		m := must(newServer(orders{Config: config}, listener, slog.New(slog.DiscardHandler)))
		go m.run(t.Context()) //nolint:errcheck // it shows as a member that is not ready
		t.Cleanup(func() { halt(m) })
		members = append(members, m)
	}
	for _, m := range members {
		eventually(t, "a ready member", func() bool { return m.state().Waiting == "" })
	}
	return members
}

func halt(m *server) {
	_ = m.port.Close()
	if etcd := m.etcd.Load(); etcd != nil {
		etcd.HardStop()
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}
