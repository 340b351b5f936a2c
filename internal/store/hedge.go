package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

const (
	// hedgeDelay is far above a healthy write, and short beside an election.
	hedgeDelay = 100 * time.Millisecond
	// refusalPause spaces the rounds while every endpoint refuses at once.
	refusalPause = 25 * time.Millisecond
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
}

func (s *Store) addEndpoint(name, address string, config *tls.Config) error {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: CallTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: refusalPause, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxRedialDelay},
			MinConnectTimeout: CallTimeout,
		}))
	if err != nil {
		return fmt.Errorf("store address %s: %w", address, err)
	}
	conn.Connect() // a hedge should not have to wait for a handshake
	s.endpoints = append(s.endpoints, &endpoint{name: name, conn: conn})
	return nil
}

// home is the endpoint to try first: the node's own member, or any.
func (s *Store) home(name string) int {
	if i := slices.IndexFunc(s.endpoints, func(e *endpoint) bool { return e.name == name && name != "" }); i >= 0 {
		return i
	}
	return rand.IntN(len(s.endpoints))
}

// hedged returns the first answer to a call that is safe to send many times. It
// sends it to the next endpoint whenever one refuses or takes hedgeDelay. Earlier
// tries stay open, since they may only be slow; later ones are needed, since a
// request that went to a dead leader is never answered.
func hedged[T any](ctx context.Context, s *Store, call func(context.Context, pb.KVClient) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	type answer struct {
		value    T
		err      error
		endpoint int
	}
	answers := make(chan answer)
	next, open, refusals := int(s.preferred.Load()), 0, 0
	var lastRefusal error
	try := func() {
		i := next % len(s.endpoints)
		next++
		open++
		go func() {
			value, err := call(ctx, pb.NewKVClient(s.endpoints[i].conn))
			select {
			case answers <- answer{value, err, i}:
			case <-ctx.Done():
			}
		}()
	}
	try()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for {
		select {
		case a := <-answers:
			open--
			if a.err == nil {
				s.preferred.Store(int32(a.endpoint))
				return a.value, nil
			}
			if err := final(a.err); err != nil {
				return a.value, err
			}
			lastRefusal = a.err
			if refusals++; refusals%len(s.endpoints) != 0 {
				timer.Reset(0)
			} else if open == 0 {
				timer.Reset(refusalPause)
			}
		case <-timer.C:
			s.counters.hedges.Add(1)
			try()
			timer.Reset(hedgeDelay)
		case <-ctx.Done():
			s.counters.unavailable.Add(1)
			if lastRefusal != nil { // it may be a wrong address or certificate
				s.warning.Do(func() { s.log.Warn("the store does not answer", "last_refusal", lastRefusal) })
			}
			var none T
			return none, ErrUnavailable
		}
	}
}

// final returns the error to give up with, or nil if another try may succeed.
func final(err error) error {
	switch known := rpctypes.Error(err); {
	case errors.Is(known, rpctypes.ErrCompacted), errors.Is(known, rpctypes.ErrFutureRev):
		return ErrCompacted
	case errors.Is(known, rpctypes.ErrNoSpace), errors.Is(known, rpctypes.ErrCorrupt):
		return fmt.Errorf("%w: %w", ErrUnavailable, known)
	}
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.PermissionDenied {
		return fmt.Errorf("store: %w", err)
	}
	return nil
}

// ordered is hedged, but fails the Store if an answer is older than an earlier
// one. Then the store was rebuilt, and what this node holds would mask its records.
func ordered[T interface{ GetHeader() *pb.ResponseHeader }](
	ctx context.Context, s *Store, call func(context.Context, pb.KVClient) (T, error),
) (T, error) {
	floor := s.latest.Load()
	answer, err := hedged(ctx, s, call)
	if err != nil {
		return answer, err
	}
	revision := answer.GetHeader().GetRevision()
	if revision < floor {
		s.fail(fmt.Errorf("it went back from revision %d to %d, so it was replaced: restart this node", floor, revision))
		return answer, ErrUnavailable
	}
	s.latest.CompareAndSwap(floor, revision) // if this fails, another answer has raised it
	return answer, nil
}

func (s *Store) read(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return ordered(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.RangeResponse, error) {
		return kv.Range(ctx, request)
	})
}

func (s *Store) transact(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return ordered(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.TxnResponse, error) {
		return kv.Txn(ctx, request)
	})
}
