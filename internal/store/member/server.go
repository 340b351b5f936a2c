package member

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"

	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// server is the member inside the child. It starts etcd at most once.
type server struct {
	config  orders
	keys    *pki.Keys
	log     *slog.Logger
	clock   func() time.Time
	port    *http.Server
	door    *door
	streams streams
	callers chan string // the addresses of members that have called a store of one
	// keptPeers keeps its connections, and peers does not.
	peers, keptPeers *http.Client

	// disk is held for reading while the files are read, and for writing while
	// they are replaced and etcd starts on them.
	disk       sync.RWMutex
	inspection inspection
	etcd       atomic.Pointer[running]
	waiting    atomic.Pointer[string]
	// writable and founding are told in each survey.
	writable, founding atomic.Bool

	// donorPatience is how long a stopped donor may check its disk before it sends a copy. It doubles whenever it runs out.
	donorPatience time.Duration
	// brokenCopies have begun and not ended. Each doubles the time for which the next may stall.
	brokenCopies int
}

// running is a started etcd.
type running struct {
	*etcdserver.EtcdServer
	*guard
	appends  *singleAppends
	raft     http.Handler
	recheck  chan struct{}             // asks for a check of the disk now
	caughtUp atomic.Pointer[time.Time] // when the last read that succeeded began
	refused  atomic.Bool               // another member could not use its copy, or its log
}

// newServer answers its peers from now on, and clients once it has caught up. It writes nothing.
func newServer(o orders, listener net.Listener, log *slog.Logger) (*server, error) {
	keys, err := pki.LoadCertificates(o.KeysDir)
	if err != nil {
		return nil, err
	}
	m := &server{
		config: o, keys: keys, clock: time.Now, log: log, door: newDoor(listener.Addr()), streams: streams{readers: map[net.Conn]string{}},
		callers: make(chan string, 1), donorPatience: time.Minute,
		peers:     &http.Client{Transport: &http.Transport{TLSClientConfig: keys.ClientTLS(), DisableKeepAlives: true}},
		keptPeers: &http.Client{Transport: &http.Transport{TLSClientConfig: keys.ClientTLS(), DisableCompression: true}},
	}
	m.waiting.Store(new("starting"))
	m.port = &http.Server{
		Handler:           m.routes(),
		ConnContext:       withConn,
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		// Clients speak gRPC, and so HTTP/2. Members speak HTTP/1.1.
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": m.door.admit},
	}
	security := keys.ServerTLS()
	security.NextProtos = []string{"h2", "http/1.1"}
	listener = connlimit.New(listener, connlimit.Descriptors()/2) // the log needs files whatever comes to the port
	go m.port.Serve(tls.NewListener(listener, security))          //nolint:errcheck // ends with the process
	return m, nil
}

// run returns why the process should end.
func (m *server) run(ctx context.Context) error {
	began := time.Now()
	go m.keys.FollowCertificates(ctx, m.log)
	if err := m.recoverAndStart(ctx); err != nil {
		return err
	}
	m.waiting.Store(new("waiting for a leader"))
	etcd := m.etcd.Load()
	unfit := make(chan error, 3)
	go func() { unfit <- m.awaitLargerStore(ctx, etcd) }()
	go func() { unfit <- m.awaitDamage(ctx, etcd) }()
	go func() { unfit <- m.awaitOtherStore(ctx, etcd) }()
	go m.keepPace(ctx, etcd)
	go newTrimmer(etcd.EtcdServer).run(ctx)
	go m.keepChecking(ctx, etcd)
	for ready := etcd.ReadyNotify(); ; ready = nil {
		select {
		case <-ready:
			go etcd.KV().Commit() // until its first, a new store logs errors about its version
			go clearAlarms(ctx, etcd.EtcdServer)
			go m.newClientServer(etcd).Serve(m.door) //nolint:errcheck // ends with the process
			m.waiting.Store(new(""))
			m.log.Info("store member is ready", "after", time.Since(began).Round(time.Millisecond).String())
		case <-etcd.StopNotify():
			return errors.New("etcd stopped")
		case err := <-unfit:
			return err
		}
	}
}

// startEtcd needs the disk lock.
func (m *server) startEtcd() error {
	config, err := etcdConfig(m.config.Name, m.config.Members, m.config.Dir, newZap(m.log))
	if err != nil {
		return err
	}
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:      m.keys.Path(pki.NodeCertFile),
		KeyFile:       m.keys.Path(pki.NodeKeyFile),
		TrustedCAFile: m.keys.Path(pki.CAFile),
		ServerName:    pki.NodeName,
	}
	config.InitialClusterToken = rand.Text() // only a founder reads it, for the IDs of the cluster and its members
	etcd, err := etcdserver.NewServer(config)
	if err != nil {
		return err
	}
	guard := &guard{}
	if err := guard.stand(etcd); err != nil {
		return err
	}
	appends := filterMessages(etcd, m.keys.ClientTLS())
	etcd.Start()
	m.etcd.Store(&running{EtcdServer: etcd, guard: guard, appends: appends, recheck: make(chan struct{}, 1), raft: etcdhttp.NewPeerHandler(config.Logger, etcd)})
	return nil
}

func (m *server) state() *State {
	state := &State{Waiting: *m.waiting.Load()}
	if etcd := m.etcd.Load(); etcd != nil {
		state.Leading, state.HasLeader = etcd.leads(), etcd.Lead() != 0
		state.Lagging = etcd.lagsBy(laggingAfter)
		state.Bytes, state.Reached = etcd.Backend().SizeInUse(), progress{etcd.store(), etcd.AppliedIndex()}
	}
	return state
}

// leave spares the others an election, and the next start a replay of the log.
func (m *server) leave() {
	if etcd := m.etcd.Load(); etcd != nil {
		m.handOver(etcd)
		etcd.KV().Commit()
	}
}

func (r *running) leads() bool { return r.Leader() == r.MemberID() }

// handOver tries each of the others in turn, since one may be catching up itself.
func (m *server) handOver(etcd *running) {
	for _, other := range etcd.Cluster().Members() {
		if other.ID != etcd.MemberID() && etcd.leads() {
			ctx, cancel := context.WithTimeout(context.Background(), electionTimeout+heartbeat)
			if s, err := m.askStatus(ctx, other.Name); err == nil && s.Serving {
				_ = etcd.MoveLeader(ctx, uint64(etcd.MemberID()), uint64(other.ID))
			}
			cancel()
		}
	}
}
