package member

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// RefusableHeader marks a call for a join or a change. A member refuses those when they come faster than etcd applies them.
const RefusableHeader = "brightrelay-refusable"

const (
	// maxProposed such calls of one member are in etcd at once. What is proposed cannot be
	// taken back, and every read, probe and takeover in the cluster waits until it is applied.
	maxProposed = 192
	// A burst waits for its turn. A crowd that outlasts burstLasts is an excess, and is refused promptly.
	burstLasts = time.Second
	excessWait = 20 * time.Millisecond
)

// intake keeps the calls that wait outside raft, where one that is given up costs nothing.
type intake struct {
	places chan struct{}
	freeAt atomic.Pointer[time.Time] // when a call last found half of them free
}

func newIntake() *intake {
	in := &intake{places: make(chan struct{}, maxProposed)}
	in.freeAt.Store(new(time.Now()))
	return in
}

func (in *intake) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if metadata.ValueFromIncomingContext(ctx, RefusableHeader) == nil {
		return handle(ctx, request)
	}
	if !in.enter(ctx) {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer func() { <-in.places }()
	return handle(ctx, request)
}

func (in *intake) enter(ctx context.Context) bool {
	if len(in.places) < maxProposed/2 {
		in.freeAt.Store(new(time.Now()))
	}
	select {
	case in.places <- struct{}{}:
		return true
	default:
	}
	select {
	case in.places <- struct{}{}:
		return true
	case <-time.After(max(excessWait, burstLasts-time.Since(*in.freeAt.Load()))):
	case <-ctx.Done():
	}
	return false
}
