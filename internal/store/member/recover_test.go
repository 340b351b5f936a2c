package member

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
)

// nextChild halts a member, and returns the one that its parent would start. It has not begun to run.
func nextChild(t *testing.T, m *server) *server {
	o := m.config
	o.Reached = m.state().Reached
	halt(m)
	next := must(newServer(o, must(net.Listen("tcp", "127.0.0.1:0")), m.log))
	t.Cleanup(func() { halt(next) })
	return next
}

func TestADiskThatIsDamagedWhileItIsFullIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	halt(members[1])
	halt(members[2])
	m := nextChild(t, members[0])
	probe, log := filepath.Join(m.config.Dir, "probe"), disktest.FirstLog(dataDir(m.config.Dir))
	if err := os.Mkdir(probe, 0o700); err != nil { // so that it cannot write
		t.Fatal(err)
	}
	var ended atomic.Bool
	var starting sync.WaitGroup
	starting.Go(func() { _ = m.recoverAndStart(t.Context()); ended.Store(true) })
	t.Cleanup(starting.Wait)
	eventually(t, "a wait for the disk", func() bool { return strings.HasPrefix(m.state().Waiting, "its disk") })
	if answer := must(m.status()); !m.config.Reached.isOn(answer.State) {
		t.Fatalf("the sound disk shows as %+v", answer)
	}
	was := must(os.Stat(log))
	flipLast(log, "peerURLs")
	if err := errors.Join(os.Chtimes(log, was.ModTime(), was.ModTime()), os.Remove(probe)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a wait for the other disks", func() bool {
		if m.etcd.Load() != nil || ended.Load() {
			t.Fatal("etcd was started on the damaged disk")
		}
		return strings.Contains(m.state().Waiting, "to compare disks")
	})
}

func TestEachDiskThatIsSetAsideIsKept(t *testing.T) {
	m := &server{log: slog.New(slog.DiscardHandler), config: orders{Config: Config{Dir: t.TempDir()}}}
	names := []string{"earlier", "earlier.2", "earlier.3"}
	for _, name := range names {
		err := os.MkdirAll(filepath.Join(dataDir(m.config.Dir), name), 0o700)
		if err := errors.Join(err, m.setAsideIfForeign(disk.State{Store: earlier}, current)); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(m.config.Dir, name, name)); err != nil {
			t.Error(err)
		}
	}
}

// slowToAnswer delays each call.
type slowToAnswer struct {
	http.RoundTripper
	delay time.Duration
}

func (s slowToAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	wait.Sleep(r.Context(), s.delay)
	return s.RoundTripper.RoundTrip(r)
}

func TestADonorThatIsSlowToCheckItsDiskIsGivenLonger(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	m := nextChild(t, members[0])
	m.donorPatience = 50 * time.Millisecond
	m.peers.Transport = slowToAnswer{m.peers.Transport, 3 * m.donorPatience}
	eventually(t, "a copy", func() bool {
		_, err := m.download(t.Context(), decision{donor: members[1].config.Name}, false, filepath.Join(m.config.Dir, "copy"))
		return err == nil
	})
}
