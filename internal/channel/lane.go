package channel

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A frame is one message of the data channel. web/sdk/connections/lane.js is this file's twin.
//
//	head      1 byte   the lane, and whether an answer is wanted
//	next      2 bytes  the first fragment that the frame's sender lacks
//	size      1 byte   of the bitmap
//	bitmap             which fragments it has after that one, lowest bit first
//	fragments          each with flags (1 byte), a number (2), a size (2) and its bytes
const (
	laneBits    = 0x0f
	wantsAnswer = 0x80

	frameHeaderSize    = 4
	fragmentHeaderSize = 5
	// maxFrame fits one of a browser's SCTP packets, and one of ours beside a browser's cookie.
	maxFrame    = 1024
	maxFragment = maxFrame - frameHeaderSize - windowFragments/8 - fragmentHeaderSize
)

const (
	// About as long as a burst of loss, and less than a round trip: a repeat does not wait to learn of the loss.
	repeatOverUDP = 40 * time.Millisecond
	repeatOverTCP = 500 * time.Millisecond

	// Frames that are sent into an outage fill a browser's SCTP window, which then waits for seconds.
	// So twelve small frames or five large ones go unanswered at most, and then only probes.
	maxUnanswered = 4800
	minCharge     = 400
	probeEvery    = 250 * time.Millisecond
)

// lane decides when to send. Its queues decide what.
type lane struct {
	id          Lane
	out         outbox
	in          inbox
	repeatEvery time.Duration
	greeting    bool // it asks for an answer until it has had one
	owesAnswer  bool
	unanswered  int           // what was sent since the peer was last heard
	repeatAt    time.Duration // one frame of repeats at most in each interval, however much is unconfirmed
	probeAt     time.Duration
}

func (l *lane) silenced() bool { return l.unanswered >= maxUnanswered }

func (l *lane) due() time.Duration {
	switch {
	case l.owesAnswer:
		return 0
	case len(l.out.queue) == 0 && !l.greeting:
		return unit.Never
	case l.out.hasNew() && !l.silenced():
		return 0
	}
	return l.timer()
}

// timer is when to ask again.
func (l *lane) timer() time.Duration {
	if l.silenced() {
		return l.probeAt
	}
	return l.repeatAt
}

// hurry has the next repeat go at once, after a step of the association's handshake.
func (l *lane) hurry() { l.unanswered, l.repeatAt = 0, 0 }

func (l *lane) appendFrame(now time.Duration, dst []byte) []byte {
	start := len(dst)
	dst = l.in.appendReceipt(append(dst, byte(l.id)))
	l.owesAnswer = false
	bare, repeats := len(dst), l.out.sent == 0 || l.repeatAt <= now
	if l.silenced() {
		if l.probeAt <= now {
			dst[start] |= wantsAnswer
			l.asked(now, 0)
		}
		return dst
	}
	if repeats {
		dst = l.out.appendRepeats(dst, start+maxFrame)
	}
	if dst = l.out.appendNew(dst, start+maxFrame); len(dst) > bare || l.greeting {
		dst[start] |= wantsAnswer
		repeatAt := l.repeatAt
		if l.asked(now, len(dst)-start); !repeats {
			l.repeatAt = repeatAt
		}
	}
	return dst
}

// asked notes that something has left which needs an answer.
func (l *lane) asked(now time.Duration, size int) {
	l.unanswered = min(maxUnanswered, l.unanswered+max(size, minCharge))
	l.repeatAt, l.probeAt = now+l.repeatEvery, now+max(probeEvery, l.repeatEvery)
}

func (l *lane) receive(frame []byte, deliver func(Lane, []byte)) error {
	if len(frame) < frameHeaderSize || len(frame) < frameHeaderSize+int(frame[3]) {
		return ErrViolation
	}
	fragments := frame[frameHeaderSize+int(frame[3]):]
	if err := l.out.confirm(be.Uint16(frame[1:]), frame[frameHeaderSize:len(frame)-len(fragments)]); err != nil {
		return err
	}
	l.unanswered, l.greeting = 0, false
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
