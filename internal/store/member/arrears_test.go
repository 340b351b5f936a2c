package member

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// thinLog is a member whose link takes a megabyte a second. It replicates in order, and also what has been given up.
type thinLog struct {
	arrears
	elections atomic.Uint64
	link      sync.Mutex
	freeAt    time.Time
}

func newThinLog(behind time.Duration) *thinLog {
	l := &thinLog{freeAt: time.Now().Add(behind)}
	l.term, l.flush = l.elections.Load, func(ctx context.Context) error { return l.replicate(ctx, 100) }
	return l
}

func (l *thinLog) replicate(ctx context.Context, size int) error {
	l.link.Lock()
	takes := max(0, time.Until(l.freeAt)) + time.Duration(size)*time.Microsecond
	l.freeAt = time.Now().Add(takes)
	l.link.Unlock()
	wait.Sleep(ctx, takes)
	return ctx.Err()
}

// call sends a batch of 100 kB, and a copy each second, as a node does.
func (l *thinLog) call() bool {
	const size = 100_000
	batch := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Value: make([]byte, size)}}}}}
	ctx, cancel := context.WithTimeout(context.Background(), 2500*time.Millisecond)
	defer cancel()
	var stored atomic.Bool
	for due := true; due; due = wait.Sleep(ctx, time.Second) {
		go func() {
			if _, err := l.intercept(ctx, batch, nil, func(ctx context.Context, _ any) (any, error) { return nil, l.replicate(ctx, size) }); err == nil {
				stored.Store(true)
				cancel()
			}
		}()
	}
	return stored.Load()
}

func TestALogThatHasFallenBehindCatchesUpThoughEveryNodeRepeatsItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newThinLog(3*time.Second), time.Now()
		var nodes sync.WaitGroup
		for range 14 {
			nodes.Go(func() {
				for !l.call() {
					if time.Since(began) > 15*time.Second {
						t.Error("a node's write is not stored yet")
						return
					}
				}
			})
		}
		nodes.Wait()
		time.Sleep(time.Minute)
	})
}

func TestANewLeadersTakeoversDoNotWaitForWhatTheLastOneOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newThinLog(time.Minute)
		if first, second := l.call(), l.call(); first || second {
			t.Error("a write was stored")
		}
		l.elections.Add(1)
		l.link.Lock()
		l.freeAt = time.Now()
		l.link.Unlock()
		if began := time.Now(); !l.call() || time.Since(began) > 100*time.Millisecond {
			t.Errorf("a takeover took %v", time.Since(began))
		}
		time.Sleep(2 * time.Minute)
	})
}
