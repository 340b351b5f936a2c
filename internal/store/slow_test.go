package store

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// copiesOfACall has every member take so long, among other calls that are answered as slowly or not at all.
func copiesOfACall(t *testing.T, takes time.Duration, othersAnswered bool) (copies uint64) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opened: time.Now(), endpoints: []*endpoint{{}, {}, {}}, log: slog.New(slog.DiscardHandler)}
		for range 50 {
			s.noteAnswer(0, takes)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for tick := time.Tick(minHedgeDelay); othersAnswered && ctx.Err() == nil; {
				select {
				case <-tick:
					s.noteAnswer(0, takes)
				case <-ctx.Done():
				}
			}
		}()
		_, err := hedged(ctx, s, func(ctx context.Context, _ pb.KVClient) (any, error) {
			select {
			case <-time.After(takes):
				return nil, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		if copies = 1 + s.counters.hedges.Load(); err != nil {
			t.Error(err)
		}
	})
	return copies
}

func TestAStoreThatIsSlowForAllIsSentNoCopies(t *testing.T) {
	const takes = 2200 * time.Millisecond
	if copies := copiesOfACall(t, takes, true); copies != 1 {
		t.Errorf("a busy store was sent the call %d times", copies)
	}
	if copies := copiesOfACall(t, takes, false); copies != 3 {
		t.Errorf("a store that fell silent was sent the call %d times", copies)
	}
}
