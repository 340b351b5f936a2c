package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// baseSpan is how long the least delay is remembered, at least. Clocks that
	// drift by 100 parts in a million move 2 ms in that time.
	baseSpan = 10 * time.Second
	// Under a deep queue it is kept, and rises by one part in baseCreep of the time, in case the route has grown.
	baseCreep = 1000
	// queueSpan is how long every packet must have waited before it counts as a
	// queue: longer than jitter and than the burst of one frame.
	queueSpan = 25 * ms
	// busyAbove is the wait that shows a packet to have queued behind the one before.
	busyAbove = 12 * ms
	// A rate is measured over at least minBusy of queueing, and about busyMemory at most.
	minBusy    = 40 * ms
	busyMemory = 190 * ms
	// A wait that leaps by heldFor from one packet to the next, with no queue before it, is a radio's pause. It says nothing of the rate.
	heldFor = 60 * ms
	// Jitter is how far packets wait beyond the least of their neighbours, averaged
	// over jitterMemory of them. The bursts of frames make usualJitter on any link. A
	// link that has more gets jitterGain times the excess as slack.
	jitterMemory = 1024
	maxJitter    = 30 * ms
	usualJitter  = 6 * ms
	jitterGain   = 4
	// A longer route shows as a jump of detourJump, which stays within detourSpread for detourAfter.
	detourJump   = 15 * ms
	detourSpread = 15 * ms
	detourAfter  = 400 * ms
	// A jump of over farJump may vary by one part in farSpread.
	farJump, farSpread = 300 * ms, 5
)

// delayMeter compares the gaps between arrivals with the gaps between sends.
// Their running sum is the queue at the bottleneck, and while there is a queue,
// the arrivals show the bottleneck's rate.
type delayMeter struct {
	queue time.Duration
	least time.Duration // the same, with no allowance for jitter
	last  time.Duration // what the last packet alone waited, with no allowance

	// deep keeps a queue that outlasts baseSpan from passing for the link's own delay.
	deep bool
	// ordered says that packets also wait behind a lost one, as on TCP.
	ordered  bool
	overTCP  bool // an uplink, which is not measured as ordered
	spread   bool // over several connections
	stalled  bool // since TakeStall
	median   median
	lasting  minimum
	standing bool // every packet of an orderedSpan has met standingWait

	base               minimum
	quick, slow        gauge
	leaptAt, fullUntil time.Duration // times of sending
	lastWaited         time.Duration
	// A jump in the delay, and the least and most since; jumpAt is zero if there was none.
	jumpAt, jumpLow, jumpHigh time.Duration
	lastArrival               time.Duration
	lastSent                  time.Duration
	busy                      stretch // the recent part of the present queue
	overflow                  overflowMeter
	motion                    motionMeter
	missed                    bool // an uplink has lost the packet before the next
}

// add takes a packet's send time and its arrival on the far clock. follows says
// that no packet was lost just before it.
func (m *delayMeter) add(sent, arrived time.Duration, size int, follows bool) {
	delay := arrived - sent
	if m.deep {
		m.base.since += sent - m.lastSent
		m.base.raise((sent - m.lastSent) / baseCreep)
	}
	waited := delay - m.base.add(sent, delay, baseSpan)
	least, slack, mayBeStall := m.measure(sent, waited)
	m.stalled = m.stalled || waited > m.last+stallJump && !m.full(sent)
	held := !m.ordered && !m.spread && m.last < heldFor && waited > m.last+heldFor
	m.least, m.last = least, waited
	waited, m.queue = max(0, waited-slack), max(0, least-slack)
	if m.ordered || m.spread || m.overTCP {
		m.standing = m.lasting.add(sent, m.last, orderedSpan) > standingWait
	}
	if mayBeStall {
		if !m.standing {
			m.queue = min(m.queue, standingWait)
		}
		m.queue = max(m.queue, m.median.add(sent-m.lastSent, m.last)-usualMedian)
	}
	m.watchDetour(sent, waited)
	if follows && !m.missed && m.lastSent != 0 && arrived >= m.lastArrival {
		m.motion.add(sent, arrived-m.lastArrival, m.last, size)
	}
	m.missed = false
	m.overflow.add(size, arrived-m.lastArrival, waited > congestedQueue, follows)
	switch gap := arrived - m.lastArrival; {
	case waited < busyAbove || held:
		m.busy = stretch{}
	case follows && gap >= 0:
		if m.busy.arriving > busyMemory {
			m.busy.halve()
		}
		m.busy.add(size, sent-m.lastSent, gap)
	}
	m.lastSent, m.lastArrival = sent, arrived
}

// stretch is some packets that queued: how long they took to leave, and to arrive.
type stretch struct {
	bytes             int
	sending, arriving time.Duration
}

func (s *stretch) add(bytes int, sending, arriving time.Duration) {
	s.bytes += bytes
	s.sending += sending
	s.arriving += arriving
}

func (s *stretch) halve() { *s = stretch{s.bytes / 2, s.sending / 2, s.arriving / 2} }

// carries is the rate that the bottleneck has for a sender of this usual rate, if
// the stretch is long enough to tell. Over so short a time, the delivered rate
// alone would follow the sizes of a few frames.
func (s stretch) carries(usual unit.Rate) (unit.Rate, bool) {
	if s.arriving < minBusy {
		return 0, false
	}
	return max(unit.RateOf(s.bytes, s.arriving), usual.Times(min(1, float64(s.sending)/float64(s.arriving)))), true
}

// watchDetour takes a delay that jumps between two packets and then stays level
// for a longer route. A queue builds up, and moves with the pace.
func (m *delayMeter) watchDetour(sent, waited time.Duration) {
	if m.jumpAt == 0 && m.lastWaited < congestedQueue && waited > m.lastWaited+detourJump {
		m.jumpAt, m.jumpLow, m.jumpHigh = sent, waited, 0
	}
	if m.lastWaited = waited; m.jumpAt == 0 {
		return
	}
	m.jumpLow, m.jumpHigh = min(m.jumpLow, waited), max(m.jumpHigh, m.queue)
	switch {
	case m.jumpHigh > m.jumpLow+spreadOf(m.jumpLow) || m.jumpLow < busyAbove:
		m.jumpAt = 0
	case sent-m.jumpAt > detourAfter:
		m.lengthen(m.jumpLow)
	}
}

// lengthen takes so much of the queue for the route's own delay.
func (m *delayMeter) lengthen(by time.Duration) {
	m.base.raise(by)
	m.motion = motionMeter{} // The rate only seemed to fall.
	m.jumpAt, m.queue, m.quick.recent, m.slow.recent = 0, 0, minimum{}, minimum{}
}

// spreadOf is the jitter that a route may have which is so much longer. Taken for a queue, a jump that is deep would never be forgotten.
func spreadOf(jump time.Duration) time.Duration {
	if jump > farJump {
		return jump / farSpread
	}
	return detourSpread
}

func (m *delayMeter) mayBeDetour() bool { return m.jumpAt != 0 }

// minimum is the least value of the last one to two spans.
type minimum struct {
	current, previous time.Duration
	since             time.Duration
	started           bool
}

func (m *minimum) add(now, value, span time.Duration) time.Duration {
	switch {
	case !m.started || now-m.since >= 2*span:
		m.started, m.since, m.previous, m.current = true, now, value, value
	case now-m.since >= span:
		m.since, m.previous, m.current = now, m.current, value
	default:
		m.current = min(m.current, value)
	}
	return min(m.current, m.previous)
}

func (m *minimum) raise(by time.Duration) {
	m.current += by
	m.previous += by
}
