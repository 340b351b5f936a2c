// Package link emulates a person's access link: loss in bursts, delay, capacity and outages.
package link

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

const (
	meanBurst  = 3                      // Packets lost in a row.
	queueLimit = 150 * time.Millisecond // A home router's buffer.
	inFlight   = 8192                   // Far more packets than any link here holds.
	// forgetting is the silence after which a packet's fate owes nothing to the last. A burst that waited
	// for packets would eat TCP's repeats one by one, for as long as they back off.
	forgetting = 200 * time.Millisecond
)

// Shape describes a link. Loss and Delay apply each way.
type Shape struct {
	Loss    float64
	Delay   time.Duration
	DownBPS int // Zero is unlimited.
}

// Link is both directions between one person and all relays.
type Link struct{ Up, Down *Lane }

// New starts a link that runs until ctx ends.
func New(ctx context.Context, shape Shape, seed uint64) *Link {
	return &Link{Up: newLane(ctx, shape, 0, seed), Down: newLane(ctx, shape, shape.DownBPS, ^seed)}
}

// Path is where a packet goes or comes from, and how.
type Path struct {
	Relay netip.Addr
	TCP   bool
}

// Lane is one direction of a link.
type Lane struct {
	// Barred says which paths are cut just now. It may be nil, and is set before the first packet.
	Barred func(Path) bool
	// Late hears how far behind each packet was delivered. The same holds for it.
	Late func(time.Duration)

	shape Shape
	bps   int
	line  chan delivery
	done  <-chan struct{}

	mu                               sync.Mutex
	random                           *rand.Rand
	losing                           bool
	lastPacket, busyUntil, downUntil time.Time
}

type delivery struct {
	due    time.Time
	delay  time.Duration
	lost   bool
	arrive func(lost bool, delay time.Duration)
}

func newLane(ctx context.Context, shape Shape, bps int, seed uint64) *Lane {
	lane := &Lane{
		shape: shape, bps: bps, done: ctx.Done(),
		line: make(chan delivery, inFlight), random: rand.New(rand.NewPCG(seed, 0)),
	}
	go func() {
		for {
			select {
			case <-lane.done:
				return
			case next := <-lane.line:
				time.Sleep(time.Until(next.due))
				next.arrive(next.lost, next.delay)
				if lane.Late != nil && !next.lost {
					lane.Late(time.Since(next.due))
				}
			}
		}
	}()
	return lane
}

// Carry takes a packet to or from a relay. It calls arrive for every packet, in order, lost or not,
// and with the delay that the link itself gave it.
func (l *Lane) Carry(path Path, size int, arrive func(lost bool, delay time.Duration)) {
	now := time.Now()
	due, lost := l.fate(now, path, size)
	select {
	case l.line <- delivery{due, due.Sub(now), lost, arrive}:
	case <-l.done:
	}
}

func (l *Lane) fate(now time.Time, path Path, size int) (due time.Time, lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch chance := l.random.Float64(); {
	case now.Sub(l.lastPacket) > forgetting:
		l.losing = chance < l.shape.Loss
	case l.losing:
		l.losing = chance >= 1.0/meanBurst
	default:
		l.losing = chance < l.shape.Loss/(1-l.shape.Loss)/meanBurst
	}
	l.lastPacket = now
	cut := l.Barred != nil && l.Barred(path)
	if l.losing || now.Before(l.downUntil) || cut || l.busyUntil.Sub(now) > queueLimit {
		return now, true
	}
	if l.bps == 0 {
		return now.Add(l.shape.Delay), false
	}
	if l.busyUntil.Before(now) {
		l.busyUntil = now
	}
	l.busyUntil = l.busyUntil.Add(time.Duration(size*8) * time.Second / time.Duration(l.bps))
	return l.busyUntil.Add(l.shape.Delay), false
}

// Outage loses everything for a while.
func (l *Lane) Outage(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.downUntil = time.Now().Add(length)
}
