package connlimit

import (
	"context"
	"net"
	"sync"
	"time"
)

// maxWaiting connections are in line at once. The rest of a flood stays with the kernel, where it costs nothing.
const maxWaiting = 4096

// Paced returns a listener that gives out each connection once wait has returned for it, and evicts it if that takes longer than patience.
//
// The line is here so that wait can choose the order. The kernel's is first come, first served: once that
// is longer than clients wait, every connection at its head has been given up, and nobody gets in.
func (l *Listener) Paced(wait func(context.Context, net.Conn) error, patience time.Duration) net.Listener {
	ctx, stop := context.WithCancel(context.Background())
	p := &paced{Listener: l, wait: wait, patience: patience, ready: make(chan net.Conn), closed: ctx.Done(), stop: stop}
	p.start = sync.OnceFunc(func() { go p.fill(ctx) })
	return p
}

type paced struct {
	*Listener
	wait        func(context.Context, net.Conn) error
	patience    time.Duration
	ready       chan net.Conn
	closed      <-chan struct{}
	start, stop func()
}

func (p *paced) Accept() (net.Conn, error) {
	p.start()
	select {
	case conn := <-p.ready:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *paced) Close() error {
	p.stop()
	return p.Listener.Close()
}

func (p *paced) fill(ctx context.Context) {
	defer p.stop()
	for places := make(chan struct{}, max(1, min(p.limit/2, maxWaiting))); ; {
		places <- struct{}{}
		conn, err := p.Listener.Accept()
		if err != nil {
			return
		}
		go func() { p.pass(ctx, conn); <-places }()
	}
}

func (p *paced) pass(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	if began := time.Now(); p.wait(ctx, conn) == nil {
		NoteWait(conn, time.Since(began))
		select {
		case p.ready <- conn:
			return
		case <-p.closed:
		}
	}
	p.evicted.Add(1)
	_ = conn.Close()
}

// NoteWait adds to the time that a connection has stood in line.
func NoteWait(accepted net.Conn, took time.Duration) {
	if c, ok := unwrap(accepted); ok {
		c.waited.Add(int64(took))
	}
}

// TakeWait returns that time once, since a later request on the connection has not stood there.
func TakeWait(accepted net.Conn) time.Duration {
	if c, ok := unwrap(accepted); ok {
		return time.Duration(c.waited.Swap(0))
	}
	return 0
}
