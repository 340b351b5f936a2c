package store

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// copiesSent is for a takeover's write that takes 2.2 s, where answers have lately taken 0.8 s.
func copiesSent(t *testing.T, answersOthers, losesMember bool) int32 {
	const usual = 800 * time.Millisecond
	var copies atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opened: time.Now(), endpoints: []*endpoint{{name: "a", conn: &grpc.ClientConn{}}}}
		s.latency.Store(int64(usual))
		if answersOthers {
			time.AfterFunc(usual, func() { s.noteAnswer(t.Context(), 0, usual) })
		}
		if losesMember {
			time.AfterFunc(usual, func() { s.endpoints[0].suspectedAt.Store(new(time.Now())) })
		}
		_, err := hedged(t.Context(), s, func(ctx context.Context, _ pb.KVClient) (none struct{}, _ error) {
			copies.Add(1)
			wait.Sleep(ctx, 2200*time.Millisecond)
			return none, ctx.Err()
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return copies.Load()
}

func TestASlowStoreThatAnswersOtherCallsGetsAWriteOnce(t *testing.T) {
	if copies := copiesSent(t, true, true); copies != 1 {
		t.Errorf("it got %d copies", copies)
	}
}

func TestAStoreThatIsFarBehindGetsAWriteOnce(t *testing.T) {
	if copies := copiesSent(t, false, false); copies != 1 {
		t.Errorf("it got %d copies", copies)
	}
}

func TestASlowStoreThatMayHaveLostItsLeaderGetsAWriteAgain(t *testing.T) {
	if copies := copiesSent(t, false, true); copies != 2 {
		t.Errorf("it got %d copies", copies)
	}
}

func TestAWriteToSlowDisksIsNotSentAgainBecauseReadsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opened: time.Now(), endpoints: []*endpoint{{name: "a", conn: &grpc.ClientConn{}}, {name: "b", conn: &grpc.ClientConn{}}}}
		call := func(ctx context.Context, takes time.Duration) int32 {
			var copies atomic.Int32
			_, _ = hedged(ctx, s, func(ctx context.Context, _ pb.KVClient) (none struct{}, _ error) {
				copies.Add(1)
				wait.Sleep(ctx, takes)
				return none, ctx.Err()
			})
			return copies.Load()
		}
		write := context.WithValue(t.Context(), writing{}, true)
		for i := range 20 {
			for range 30 {
				call(t.Context(), 10*time.Millisecond)
			}
			if copies := call(write, 600*time.Millisecond); i >= 4 && copies != 1 {
				t.Errorf("write %d was sent %d times", i, copies)
			}
		}
		time.Sleep(CallTimeout)
		if copies := call(write, 600*time.Millisecond); copies != 2 {
			t.Errorf("long after the last, a slow write was sent %d times", copies)
		}
	})
}
