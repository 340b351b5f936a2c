// Package member runs one embedded etcd member behind a single mutual-TLS port.
//
// Raft assumes that a member never forgets what it has acknowledged, and nothing on
// a disk shows that it is an old copy. So a member of several never trusts its own
// disk: before etcd starts, it takes a state that is known to hold every
// acknowledged write (recover.go). Its identity and the membership stay as they
// are, so a crash at any point of this leaves nothing to undo. A member that raft
// fails to catch up starts again in the same way (stuck.go), and so does one whose
// disk goes bad (damage.go).
package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.uber.org/zap"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/pki"
)

// Config describes one member.
type Config struct {
	Name     string
	Members  map[string]string // name to advertised host:port
	Listener net.Listener
	Dir      string
	Keys     *pki.Keys
	Log      *slog.Logger
	// OnFailure is called if the member stops by itself.
	OnFailure func(error)
}

// Member is an etcd member that is catching up or running.
type Member struct {
	config Config
	zap    *zap.Logger
	peers  *http.Client
	server *http.Server
	conns  connections
	door   *door
	lock   *fileutil.LockedFile

	// disk is held for reading while the files are read, and for writing while
	// they are replaced and etcd starts on them.
	disk     sync.RWMutex
	stopped  func() diskState // the disk as it was found, which lasts until etcd starts
	etcd     atomic.Pointer[running]
	notReady atomic.Pointer[error]

	restarts     atomic.Uint64
	restartLimit *rate.Limiter

	stop context.CancelFunc
	done chan struct{}
}

// running is a started etcd and its handlers.
type running struct {
	*etcdserver.EtcdServer
	raft     http.Handler
	clients  *grpc.Server
	caughtUp atomic.Pointer[time.Time] // when the last read that succeeded began
	damaged  atomic.Bool               // it has read a bad record
	refused  atomic.Bool               // a starting member could not use its copy
}

// Start returns at once. The member answers its peers from now on, and clients
// once it has caught up.
func Start(c Config) (*Member, error) {
	lock, err := lockDir(c.Dir)
	if err != nil {
		return nil, errors.Join(err, c.Listener.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	m := &Member{
		config: c, zap: newZap(c.Log), lock: lock, door: newDoor(c.Listener.Addr()),
		peers: &http.Client{Transport: &http.Transport{TLSClientConfig: c.Keys.ClientTLS(), DisableKeepAlives: true}},
		stop:  stop, done: make(chan struct{}),
		restartLimit: rate.NewLimiter(rate.Every(restartInterval), restartBurst),
	}
	m.stopped = sync.OnceValue(m.inspectDisk)
	m.setNotReady(errors.New("starting"))
	m.server = &http.Server{
		Handler:           m.routes(),
		ConnState:         m.conns.track,
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
		// Clients speak gRPC, and so HTTP/2. Members speak HTTP/1.1.
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": m.door.admit},
	}
	security := c.Keys.ServerTLS()
	security.NextProtos = []string{"h2", "http/1.1"}
	go m.server.Serve(tls.NewListener(c.Listener, security)) //nolint:errcheck // ends with Stop
	go func() {
		defer close(m.done)
		if err := m.run(ctx); ctx.Err() == nil {
			m.setNotReady(err)
			c.OnFailure(err)
		}
	}()
	return m, nil
}

func lockDir(dir string) (*fileutil.LockedFile, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_WRONLY, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("%s is in use by a running node", dir)
	}
	return lock, err
}

// run returns only when ctx ends or the member fails.
func (m *Member) run(ctx context.Context) error {
	for {
		err := m.runEtcd(ctx)
		if !errors.Is(err, errStuck) && !errors.Is(err, errDamaged) && !errors.Is(err, errRefused) {
			return err
		}
		m.config.Log.Warn("store member is starting again", "reason", err)
		m.setNotReady(errors.New("starting again"))
		m.restarts.Add(1)
		m.stopEtcd()
	}
}

// runEtcd takes etcd through the guard, and leaves it to the caller to stop it.
func (m *Member) runEtcd(ctx context.Context) error {
	began := time.Now()
	if err := m.recoverAndStart(ctx); err != nil {
		return err
	}
	m.setNotReady(errors.New("waiting for a leader"))
	etcd := m.etcd.Load()

	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		if m.awaitStuck(ctx, etcd) {
			cancel(errStuck)
		}
	})
	watcher.Go(func() {
		if reason := m.awaitDamage(ctx, etcd); reason != nil {
			cancel(reason)
		}
	})
	watcher.Go(func() { m.resignWhenCrawling(ctx, etcd) })
	for ready := etcd.ReadyNotify(); ; ready = nil {
		select {
		case <-ready:
			m.notReady.Store(nil)
			go etcd.clients.Serve(m.door.share()) //nolint:errcheck // ends with stopEtcd
			m.config.Log.Info("store member is ready", "after", time.Since(began).Round(time.Millisecond).String())
		case <-etcd.StopNotify():
			return errors.New("etcd stopped")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// stopEtcd leaves the member as a new process would find it: silent in raft, and
// with a disk that it does not trust.
func (m *Member) stopEtcd() {
	m.disk.Lock()
	defer m.disk.Unlock()
	etcd := m.etcd.Swap(nil)
	if etcd == nil {
		return
	}
	m.conns.closeAll() // etcd would wait for every stream and image that it is sending
	etcd.clients.Stop()
	etcd.HardStop()
	m.stopped = sync.OnceValue(m.inspectDisk)
}

// startEtcd needs the disk lock.
func (m *Member) startEtcd() error {
	config, err := etcdConfig(m.config.Name, m.config.Members, m.config.Dir, m.zap)
	if err != nil {
		return err
	}
	keys := m.config.Keys
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:      keys.Path(pki.NodeCertFile),
		KeyFile:       keys.Path(pki.NodeKeyFile),
		TrustedCAFile: keys.Path(pki.CAFile),
		ServerName:    pki.NodeName,
	}
	// Clusters with different keys get different IDs, even at the same addresses.
	config.InitialClusterToken = string(keys.Secret("store cluster ID"))
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return err
	}
	server.Start()
	etcd := &running{EtcdServer: server, raft: etcdhttp.NewPeerHandler(m.zap, server)}
	etcd.clients = newClientServer(server, &etcd.damaged)
	m.etcd.Store(etcd)
	return nil
}

// Ready returns nil once the member has caught up, and until then what it waits for.
func (m *Member) Ready() error {
	if reason := m.notReady.Load(); reason != nil {
		return *reason
	}
	return nil
}

func (m *Member) setNotReady(reason error) {
	err := fmt.Errorf("store member is not ready: %w", reason)
	m.notReady.Store(&err)
}

// State is what a member knows of itself.
type State struct {
	Leading, HasLeader bool
	Bytes, QuotaBytes  int64
	Restarts           uint64
}

// State asks no other member.
func (m *Member) State() State {
	state := State{QuotaBytes: quotaBytes, Restarts: m.restarts.Load()}
	if etcd := m.etcd.Load(); etcd != nil {
		state.Leading, state.HasLeader = etcd.Leader() == etcd.MemberID(), etcd.Lead() != 0
		state.Bytes = etcd.Backend().Size()
	}
	return state
}

// Stop hands over the leadership, if the member has it, and stops.
func (m *Member) Stop() {
	m.stop()
	<-m.done
	m.setNotReady(errors.New("stopped"))
	if etcd := m.etcd.Load(); etcd != nil {
		handOver(etcd.EtcdServer)
	}
	_, _ = m.server.Close(), m.door.Close()
	m.stopEtcd()
	_ = m.lock.Close()
}

// handOver spares the others an election. It tries each in turn, since one may be
// catching up itself.
func handOver(etcd *etcdserver.EtcdServer) {
	for _, other := range etcd.Cluster().Members() {
		if self := etcd.MemberID(); other.ID != self && etcd.Leader() == self {
			ctx, cancel := context.WithTimeout(context.Background(), electionTimeout+heartbeat)
			_ = etcd.MoveLeader(ctx, uint64(self), uint64(other.ID))
			cancel()
		}
	}
}
