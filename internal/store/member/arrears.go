package member

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

const (
	// A write that is given up after timedOutAfter has timed out. Sooner, another copy has won.
	timedOutAfter = 2 * time.Second
	// For strainedFor after that, the writes in raft are bounded. The bound starts at firstBytes, and doubles with each round trip.
	strainedFor = 5 * time.Second
	firstBytes  = 32 << 10
)

// arrears keeps a log that is behind from falling further behind. A write that has timed out is still replicated, and its node
// sends it again. On a link that cannot carry those copies, no write would ever be in time again.
//
// It is for batches. A node's own window bounds the calls that are refusable.
type arrears struct {
	term func() uint64
	// flush succeeds once all that was proposed before it is applied or lost.
	flush func(context.Context) error

	mu sync.Mutex
	// In bytes: the writes that are awaited, all that were given up, and those of them that raft is known to be done with.
	awaited, givenUp, flushed int
	flushing                  bool

	bound      int
	boundUntil time.Time
	boundIn    uint64 // a term. A new leader owes nothing, and takeovers are waiting for it.
}

func arrearsOf(etcd *running) *arrears {
	return &arrears{term: etcd.Term, flush: etcd.writeBarrier}
}

func (r *running) writeBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	_, err := r.Put(ctx, &pb.PutRequest{Key: []byte(layout.Barrier)})
	return err
}

func (a *arrears) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	write, ok := request.(*pb.TxnRequest)
	if !ok || txn.IsTxnReadonly(write) || metadata.ValueFromIncomingContext(ctx, RefusableHeader) != nil {
		return handle(ctx, request)
	}
	size := proto.Size(write)
	ahead, entered := a.enter(size)
	for ; !entered; ahead, entered = a.enter(size) {
		if !wait.Sleep(ctx, excessWait) {
			return nil, ctx.Err()
		}
	}
	began, term := time.Now(), a.term()
	answer, err := handle(ctx, request)

	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaited -= size
	took := time.Since(began)
	if err != nil {
		a.givenUp += size
	} else if a.flushed = max(a.flushed, ahead); took < timedOutAfter/2 {
		a.bound += size
	}
	if err != nil && took >= timedOutAfter {
		a.strain(term)
	}
	return answer, err
}

func (a *arrears) strain(term uint64) {
	a.bound, a.boundUntil, a.boundIn = firstBytes, time.Now().Add(strainedFor), term
}

// enter returns what had been given up before this write, if it may go on.
func (a *arrears) enter(size int) (ahead int, entered bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	strained := a.boundIn == a.term() && (a.flushing || time.Now().Before(a.boundUntil))
	if !strained || a.awaited+a.givenUp-a.flushed < a.bound {
		a.awaited += size
		return a.givenUp, true
	}
	if !a.flushing && a.givenUp > a.flushed {
		a.flushing = true
		go a.flushUpTo(a.givenUp, a.boundIn)
	}
	return 0, false
}

func (a *arrears) flushUpTo(givenUp int, term uint64) {
	began := time.Now()
	err := a.flush(context.Background())
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.flushing = false; err == nil {
		a.flushed = max(a.flushed, givenUp)
	}
	if time.Since(began) >= timedOutAfter && term == a.boundIn {
		a.strain(term)
	}
}
