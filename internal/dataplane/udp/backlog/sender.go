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
)

// line is a part of a device's queue that has no parts: one class of traffic, or one of a card's queues.
type line struct {
	held int
	sent uint64
	// Bytes that it held at since are still there, until sent reaches served.
	since  time.Duration
	served uint64
	peak   peak
	// opaque says that overtaking proves nothing: it is a device's only FIFO, or releases packets' senders early.
	opaque bool
}

type lineID struct{ device, parent, handle uint32 }

func (l line) after(last line, now time.Duration) line {
	l.since, l.served, l.peak = last.since, last.served, last.peak
	if l.held == 0 || l.sent >= l.served || l.sent < last.sent {
		l.since, l.served = now, l.sent+uint64(l.held)
	}
	return l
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
	return s.longAt != 0 && now-s.longAt < proofLasts && now-s.lookAt >= lookEvery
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
	for id, l := range q.lines {
		if !l.opaque && canJudge && l.held > 0 && l.since < s.sentAt {
			if s.overtaken == nil {
				s.overtaken = map[lineID]time.Duration{}
			}
			s.overtaken[id] = now
		}
		if at, ok := s.overtaken[id]; ok && !waits && now-at < proofLasts {
			passed += l.held
		} else {
			peaks += l.peak.wait
		}
		if !l.opaque && q.timeFor(l.held) > longWait {
			s.longAt = now
		}
	}
	if canJudge {
		s.goneAt = 0
	}
	q.held, q.peak.wait = max(0, q.held-max(0, passed-s.waiting)), min(q.peak.wait, peaks)
	return q
}
