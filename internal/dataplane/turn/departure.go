package turn

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// Nothing can be taken back from a TCP stream. So a packet waits outside the kernel, where it can be dropped, until
// the kernel has sent all before it. And a connection is cut before the kernel would repeat a packet too late.
const (
	// toKernel covers pion's framing and TLS, after which a packet cannot be dropped, and a wait for a processor meanwhile.
	toKernel = 20 * time.Millisecond
	// Checks, handshakes and RTCP have no stamp. They wait for so long, and are repeated by their senders.
	unstampedWait = 500 * time.Millisecond
	// ackWithin is the least time that a packet is given to be acknowledged. With less left, it is dropped,
	// since it would put the connection at risk.
	ackWithin = 500 * time.Millisecond
	// checkEvery is how often acknowledgements are looked for.
	checkEvery = 100 * time.Millisecond
	// kernelGivesUp ends a stalled connection even while the process is paused. It counts from the first repeat,
	// which comes within ackWithin on any link that carries a call.
	kernelGivesUp = shard.PacketLifetime - ackWithin
)

// clear waits until a parcel can go straight out, and reports whether it may.
// It brings a resend's limit forward by its wait in the network device's queue.
func (c *connection) clear(p *tunnel.Parcel) bool {
	c.blockedSince = cmp.Or(c.blockedSince, udp.Now())
	sendBy := c.blockedSince + unstampedWait
	if p.SendBy != 0 {
		sendBy = min(p.SendBy-toKernel, p.GoneBy-ackWithin)
	}
	if !c.awaitAllSent(sendBy - udp.Now()) {
		return false
	}
	c.blockedSince = 0
	if p.Resend {
		queued := c.queueWait()
		p.SendBy, sendBy = p.SendBy-queued, sendBy-queued
		if !c.sendsBy(len(p.Packet), sendBy) || !c.takesResend(sendBy-udp.Now()) {
			return false
		}
	}
	return p.SendBy == 0 || udp.Now() < sendBy
}

// flight follows the packets that the kernel holds.
type flight struct {
	mu      sync.Mutex
	written uint64 // bytes of the stream
	// open is the earliest limit of the packets since the last check, and closed has those of earlier checks.
	open   time.Duration
	closed []batch
	check  *time.Timer // nil while nothing is held
	// The leg is told of the segments since these counts.
	leg           *tunnel.Leg
	sent, repeats uint32
}

type batch struct {
	end    uint64
	goneBy time.Duration
}

// serve must come before any of a leg's packets is written.
func (c *connection) serve(leg *tunnel.Leg) {
	c.flight.mu.Lock()
	defer c.flight.mu.Unlock()
	c.flight.leg = leg
}

// expect gives Write the limits of the next packet.
func (c *connection) expect(limits tunnel.Limits) {
	if !limits.Resend {
		limits.SendBy = limits.GoneBy
	}
	c.resend.Store(limits.Resend)
	c.goneBy.Store(int64(limits.GoneBy))
	c.expires.Store(int64(limits.SendBy))
}

// Write notes how long the kernel may hold the packet that pion is writing.
func (c *connection) Write(b []byte) (int, error) {
	n, err := c.writeInTime(b)
	f := &c.flight
	f.mu.Lock()
	defer f.mu.Unlock()
	f.written += uint64(n)
	if goneBy := time.Duration(c.goneBy.Load()); goneBy != 0 {
		f.open = min(cmp.Or(f.open, goneBy), goneBy)
		if f.check == nil {
			f.check = time.AfterFunc(checkEvery, c.checkFlight)
		}
	}
	return n, err
}

// writeInTime cuts the connection for a packet that has expired since clear, since TLS cannot leave out a record.
func (c *connection) writeInTime(b []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	switch expires := time.Duration(c.expires.Load()); {
	case expires != 0 && udp.Now()+udp.ExpiryMargin > expires:
		c.owner.stalled.Add(1)
		err = os.ErrDeadlineExceeded
	case expires != 0 && c.resend.Load():
		if n, err = c.writeResend(b, expires); errors.Is(err, os.ErrDeadlineExceeded) {
			c.noteExpiry()
		}
	default:
		return c.Conn.Write(b)
	}
	if err != nil {
		c.cut()
	}
	return n, err
}

func (c *connection) noteExpiry() {
	c.owner.expired.Add(1)
	c.flight.mu.Lock()
	defer c.flight.mu.Unlock()
	c.flight.leg.NoteExpiry(udp.Now())
}

func (c *connection) checkFlight() {
	f := &c.flight
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open != 0 {
		f.closed, f.open = append(f.closed, batch{f.written, f.open}), 0
	}
	if sent, repeats := c.segments(); sent != 0 {
		f.leg.NoteSegments(sent-f.sent, repeats-f.repeats)
		f.sent, f.repeats = sent, repeats
	}
	held := c.unacknowledged()
	f.closed = slices.DeleteFunc(f.closed, func(b batch) bool { return b.end+held <= f.written })
	next := udp.Now() + checkEvery
	switch {
	case slices.ContainsFunc(f.closed, func(b batch) bool { return b.goneBy <= next+checkEvery }):
		c.owner.stalled.Add(1)
		c.cut()
	case len(f.closed) > 0:
		f.check.Reset(checkEvery)
	default:
		f.check = nil
	}
}
