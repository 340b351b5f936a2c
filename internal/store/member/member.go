// Package member runs one etcd member in a child process, behind a single mutual-TLS port.
// etcd exits when it cannot write, and can crash on a bad disk. Its parent, which
// carries media, then only starts it again.
//
// Raft assumes that a member never forgets what it has acknowledged, and nothing on
// a disk shows that it is an old copy. So before etcd first starts, a member of several
// takes a state that is known to hold every acknowledged write (recover.go). From then
// on the parent holds the directory, and vouches for it to each later child.
package member

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/brightbay/brightrelay/internal/platform/logqueue"
	"github.com/brightbay/brightrelay/internal/platform/priority"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/child"
)

const (
	// The pause before a restart doubles up to maxRestartPause, which is how long a
	// mended disk may go unused. A child that lasts for settledAfter resets it.
	minRestartPause = 100 * time.Millisecond
	maxRestartPause = 5 * time.Second
	settledAfter    = 30 * time.Second
	// maxMissedReports end a child that hangs, and one that says it is stalled counts as missed.
	// They are counted and not timed, so that a pause of the whole machine misses only one.
	maxMissedReports = int64(10 * time.Second / reportInterval)
	// stopWithin is ample for handing over the lead.
	stopWithin = 5 * time.Second
)

// Config describes one member.
type Config struct {
	Name       string
	Members    map[string]string // name to advertised host:port
	Dir        string
	KeysDir    string
	QuotaBytes int64
}

// State is what a member last said of itself.
type State struct {
	Waiting            string // why it is not ready; empty once it has caught up
	Leading, HasLeader bool
	Lagging            bool  // its own reads through the quorum keep failing
	Bytes              int64 // in use, which falls when history is compacted
	Reached            progress
	Restarts           uint64
	PID                int // zero between children
}

// Member keeps a child process running.
type Member struct {
	log    *slog.Logger
	socket *os.File
	lock   *fileutil.LockedFile // nil until the disk has taken it
	// suspects are on their way to the child.
	suspects chan string

	mu    sync.Mutex
	state State

	stop context.CancelFunc
	done chan struct{}
}

// Start takes over the listener, and returns at once. It calls onRefusal if the member
// has never run and never can, or must not go on. Any other failure is retried.
func Start(c Config, listener net.Listener, log *slog.Logger, onRefusal func(error)) (*Member, error) {
	defer listener.Close()
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return nil, fmt.Errorf("a store member needs a TCP listener, not %T", listener)
	}
	socket, err := tcp.File()
	if err != nil {
		return nil, err
	}
	lock, unlocked := lockAtStart(c)
	if unlocked != nil && (len(c.Members) == 1 || !isDiskFault(unlocked)) {
		return nil, errors.Join(unlocked, socket.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	m := &Member{log: log, socket: socket, lock: lock, state: State{Waiting: "starting"}, stop: stop, done: make(chan struct{})}
	m.suspects = make(chan string, len(c.Members))
	go func() {
		defer close(m.done)
		var err error
		if unlocked != nil {
			err = m.showDiskUntilLocked(ctx, c, unlocked)
		}
		if err == nil {
			err = m.keepRunning(ctx, orders{Config: c})
		}
		if err != nil && ctx.Err() == nil {
			onRefusal(err)
		}
	}()
	return m, nil
}

func (m *Member) keepRunning(ctx context.Context, o orders) error {
	for pause := minRestartPause; ; pause = min(2*pause, maxRestartPause) {
		began := time.Now()
		o.Reached = m.State().Reached
		err := m.runChild(ctx, o)
		m.update(func(s *State) {
			*s = State{Waiting: fmt.Sprint("it stopped: ", err), Reached: s.Reached, Restarts: s.Restarts}
		})
		if ctx.Err() != nil {
			if err != nil {
				m.log.Warn("store member did not stop cleanly", "reason", err)
			}
			return nil
		}
		if errors.As(err, new(dismissalError)) || errors.As(err, new(refusalError)) && m.State().Reached.Applied == 0 {
			return err
		}
		if time.Since(began) > settledAfter {
			pause = minRestartPause
		}
		m.log.Warn("store member is starting again", "reason", err, "in", pause.String())
		m.update(func(s *State) { s.Restarts++ })
		if !m.turnAwayFor(ctx, pause) {
			return nil
		}
	}
}

// runChild returns why the child ended.
func (m *Member) runChild(ctx context.Context, o orders) error {
	runtime.LockOSThread() // the child dies with the thread that started it
	defer runtime.UnlockOSThread()
	cmd := child.Command(ctx, memberRole)
	if cmd.ExtraFiles = []*os.File{m.socket}; m.lock != nil {
		cmd.ExtraFiles = append(cmd.ExtraFiles, m.lock.File) // so the directory stays locked until both have ended
	}
	cmd.Stderr = logqueue.Stderr() // for the trace of a crash
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	cmd.Cancel, cmd.WaitDelay = func() error { return input.Close() }, stopWithin
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	lower, _ := priority.Raise(priority.Store) // the shards log a refusal
	err := cmd.Start()
	if lower(); err != nil {
		return err
	}
	m.update(func(s *State) { s.PID = cmd.Process.Pid })
	_ = json.NewEncoder(input).Encode(o) // it fails only if the child has ended

	var missed atomic.Int64
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go m.passSuspects(watching, input)
	watcher.Go(func() {
		for wait.Sleep(watching, reportInterval) {
			if missed.Add(1) > maxMissedReports {
				m.update(func(s *State) { s.Waiting, s.Leading, s.HasLeader = "it hangs", false, false })
				m.log.Error("store member hangs, and is killed")
				_ = cmd.Process.Kill()
				m.showDiskOfKilled(watching, o)
				return
			}
		}
	})
	reason := m.readReports(output, func() { missed.Store(0) })
	if err := cmd.Wait(); reason == nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return reason
}

// readReports returns when the child has ended, with the reason if it gave one.
func (m *Member) readReports(output io.Reader, atWork func()) (reason error) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var r report
		switch err := json.Unmarshal(lines.Bytes(), &r); {
		case err != nil:
			m.log.Warn("store member wrote something unexpected", "line", lines.Text())
		case r.State != nil:
			if !r.Stalled {
				atWork()
			}
			m.update(func(s *State) {
				r.State.Reached, r.State.Restarts, r.State.PID = s.Reached.then(r.State.Reached), s.Restarts, s.PID
				*s = *r.State
			})
		case r.Refusal != "":
			reason = refusalError(r.Refusal)
		case r.Dismissal != "":
			reason = dismissalError(r.Dismissal)
		case r.Failure != "":
			reason = errors.New(r.Failure)
		default:
			var attrs []slog.Attr
			for _, key := range slices.Sorted(maps.Keys(r.Attrs)) {
				attrs = append(attrs, slog.Any(key, r.Attrs[key]))
			}
			m.log.LogAttrs(context.Background(), r.Level, r.Message, attrs...)
		}
	}
	return reason
}

// turnAwayFor ends each connection that comes while there is no child. Left waiting, it would hold up its caller.
func (m *Member) turnAwayFor(ctx context.Context, pause time.Duration) bool {
	if listener, err := net.FileListener(m.socket); err == nil {
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				conn.Close()
			}
		}()
	}
	return wait.Sleep(ctx, pause)
}

func (m *Member) update(change func(*State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.state)
}

// State does not wait for the child.
func (m *Member) State() State {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

// Ready returns nil once the member has caught up, and until then what it waits for.
func (m *Member) Ready() error {
	if reason := m.State().Waiting; reason != "" {
		return errors.New("store member is not ready: " + reason)
	}
	return nil
}

// Stop hands over the leadership, if the member has it, and stops.
func (m *Member) Stop() {
	m.stop()
	<-m.done
	if _ = m.socket.Close(); m.lock != nil {
		_ = m.lock.Close()
	}
}
