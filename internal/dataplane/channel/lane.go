package channel

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A frame is one message of the data channel. web/sdk/connections/lane.js is this file's twin.
//
//	head      1 byte   the lane, and whether an answer is wanted
//	offset    2 bytes  how many bytes of fragments its sender has sent, with repeats and with this frame's
//	echo      2 bytes  the offset of the last frame that it got
//	next      2 bytes  the first fragment that it lacks
//	size      1 byte   of the bitmap
//	bitmap             which fragments it has after that one, lowest bit first
//	fragments          each with flags (1 byte), a number (2), a size (2) and its bytes
const (
	laneBits    = 0x0f
	wantsAnswer = 0x80

	frameHeaderSize    = 8
	fragmentHeaderSize = 5
	// maxFrame fits one of a browser's SCTP packets, and one of ours beside a browser's cookie.
	maxFrame    = 1024
	maxFragment = maxFrame - frameHeaderSize - windowFragments/8 - fragmentHeaderSize
)

const (
	// About as long as a burst of loss, and less than a round trip: a repeat does not wait to learn of the loss.
	repeatOverUDP = 40 * time.Millisecond
	repeatOverTCP = 500 * time.Millisecond
	// After so many repeats with no answer, only probes go into the outage.
	maxUnanswered = 12
	probeEvery    = 250 * time.Millisecond
	// After so many, the outage is past the 15 s that messages must outlast, and the peer has most likely gone.
	longUnanswered = 80
	lateProbeEvery = 400 * time.Millisecond
	// sparingProbeEvery is over a usual round trip, so most values need no probe.
	sparingProbeEvery = 120 * time.Millisecond

	// The bytes that may be on their way. A browser whose SCTP window of 12 kB is full of lost ones waits for seconds.
	clientFlight = 7000
	relayFlight  = 32_000
)

// lane decides when to send. Its outbox decides what.
type lane struct {
	id          Lane
	out         outbox
	in          inbox
	repeatEvery time.Duration
	maxFlight   int
	greeting    bool // it asks for an answer until it has had one
	sparing     bool
	owesAnswer  bool
	peersOffset uint16
	unanswered  int           // repeats since the peer was last heard
	fruitless   int           // repeats since it last confirmed anything
	repeatAt    time.Duration // one frame of repeats in each interval, however much is unconfirmed
}

func (l *lane) waits() bool { return len(l.out.queue) > 0 || l.greeting }

// hasRoom reports whether fragments may leave. Otherwise a repeat is only a probe.
func (l *lane) hasRoom() bool { return l.unanswered < maxUnanswered && l.out.flight() < l.maxFlight }

func (l *lane) due() time.Duration {
	switch {
	case l.owesAnswer, l.hasRoom() && l.out.hasUrgent():
		return 0
	case l.waits():
		return l.repeatAt
	}
	return unit.Never
}

// hurry has the next repeat go at once, after a step of the association's handshake.
func (l *lane) hurry() { l.unanswered, l.fruitless, l.repeatAt = 0, 0, 0 }

func (l *lane) repeated(now time.Duration) {
	if l.repeatAt = now + l.repeatEvery; l.sparing && !l.greeting {
		l.repeatAt = now + max(l.repeatEvery, sparingProbeEvery)
	}
	// Behind a queue of seconds the peer is heard all the time, and quick repeats would only lengthen it.
	if l.unanswered, l.fruitless = l.unanswered+1, l.fruitless+1; l.fruitless >= maxUnanswered {
		l.repeatAt = now + max(l.repeatEvery, probeEvery)
	}
	if l.unanswered >= longUnanswered {
		l.repeatAt = now + max(l.repeatEvery, lateProbeEvery)
	}
}

func (l *lane) appendFrame(now time.Duration, dst []byte) []byte {
	start, offset := len(dst), l.out.offset
	dst = l.in.appendReceipt(be.AppendUint16(append(dst, byte(l.id), 0, 0), l.peersOffset))
	repeats := l.waits() && (l.repeatAt <= now || l.hasRoom() && l.out.sent == 0 && l.out.hasNew())
	if l.hasRoom() {
		dst = l.out.appendFragments(dst, start+maxFrame, repeats && !l.sparing)
	}
	if repeats {
		l.repeated(now)
	}
	if repeats || l.out.offset > offset {
		dst[start] |= wantsAnswer
	}
	be.PutUint16(dst[start+1:], uint16(l.out.offset))
	l.owesAnswer = false
	return dst
}

func (l *lane) receive(frame []byte, deliver func(Lane, []byte)) error {
	if len(frame) < frameHeaderSize || len(frame) < frameHeaderSize+int(frame[7]) {
		return ErrViolation
	}
	fragments, first := frame[frameHeaderSize+int(frame[7]):], l.out.first
	if err := l.out.confirm(be.Uint16(frame[3:]), be.Uint16(frame[5:]), frame[frameHeaderSize:len(frame)-len(fragments)]); err != nil {
		return err
	}
	if l.unanswered >= maxUnanswered {
		l.repeatAt = 0
	}
	if l.out.first != first || l.greeting {
		l.fruitless = 0
	}
	l.peersOffset, l.unanswered, l.greeting = be.Uint16(frame[1:]), 0, false
	l.owesAnswer = l.owesAnswer || frame[0]&wantsAnswer != 0
	for len(fragments) > 0 {
		if len(fragments) < fragmentHeaderSize {
			return ErrViolation
		}
		end := fragmentHeaderSize + int(be.Uint16(fragments[3:]))
		if end > len(fragments) {
			return ErrViolation
		}
		arrived := piece{flags: fragments[0], data: fragments[fragmentHeaderSize:end]}
		if err := l.in.add(be.Uint16(fragments[1:]), arrived, func(value []byte) { deliver(l.id, value) }); err != nil {
			return err
		}
		fragments = fragments[end:]
	}
	return nil
}
