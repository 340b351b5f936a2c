package whip

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const (
	// mostAhead bounds a queue. It is 4 s at MostBps.
	mostAhead = 2048
	// mostNACKed fits one packet.
	mostNACKed = 250
	// A packet is asked for twice in a round trip, within these bounds.
	leastAskEvery, mostAskEvery = 25 * time.Millisecond, 100 * time.Millisecond
)

type packet struct {
	timestamp uint32
	marker    bool
	payload   []byte    // empty for padding
	captured  time.Time // it waits until then
}

type slot struct {
	packet
	here                   bool
	missedAt, firstAskedAt time.Time
	askedAt                time.Time
}

// queue puts one stream's packets in order, and says which to ask for.
type queue struct {
	patience time.Duration // for a packet that is missing
	// deliver gets each packet once, with the number that were given up just before it.
	deliver func(p packet, lost int)

	started   bool
	next      int64  // the number of slots[0]
	slots     []slot // up to the highest number that has come
	lost      int
	roundTrip time.Duration // the least from a first request to its packet
}

func (q *queue) highest() int64 { return q.next + int64(len(q.slots)) - 1 }

// add reports whether the packet is new.
func (q *queue) add(now time.Time, seq uint16, p packet, resent bool) bool {
	if !q.started {
		q.started, q.next = true, 1<<16+int64(seq)
	}
	at := int(wire.Extend(q.highest(), seq) - q.next)
	if far := at >= mostAhead || at < -mostAhead; far && resent {
		return false
	} else if far { // an outage, or numbers that began again
		q.lost += max(1, at)
		q.next, q.slots, at = q.next+int64(at), nil, 0
	}
	if at < 0 || at < len(q.slots) && q.slots[at].here {
		return false
	}
	for len(q.slots) <= at {
		q.slots = append(q.slots, slot{missedAt: now})
	}
	s := &q.slots[at]
	if took := now.Sub(s.firstAskedAt); !s.firstAskedAt.IsZero() && (q.roundTrip == 0 || took < q.roundTrip) {
		q.roundTrip = took
	}
	s.packet, s.here = p, true
	q.release(now)
	return true
}

// release delivers what no longer waits.
func (q *queue) release(now time.Time) {
	for ; len(q.slots) > 0; q.slots, q.next = q.slots[1:], q.next+1 {
		switch s := q.slots[0]; {
		case s.here && s.captured.After(now.Add(tickEvery)):
			return
		case s.here:
			q.deliver(s.packet, q.lost)
			q.lost = 0
		case now.Sub(s.missedAt) >= q.patience:
			q.lost++
		default:
			return
		}
	}
}

// holds reports whether the next packet has come, and waits for its time.
func (q *queue) holds() bool { return len(q.slots) > 0 && q.slots[0].here }

// due lists the numbers to ask for now.
func (q *queue) due(now time.Time) (seqs []uint16) {
	every := mostAskEvery / 2
	if q.roundTrip != 0 {
		every = min(max(q.roundTrip/2, leastAskEvery), mostAskEvery)
	}
	for i := range q.slots {
		if s := &q.slots[i]; !s.here && now.Sub(s.askedAt) >= every && len(seqs) < mostNACKed {
			if s.askedAt = now; s.firstAskedAt.IsZero() {
				s.firstAskedAt = now
			}
			seqs = append(seqs, uint16(q.next+int64(i)))
		}
	}
	return seqs
}
