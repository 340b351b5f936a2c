package store

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/store/member"
)

const (
	// maxRedialDelay keeps a member that returns from going unused.
	maxRedialDelay = 500 * time.Millisecond
	// pingInterval is the least that gRPC allows. It ends silently cut connections.
	pingInterval = 10 * time.Second
)

// endpoint is a connection to one etcd member. It uses the gRPC API directly,
// because etcd's client picks members blindly and waits on one that is paused.
type endpoint struct {
	name string // empty for an external etcd
	conn *grpc.ClientConn
	// suspectedAt is when its node last seemed dead, or nil.
	suspectedAt atomic.Pointer[time.Time]
	vetted      atomic.Pointer[vetting]
}

func (s *Store) addEndpoint(name, address string, config func() *tls.Config, options ...grpc.DialOption) error {
	security := insecure.NewCredentials()
	if config != nil {
		security = renewedTLS{credentials.NewTLS(config()), config}
	}
	conn, err := grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return fresh.Following(&net.Dialer{}).DialContext(ctx, "tcp", address)
		}),
		grpc.WithStaticStreamWindowSize(member.Window), grpc.WithStaticConnWindowSize(member.Window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: CallTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: refusalPause, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxRedialDelay},
			MinConnectTimeout: CallTimeout,
		}))...)
	if err != nil {
		return fmt.Errorf("store address %s: %w", address, err)
	}
	conn.Connect() // a hedge should not have to wait for a handshake
	s.endpoints = append(s.endpoints, &endpoint{name: name, conn: conn})
	return nil
}

// renewedTLS takes its settings anew for each connection.
type renewedTLS struct {
	credentials.TransportCredentials
	config func() *tls.Config
}

func (r renewedTLS) Clone() credentials.TransportCredentials { return r }

func (r renewedTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.config()).ClientHandshake(ctx, authority, conn)
}

// addressee is metadata that names the member for which each call is meant.
type addressee map[string]string

func (a addressee) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return a, nil
}
func (addressee) RequireTransportSecurity() bool { return true }

func (s *Store) isExternal() bool { return s.endpoints[0].name == "" }

// home is the endpoint to try first: the node's own member, or any.
func (s *Store) home(name string) int {
	if i := slices.IndexFunc(s.endpoints, func(e *endpoint) bool { return e.name == name && name != "" }); i >= 0 {
		return i
	}
	return rand.IntN(len(s.endpoints))
}
