// Package store keeps rooms and the list of relays in etcd. Reads are
// linearizable, and every write is a compare-and-swap that takes effect at most once.
package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/member"
)

// CallTimeout covers an election.
const CallTimeout = 2500 * time.Millisecond

// warnEvery keeps an outage, in which every call fails, from flooding the log.
const warnEvery = 10 * time.Second

// The errors of a Store's methods.
var (
	ErrNotFound = errors.New("no such room")
	// ErrUnavailable leaves it unknown whether a write took effect.
	ErrUnavailable = errors.New("the store has no quorum, or cannot be reached")
	// ErrUnreadable says that a record is damaged, or of a later version.
	ErrUnreadable = errors.New("a stored record cannot be read")
	// ErrCompacted says that a revision is too old to be read.
	ErrCompacted = errors.New("the store no longer keeps that revision")
)

// Config says where the store is. Set either Members or External.
type Config struct {
	// Name is this node's. If it is among Members, this node embeds a member.
	Name string
	// Members maps the names of the 1, 3 or 5 nodes that embed the store to
	// their advertised host:port. It is the same on every node.
	Members map[string]string
	// Listener takes all of an embedded member's traffic. Open takes it over.
	Listener net.Listener
	// Dir holds an embedded member's data.
	Dir  string
	Keys *pki.Keys
	// QuotaBytes is the size at which an embedded member refuses new records. Zero means 8 GiB.
	QuotaBytes int64

	// External lists the host:port of each member of an etcd that is run separately.
	External []string
	// ExternalTLS is asked at each handshake. It is nil for an etcd without TLS.
	ExternalTLS func() *tls.Config
	// Simulated, unless nil, answers in that etcd's place, so that a model can run in virtual time. It serves no watch.
	Simulated grpc.UnaryClientInterceptor

	// HoldAlone is how long a node that embeds the only member makes no call, once that has started.
	// A cluster that counts the node as its own can say so meanwhile.
	HoldAlone time.Duration

	// Now is the time of day for attendance. Nil means this machine's.
	Now func() time.Time
	// Delivered, unless nil, turns events on, and says which of them a record may drop.
	Delivered func(outbox string, number uint64) bool

	Log *slog.Logger
}

// Store is safe for concurrent use. No call takes longer than CallTimeout.
type Store struct {
	endpoints         []*endpoint
	preferred         atomic.Int32 // the endpoint that answered last
	latency           atomic.Int64 // the mean time to an answer, as a Duration
	writeLatency      atomic.Int64 // the same for writes alone
	wroteAt           atomic.Int64 // when the last of those was answered, as a Duration since opened
	latest            atomic.Int64 // the highest revision in any answer
	version           atomic.Int64 // the cluster's
	lostUntil         atomic.Int64 // the latest room.Rollback's
	shelves           sync.Map     // see sharedShelf
	successions       knownSuccessions
	ages              atomic.Pointer[seenAges]
	identity          atomic.Pointer[identity]
	membership        atomic.Pointer[membership] // of an external etcd, as it was last known
	outsiderAt        atomic.Pointer[time.Time]  // when an answer was last refused for its list of members
	identified        chan struct{}              // closed once calls may begin
	doubts            chan struct{}              // asks for another look at the identity
	roster            string
	replaced          atomic.Bool // from then on no call is made
	opened            time.Time
	confirmed         atomic.Int64 // when the latest call that was answered began, as a Duration since opened
	member            *member.Member
	quotaBytes        int64
	own               *endpoint // the member's
	changes           *window
	outage            outage
	turns             turns
	reads             sharedReads
	receipts          receipts
	failed            chan error
	log               *slog.Logger
	warning           rate.Sometimes
	unreadableWarning rate.Sometimes
	counters          counters
	now               func() time.Time
	delivered         func(outbox string, number uint64) bool

	stop       context.CancelFunc
	background sync.WaitGroup
}

// Open returns at once, without waiting for a quorum: until there is one, calls
// return ErrUnavailable. An embedded member catches up in the background.
func Open(c Config) (*Store, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{
		now: c.Now, delivered: c.Delivered,
		opened:     time.Now(),
		changes:    newWindow(len(c.External) > 0),
		identified: make(chan struct{}), doubts: make(chan struct{}, 1),
		successions: knownSuccessions{tableWanted: make(chan struct{}, 1)},
		roster:      strings.Join(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(c.External), maps.Keys(c.Members)))), ","),
		outage:      outage{began: make(chan struct{}, 1)},
		failed:      make(chan error, 1),
		log:         cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
		warning:     rate.Sometimes{Interval: warnEvery},
		stop:        stop,

		unreadableWarning: rate.Sometimes{Interval: warnEvery},
		quotaBytes:        cmp.Or(c.QuotaBytes, member.QuotaBytes),
	}
	if err := s.connect(c); err != nil {
		s.Close()
		return nil, err
	}
	if !s.IsAlone() {
		c.HoldAlone = 0
	}
	s.background.Go(func() { s.keepIdentified(ctx, c.HoldAlone) })
	s.background.Go(func() { s.keepSweeping(ctx) })
	s.background.Go(func() { s.keepScouting(ctx) })
	s.background.Go(func() { s.keepTable(ctx) })
	if s.isExternal() {
		for _, e := range s.endpoints {
			s.background.Go(func() { s.followMembership(ctx, e) })
		}
	}
	return s, nil
}

// Listen opens an embedded member's port. After a kill, it waits for the last run's member to let go of it.
func Listen(address string) (net.Listener, error) { return member.Listen(address) }

func (c Config) validate() error {
	switch n := len(c.Members); {
	case len(c.External) > 0 && n > 0:
		return errors.New("store: give either members or the endpoints of an external etcd, not both")
	case len(c.External) == 0 && n != 1 && n != 3 && n != 5:
		return fmt.Errorf("store members: need 1, 3 or 5, not %d", n)
	}
	addresses := append(slices.Collect(maps.Values(c.Members)), c.External...)
	for i, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("store address: need host:port: %w", err)
		}
		if slices.Index(addresses, address) != i {
			return fmt.Errorf("store address: %s is given twice", address)
		}
	}
	return nil
}

func (s *Store) connect(c Config) error {
	if c.Simulated != nil {
		conn, err := grpc.NewClient("passthrough:///simulated", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(c.Simulated))
		s.endpoints = []*endpoint{{conn: conn}}
		return err
	}
	for _, address := range c.External {
		if err := s.addEndpoint("", address, c.ExternalTLS); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Members)) {
		address := c.Members[name]
		if name == c.Name {
			address = c.Listener.Addr().String()
		}
		var options []grpc.DialOption
		if len(c.Members) > 1 { // the only member may go by any name
			options = append(options, grpc.WithPerRPCCredentials(addressee{member.AddresseeHeader: name}))
		}
		if err := s.addEndpoint(name, address, c.Keys.ClientTLS, options...); err != nil {
			return err
		}
	}
	s.preferred.Store(int32(s.home(c.Name)))
	if _, embedded := c.Members[c.Name]; !embedded {
		if c.Listener != nil {
			return c.Listener.Close()
		}
		return nil
	}
	s.own = s.endpoints[s.home(c.Name)]
	var err error
	s.member, err = member.Start(member.Config{
		Name: c.Name, Members: c.Members, Dir: memberDir(c.Dir), KeysDir: c.Keys.Dir, QuotaBytes: s.quotaBytes,
	}, c.Listener, s.log, s.Abandon)
	return err
}

// Close stops the embedded member, after handing over its leadership.
func (s *Store) Close() {
	s.stop()
	s.background.Wait()
	for _, e := range s.endpoints {
		_ = e.conn.Close()
	}
	if s.member != nil {
		s.member.Stop()
	}
}

// Failed yields an error if the embedded member can never start, or if the store
// has been rebuilt or has gone back. The node should then exit.
func (s *Store) Failed() <-chan error { return s.failed }

// memberDir keeps a member, which replaces whole directories, away from anything else in dir.
func memberDir(dir string) string { return filepath.Join(dir, "store") }
