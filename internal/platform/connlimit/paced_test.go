package connlimit

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// backlog stands in for the kernel's queue of connections.
type backlog chan net.Conn

func (b backlog) Accept() (net.Conn, error) {
	if conn, open := <-b; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (b backlog) Close() error { close(b); return nil }
func (backlog) Addr() net.Addr { return nil }

func TestANewcomerNeedNotWaitBehindOldConnectionsAndAFloodStaysOutside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, patience = 100, 10 * time.Second
		queue, turns := make(backlog, 1000), make(chan chan struct{}, 1000)
		inner := New(queue, limit)
		l := inner.Paced(func(ctx context.Context, _ net.Conn) error {
			turn := make(chan struct{})
			turns <- turn
			select {
			case <-turn:
			case <-ctx.Done():
			}
			return ctx.Err()
		}, patience)
		accepted := make(chan net.Conn, 1)
		go func() { c, _ := l.Accept(); accepted <- c }()
		arrive := func(count int) (last net.Conn) {
			for range count {
				last, _ = net.Pipe()
				queue <- last
				synctest.Wait()
			}
			return last
		}
		newest := arrive(20)
		for range 19 {
			<-turns
		}
		if close(<-turns); (<-accepted).(*conn).Conn != newest {
			t.Error("another connection took the newest one's turn")
		}
		time.Sleep(patience + time.Second)
		if s := inner.Stats(); s.Open != 1 || s.Evicted != 19 {
			t.Errorf("after their patience: %+v", s)
		}
		if arrive(500); inner.Stats().Open != 1+limit/2 {
			t.Errorf("in a flood: %+v", inner.Stats())
		}
		_ = l.Close()
		synctest.Wait()
		if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) || inner.Stats().Open != 1 {
			t.Errorf("once closed: %v, %+v", err, inner.Stats())
		}
	})
}

func TestAConnectionsTimeInLineIsToldOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := make(backlog, 1)
		l := New(queue, 100).Paced(func(context.Context, net.Conn) error { time.Sleep(5 * time.Second); return nil }, time.Minute)
		defer l.Close()
		raw, _ := net.Pipe()
		queue <- raw
		accepted, _ := l.Accept()
		NoteWait(accepted, time.Second)
		if first, second := TakeWait(accepted), TakeWait(accepted); first != 6*time.Second || second != 0 {
			t.Errorf("got %v, and then %v", first, second)
		}
	})
}
