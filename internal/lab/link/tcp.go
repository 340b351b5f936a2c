package link

import "time"

// Linux's values, which Android and most servers share.
const (
	segmentSize = 1448
	initialRTO  = time.Second
	minRTO      = 200 * time.Millisecond
	maxRTO      = 120 * time.Second
	// linearSYNs is how many resends of a SYN go without back-off.
	linearSYNs = 4
	// backOffShare is what CUBIC keeps of its window after a loss.
	backOffShare = 0.7
	// tcpHeader is what TCP with timestamps takes beyond UDP's header, which Admit adds.
	tcpHeader = 32 - 8
)

// TCP models when bytes written to a TCP connection over an Access can be read.
// It follows Linux: the handshake, slow start, selective acknowledgement with fast
// retransmit (RACK), the tail loss probe, the timer's back-off, and delivery in order.
// It is for one goroutine at a time.
type TCP struct {
	Up, Down *Stream
}

// NewTCP starts a connection from the person's end.
func NewTCP(now time.Duration, access *Access) *TCP {
	down, up := access.NewPipes()
	c := &TCP{Up: newStream(up), Down: newStream(down)}
	c.Up.reverse, c.Down.reverse = c.Down, c.Up
	// Each stream's first segment is its SYN. The relay's waits for the person's.
	c.Up.open = true
	c.Up.timer = now
	return c
}

// Next is when to call Advance, or Never.
func (c *TCP) Next() time.Duration {
	return min(c.Up.pipe.Next(), c.Down.pipe.Next(), c.Up.timer, c.Down.timer)
}

// Advance plays everything that is due by now.
func (c *TCP) Advance(now time.Duration) {
	for at := c.Next(); at <= now; at = c.Next() {
		for _, s := range [...]*Stream{c.Up, c.Down} {
			if packet, ok := s.pipe.Receive(at); ok {
				s.arrive(at, packet.Tag)
			}
			if s.timer <= at {
				s.timeOut(at)
			}
		}
	}
}
