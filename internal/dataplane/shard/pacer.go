package shard

import (
	"context"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// What the steps of a join cost, roughly, in CPU time.
const (
	// DialPrice is for the WebSocket, the token and the store: all that a refusal costs.
	DialPrice = 500 * time.Microsecond
	// SessionPrice is for offers, answers, ICE and DTLS.
	SessionPrice   = 3 * time.Millisecond
	handshakePrice = 1500 * time.Microsecond
)

// Pacer lets one kind of work begin only as fast as the shards leave time for it. The kernel
// shares a core evenly among threads, so a crowd would otherwise take most of a shard's.
type Pacer struct {
	spare func() float64 // cores
	price time.Duration

	mu      sync.Mutex
	purse   capacity.Purse
	line    capacity.Line[waiter]
	serving bool
}

type waiter struct {
	gone  <-chan struct{}
	begin func()
}

// NewPacer returns a Pacer for work that takes about so much CPU time each.
func (e *Engine) NewPacer(price time.Duration) *Pacer { return &Pacer{spare: e.spare, price: price} }

// Joins paces new lessons. Each session that opens is charged to it, so whoever is let in has the time to finish.
// Each dial also leaves a SessionPrice as a deposit, which its caller gives back once it is let in or refused.
func (e *Engine) Joins() *Pacer { return e.joins }

// Wait returns when the work may begin, or with the context's error.
func (p *Pacer) Wait(ctx context.Context) error {
	begun := make(chan struct{})
	p.enqueue(waiter{ctx.Done(), func() { close(begun) }})
	select {
	case <-begun:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Waiting reports whether any work is in line.
func (p *Pacer) Waiting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serving
}

// enqueue calls begin in its turn, which may be at once. It must not block.
func (p *Pacer) enqueue(w waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := udp.Now()
	if !p.serving && p.purse.Wait(now, p.spare()) == 0 {
		p.purse.Charge(p.price)
		w.begin()
		return
	}
	p.line.Push(now, w)
	if !p.serving {
		p.serving = true
		go p.serveAll()
	}
}

func (p *Pacer) serveAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for wait := p.serve(); wait > 0; wait = p.serve() {
		p.mu.Unlock()
		time.Sleep(wait)
		p.mu.Lock()
	}
	p.serving = false
}

// serve begins all the work that is paid for. It returns the wait for more, or zero if the line is empty.
// It needs mu held.
func (p *Pacer) serve() (wait time.Duration) {
	for now, spare := udp.Now(), p.spare(); ; {
		if wait = p.purse.Wait(now, spare); wait > 0 {
			return wait
		}
		w, ok := p.line.Pop(now, waiter.left)
		if !ok {
			return 0
		}
		p.purse.Charge(p.price)
		w.begin()
	}
}

func (w waiter) left() bool {
	select {
	case <-w.gone:
		return true
	default:
		return false
	}
}

// Charge pays for work that did not wait, and so holds back what does. A negative price is a refund.
func (p *Pacer) Charge(price time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.purse.Charge(price); price < 0 {
		p.serve()
	}
}

func (e *Engine) spare() float64 { return e.spareOf(e.cores) }

// spareForLessons leaves out what other processes take. On shared cores a crowd would otherwise be in before its price showed.
func (e *Engine) spareForLessons() float64 {
	return e.spareOf(e.sharing.left(udp.Now(), capacity.Window, e.cores))
}

func (e *Engine) spareOf(left float64) float64 {
	var pressure, cpu float64
	for _, s := range e.shards {
		pressure += s.shared.pressure.Load()
		cpu += s.shared.cpu.Load()
	}
	return capacity.Spare(e.cores, left, len(e.shards), pressure, cpu, e.queueing.delay(udp.Now()))
}
