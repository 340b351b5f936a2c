package link

import (
	"slices"
	"time"
)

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
	window, limit  float64 // congestion window and slow start threshold
	rtt, variation time.Duration
	timer          time.Duration
	timeouts       int  // since the last progress
	probed         bool // likewise

	expected uint64 // the receiver's next segment
	received []byte
	finished bool
}

type segment struct {
	data []byte
	fin  bool
	// What the sender knows.
	firstSentAt, sentAt time.Duration
	lost, confirmed     bool
	// What the receiver knows.
	arrivedAt time.Duration
}

// A packet's tag is a segment's number or, with ackTag, the time at which the
// acknowledgement left. That stands for the list of all that had arrived by then.
const ackTag = 1 << 63

func newStream(pipe *Pipe) *Stream {
	syn := segment{arrivedAt: Never}
	return &Stream{pipe: pipe, unsent: []segment{syn}, window: initialWindow, limit: maxWindow, timer: Never}
}

// Write sends a copy of data at once, as with TCP_NODELAY.
func (s *Stream) Write(now time.Duration, data []byte) {
	for part := range slices.Chunk(data, segmentSize) {
		s.unsent = append(s.unsent, segment{data: slices.Clone(part), arrivedAt: Never})
	}
	s.transmit(now)
}

// Finish ends the stream after what has been written.
func (s *Stream) Finish(now time.Duration) {
	s.unsent = append(s.unsent, segment{fin: true, arrivedAt: Never})
	s.transmit(now)
}

// Backlog is the number of segments that the receiver has not acknowledged.
func (s *Stream) Backlog() int { return len(s.unsent) + len(s.flight) }

// Read takes the bytes that have arrived in order, and says whether they are the last.
func (s *Stream) Read() (data []byte, finished bool) {
	data, s.received = s.received, nil
	return data, s.finished
}

// transmit fills the window, with lost segments first.
func (s *Stream) transmit(now time.Duration) {
	room := int(s.window)
	for _, seg := range s.flight {
		if !seg.lost && !seg.confirmed {
			room--
		}
	}
	for i := 0; i < len(s.flight) && room > 0; i++ {
		if s.flight[i].lost {
			s.sendSegment(now, i)
			room--
		}
	}
	// Until the SYN is acknowledged, it flies alone.
	for ; s.open && room > 0 && len(s.unsent) > 0 && (s.acked > 0 || len(s.flight) == 0); room-- {
		s.flight, s.unsent = append(s.flight, s.unsent[0]), s.unsent[1:]
		s.flight[len(s.flight)-1].firstSentAt = now
		s.sendSegment(now, len(s.flight)-1)
		if len(s.flight) == 1 {
			s.timer = Never
		}
		s.timer = min(s.timer, now+s.timeout())
	}
}

func (s *Stream) sendSegment(now time.Duration, i int) {
	s.flight[i].sentAt, s.flight[i].lost = now, false
	s.send(now, s.acked+uint64(i), len(s.flight[i].data))
}

func (s *Stream) send(now time.Duration, tag uint64, size int) {
	if !s.Cut {
		s.pipe.Send(now, Packet{Size: tcpHeader + size, Tag: tag})
	}
}

// arrive handles a packet that has come out of this stream's pipe.
func (s *Stream) arrive(now time.Duration, tag uint64) {
	if tag&ackTag != 0 {
		s.reverse.acknowledged(now, time.Duration(tag&^ackTag))
		return
	}
	if tag >= s.expected {
		seg := &s.flight[tag-s.acked]
		seg.arrivedAt = min(seg.arrivedAt, now)
	}
	for i := int(s.expected - s.acked); i < len(s.flight) && s.flight[i].arrivedAt <= now; i++ {
		s.received = append(s.received, s.flight[i].data...)
		s.finished = s.finished || s.flight[i].fin
		s.expected++
	}
	s.reverse.send(now, ackTag|uint64(now), 0)
	if !s.reverse.open {
		s.reverse.open = true
		s.reverse.transmit(now)
	}
}

func (s *Stream) acknowledged(now, asOf time.Duration) {
	newest := time.Duration(-1) // the latest send that this newly confirms
	for i := range s.flight {
		if seg := &s.flight[i]; !seg.confirmed && seg.arrivedAt <= asOf {
			seg.confirmed, seg.lost = true, false
			s.grow()
			switch {
			case seg.sentAt <= seg.arrivedAt:
				newest = max(newest, seg.sentAt)
			case s.acked > 0: // an earlier copy arrived, and its acknowledgement was lost
				newest = max(newest, seg.firstSentAt)
			case seg.sentAt <= asOf: // a SYN is timed from its last copy
				newest = max(newest, seg.sentAt)
			}
		}
	}
	if newest >= 0 {
		s.measure(now - newest)
	}
	for i := range s.flight {
		if seg := &s.flight[i]; !seg.confirmed && !seg.lost && seg.sentAt < newest {
			seg.lost = true
			s.enterRecovery()
		}
	}
	before := s.acked
	for len(s.flight) > 0 && s.flight[0].confirmed {
		s.flight[0] = segment{}
		s.flight, s.acked = s.flight[1:], s.acked+1
	}
	if s.acked > before {
		s.timeouts, s.probed = 0, false
	}
	if len(s.flight) == 0 {
		s.timer = Never
	} else if s.acked > before || s.flight[0].lost {
		s.timer = now + s.timeout()
	}
	s.transmit(now)
}

func (s *Stream) grow() {
	if s.window < s.limit {
		s.window++
	} else {
		s.window += 1 / s.window
	}
}

func (s *Stream) recovering() bool { return s.acked < s.recoverUntil }

func (s *Stream) enterRecovery() {
	if !s.recovering() {
		s.limit = max(minWindow, s.window*backOffShare)
		s.window, s.recoverUntil = s.limit, s.acked+uint64(len(s.flight))
	}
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

// mayProbe says whether the next timeout sends a tail loss probe (RFC 8985).
func (s *Stream) mayProbe() bool { return s.acked > 0 && !s.probed && !s.recovering() }

func (s *Stream) timeout() time.Duration {
	const maxDoublings = 10 // enough to reach maxRTO
	rto, doublings := s.rtt+max(minRTO, 4*s.variation), s.timeouts
	if s.acked == 0 {
		rto, doublings = initialRTO, max(0, s.timeouts-linearSYNs)
	}
	if s.mayProbe() && len(s.flight) > 1 {
		return min(rto, 2*s.rtt+time.Millisecond)
	}
	return min(maxRTO, rto<<min(doublings, maxDoublings))
}

func (s *Stream) timeOut(now time.Duration) {
	switch {
	case len(s.flight) == 0: // the first SYN waits for the timer, so that Cut can be set before it
		s.transmit(now)
	case s.mayProbe():
		s.probed = true
		s.sendSegment(now, len(s.flight)-1)
	default:
		s.timeouts++
		s.enterRecovery()
		s.window, s.recoverUntil = 1, s.acked+uint64(len(s.flight))
		for i := range s.flight {
			s.flight[i].lost = !s.flight[i].confirmed
		}
		s.transmit(now)
	}
	s.timer = now + s.timeout()
}
