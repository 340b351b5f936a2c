package link

import "time"

// Linux's values, which Android and most servers share.
const (
	segmentSize       = 1448
	initialRTO        = time.Second
	minRTO            = 200 * time.Millisecond
	maxRTO            = 120 * time.Second
	duplicateAckLimit = 3
	// tcpHeader is what TCP with timestamps takes beyond UDP's header, which Admit adds.
	tcpHeader = 32 - 8
)

// TCP models when bytes written to a TCP connection over an Access can be read.
// It has the handshake, slow start, the retransmission timer with back-off, fast
// retransmit, and delivery in order. It leaves out tail loss probes and selective
// acknowledgement, so it is somewhat slower than Linux after a loss, never faster.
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
	c.Up.unsent = append(c.Up.unsent, segment{})
	c.Down.unsent = append(c.Down.unsent, segment{})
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

// Stream is one direction of a TCP connection. Segments are numbered, not bytes.
type Stream struct {
	// Cut silently loses every segment and acknowledgement sent in this direction.
	Cut bool

	pipe    *Pipe
	reverse *Stream

	open           bool
	unsent, flight []segment
	acked          uint64 // the number of flight[0]
	recoverUntil   uint64
	duplicateAcks  int
	window, limit  float64 // congestion window and slow start threshold
	rtt, variation time.Duration
	rto, timer     time.Duration

	expected uint64 // the receiver's next segment
	received []byte
	finished bool
}

type segment struct {
	data            []byte
	fin             bool
	sentAt          time.Duration
	resent, arrived bool
}

// A packet's tag is a segment's number or, with ackTag, the next one that the receiver expects.
const ackTag = 1 << 63

func newStream(pipe *Pipe) *Stream {
	return &Stream{pipe: pipe, window: initialWindow, limit: maxWindow, rto: initialRTO, timer: Never}
}

// Write sends a copy of data at once, as with TCP_NODELAY.
func (s *Stream) Write(now time.Duration, data []byte) {
	for len(data) > 0 {
		n := min(len(data), segmentSize)
		s.unsent = append(s.unsent, segment{data: append([]byte(nil), data[:n]...)})
		data = data[n:]
	}
	s.transmit(now)
}

// Finish ends the stream after what has been written.
func (s *Stream) Finish(now time.Duration) {
	s.unsent = append(s.unsent, segment{fin: true})
	s.transmit(now)
}

// Backlog is the number of segments that the receiver has not acknowledged.
func (s *Stream) Backlog() int { return len(s.unsent) + len(s.flight) }

// Read takes the bytes that have arrived in order, and says whether they are the last.
func (s *Stream) Read() (data []byte, finished bool) {
	data, s.received = s.received, nil
	return data, s.finished
}

func (s *Stream) transmit(now time.Duration) {
	// Until the SYN is acknowledged, it flies alone.
	for s.open && len(s.unsent) > 0 && len(s.flight) < int(s.window) && (s.acked > 0 || len(s.flight) == 0) {
		if len(s.flight) == 0 {
			s.timer = now + s.rto
		}
		s.unsent[0].sentAt = now
		s.flight, s.unsent = append(s.flight, s.unsent[0]), s.unsent[1:]
		s.send(now, s.acked+uint64(len(s.flight)-1), len(s.flight[len(s.flight)-1].data))
	}
}

func (s *Stream) send(now time.Duration, tag uint64, size int) {
	if !s.Cut {
		s.pipe.Send(now, Packet{Size: tcpHeader + size, Tag: tag})
	}
}

// arrive handles a packet that has come out of this stream's pipe.
func (s *Stream) arrive(now time.Duration, tag uint64) {
	if tag&ackTag != 0 {
		s.reverse.acknowledged(now, tag&^ackTag)
		return
	}
	if tag >= s.expected {
		s.flight[tag-s.acked].arrived = true
	}
	for i := int(s.expected - s.acked); i < len(s.flight) && s.flight[i].arrived; i++ {
		s.received = append(s.received, s.flight[i].data...)
		s.finished = s.finished || s.flight[i].fin
		s.expected++
	}
	s.reverse.send(now, ackTag|s.expected, 0)
	if !s.reverse.open {
		s.reverse.open = true
		s.reverse.transmit(now)
	}
}

func (s *Stream) acknowledged(now time.Duration, next uint64) {
	if next <= s.acked {
		s.duplicateAcks++
		// With few segments in flight, fewer duplicates must do (RFC 5827).
		if len(s.flight) > 1 && s.acked >= s.recoverUntil && s.duplicateAcks >= min(duplicateAckLimit, len(s.flight)-1) {
			s.lost(now)
			s.window = s.limit
		}
		return
	}
	count := int(next - s.acked)
	if s.acked >= s.recoverUntil && !s.flight[count-1].resent {
		s.measure(now - s.flight[count-1].sentAt)
	}
	clear(s.flight[:count])
	s.flight, s.acked, s.duplicateAcks = s.flight[count:], next, 0
	if s.window < s.limit {
		s.window += float64(count)
	} else {
		s.window += float64(count) / s.window
	}
	if s.rtt > 0 {
		s.rto = min(maxRTO, s.rtt+max(minRTO, 4*s.variation))
	}
	s.timer = Never
	if len(s.flight) > 0 {
		s.timer = now + s.rto
		if s.acked < s.recoverUntil {
			s.resendFirst(now)
		}
	}
	s.transmit(now)
}

// measure is RFC 6298's smoothing.
func (s *Stream) measure(sample time.Duration) {
	if s.rtt == 0 {
		s.rtt, s.variation = max(1, sample), sample/2
		return
	}
	s.variation += ((s.rtt - sample).Abs() - s.variation) / 4
	s.rtt += (sample - s.rtt) / 8
}

func (s *Stream) timeOut(now time.Duration) {
	if len(s.flight) == 0 { // only the first SYN waits for the timer, so that Cut can be set before it
		s.transmit(now)
		return
	}
	s.rto = min(maxRTO, 2*s.rto)
	s.lost(now)
	s.window = 1
}

func (s *Stream) lost(now time.Duration) {
	s.limit = max(minWindow, float64(len(s.flight))/2)
	s.recoverUntil = s.acked + uint64(len(s.flight))
	s.timer = now + s.rto
	s.resendFirst(now)
}

func (s *Stream) resendFirst(now time.Duration) {
	s.flight[0].resent = true
	s.send(now, s.acked, len(s.flight[0].data))
}
