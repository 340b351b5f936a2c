//go:build linux

package backlog

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A line that a sender has overtaken is left out for proofLasts. One whose packets have waited for longWait trusts every line for as long.
	proofLasts, longWait = 10 * time.Second, 10 * time.Millisecond
	// lookEvery gathers the proof between resends, while a queue is long. It takes three looks.
	lookEvery = 20 * time.Millisecond
	// A line may be just about to send largestPacket.
	largestPacket = 1500
)

// line is a part of a device's queue that has no parts: one class of traffic, or one of a card's queues.
type line struct {
	held int
	sent uint64
	// Bytes that it held at since are still there, until sent reaches served.
	since  time.Duration
	served uint64
	peak   peak
	// perByte is its own pace while those bytes stand, in nanoseconds, and perByteBefore that of the bytes before them.
	// A class may be far slower than its device.
	sentThen               uint64
	perByte, perByteBefore float64
	// opaque says that a socket's memory proves no overtaking: it is a device's only FIFO, or releases packets' senders early.
	opaque bool
}

type lineID struct{ device, parent, handle uint32 }

func (l line) after(last line, now time.Duration) line {
	l.since, l.served, l.peak, l.sentThen = last.since, last.served, last.peak, last.sentThen
	if l.held == 0 || l.sent >= l.served || l.sent < last.sent {
		l.since, l.served, l.sentThen, l.perByteBefore = now, l.sent+uint64(l.held), l.sent, last.perByte
	} else if l.perByteBefore = last.perByteBefore; now-l.since > longWait {
		l.perByte = float64(now-l.since) / float64(l.sent-l.sentThen+largestPacket)
	}
	return l
}

// drainTime is zero unless bytes have been seen to stand in it.
func (l line) drainTime() time.Duration {
	return time.Duration(min(float64(l.held)*max(l.perByte, l.perByteBefore)/rateShare, float64(never)))
}

// Sender learns which lines a socket's packets do not wait in, from those that they have overtaken. A nil one trusts every line.
type Sender struct {
	mu       sync.Mutex
	waiting  int           // bytes of its own, at the last look
	waitFrom time.Duration // when each look began to find some
	waitedAt time.Duration // the last time that this had lasted for longWait
	// What it sent at sentAt had left at goneAt. Only a later reading shows whether that overtook anything.
	sentAt, goneAt time.Duration
	overtaken      map[lineID]time.Duration
	lookAt, longAt time.Duration
	probed         bool // it is a flow's, and knows when its packets reach the driver
}

// Unsent is how much of some sockets' memory is in packets that have not left the machine.
func Unsent(sockets ...int) (bytes int) {
	for _, fd := range sockets {
		var memory [unix.SK_MEMINFO_WMEM_ALLOC + 1]uint32
		size := uint32(unsafe.Sizeof(memory))
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
		if bytes += int(memory[unix.SK_MEMINFO_WMEM_ALLOC]); errno != 0 {
			bytes++ // nothing shows that they have left
		}
	}
	return bytes
}

// Look takes the time at which the socket last sent, and what Unsent said just before now.
func (s *Sender) Look(now, sentAt time.Duration, unsent int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.lookAt = now; {
	case unsent == 0 && s.goneAt == 0:
		s.sentAt, s.goneAt = sentAt, now
	case unsent > 0 && s.waiting == 0:
		s.waitFrom = now
	case unsent > 0 && now-s.waitFrom >= longWait && sentAt < now-longWait/10: // a busy card always holds what was just sent
		s.waitedAt = now
	}
	s.waiting = unsent
}

// IsDue reports whether to call Look and Watch.Wait even with nothing to resend.
func (s *Sender) IsDue(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seesLongLine(now) && now-s.lookAt >= lookEvery
}

// SeesLongLine reports whether there has lately been one that some packets may pass.
func (s *Sender) SeesLongLine(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seesLongLine(now)
}

func (s *Sender) seesLongLine(now time.Duration) bool {
	return s.longAt != 0 && now-s.longAt < proofLasts
}

// view returns a queue without the lines that the sender passes.
func (s *Sender) view(q queue) queue {
	if s == nil || len(q.lines) == 0 {
		return q
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, passed, peaks := q.latest.at, 0, time.Duration(0)
	canJudge, waits := s.goneAt != 0 && s.goneAt <= now, s.waitedAt != 0 && now-s.waitedAt < proofLasts
	q.slowest = 0
	for id, l := range q.lines {
		if (s.probed || !l.opaque) && canJudge && l.held > 0 && l.since < s.sentAt {
			if s.overtaken == nil {
				s.overtaken = map[lineID]time.Duration{}
			}
			s.overtaken[id] = now
		}
		if at, ok := s.overtaken[id]; ok && !waits && now-at < proofLasts {
			passed += l.held
		} else {
			peaks, q.slowest = peaks+l.peak.wait, max(q.slowest, l.drainTime())
		}
		if (len(q.lines) > 1 || !l.opaque) && max(q.timeFor(l.held), l.drainTime()) > longWait {
			s.longAt = now
		}
	}
	if canJudge {
		s.goneAt = 0
	}
	q.held, q.peak.wait = max(0, q.held-max(0, passed-s.waiting)), min(q.peak.wait, peaks)
	return q
}
