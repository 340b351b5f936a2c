package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// On TCP a loss shows as a stall, and then as a burst. journal/tcp-media.md has the measurements behind these.
const (
	// orderedSpan takes the place of queueSpan, and outlasts the repair of a loss.
	orderedSpan = 300 * ms
	// spreadSpan measures a standing queue sooner, where several connections take turns.
	spreadSpan = 100 * ms
	// On a radio with no queue, some packet of each orderedSpan waits less than standingWait.
	standingWait = 7 * ms
	// A full link with a shallow buffer makes stall after stall, with a moment between them. So what most packets
	// wait beyond usualMedian is a queue too. That median moves by one part in medianSlope of the time.
	usualMedian, medianSlope = 30 * ms, 10
	// No packet counts for more than longestInMean in the mean wait.
	longestInMean = time.Second
	// stallJump is more than jitter or a queue adds from one packet to the next.
	stallJump = 80 * ms

	// longBacklog is a wait in a publisher's TCP that its sound cannot hide.
	longBacklog = 300 * ms
	// backlogCut applies at most once in backlogCutEvery, since the backlog that is there must drain first.
	backlogCut, backlogCutEvery = 0.6, time.Second
	// recursWithin spares a link that only now and then loses several segments in a row.
	recursWithin = 10 * time.Second
	// leastUnderLoss leaves a picture. With less, TCP's own timeouts make most of the delay.
	leastUnderLoss = 350 * unit.Kbps
	// The ceiling rises by ceilingGrowth a second, and is lifted after limitMemory without a backlog.
	ceilingGrowth = 25 * unit.Kbps
	// On several connections a backlog is mostly a few of them stalled, and soon over.
	spreadCeilingGrowth = 150 * unit.Kbps
)

// SetOrdered says whether the link is a TCP connection. Only a wait that outlasts a stall is then a queue.
func (e *Estimator) SetOrdered(ordered bool) { e.delay.ordered = ordered }

// SetOrdered says whether the link is a TCP connection.
func (u *Uplink) SetOrdered(ordered bool) {
	u.ceiling, u.delay.overTCP, u.delay.standing = ceiling{applies: ordered}, ordered, false
}

// SetSpread says whether several TCP connections take turns. Some packets are then late whatever the rate.
func (c *controller) SetSpread(spread bool) { c.delay.spread = spread }

// tolerance is the queue that is no congestion. One that stands is no keyframe's.
func (u *Uplink) tolerance() time.Duration {
	switch {
	case !u.delay.standing:
		return uplinkQueue
	case u.delay.spread:
		return uplinkQueue / 2
	}
	return uplinkQueue / 4 // on one connection, no cap by loss makes a crowd drain it
}

// lateness is what is known of an uplink on which several connections take turns.
type lateness struct {
	mean      time.Duration
	overtaken meter.Average
	overfill  overfill
}

// overtaken notes a packet's wait where several connections take turns, and reports whether a later one has come.
// It has then waited for TCP, and says as little of the link as a lost one would.
func (u *Uplink) overtaken(sent, now time.Duration) bool {
	m := &u.delay
	wait := m.last + (now - m.lastArrival) - (sent - m.lastSent)
	overtaken := sent < m.lastSent && now-m.lastArrival < longestInMean // or its sender's clock has gone back
	m.stalled = m.stalled || wait > m.last+stallJump
	u.lateness.mean += (min(max(wait, 0), longestInMean) - u.lateness.mean) / overallMemory
	u.lateness.overtaken.Count(overtaken, overallMemory)
	return overtaken
}

func (u *Uplink) capOverfill(now time.Duration) {
	// One loss makes several packets late, so no share of them is beyond a radio.
	loss := min(u.lateness.overtaken.Mean, swampedLoss)
	if to, holds := u.lateness.overfill.observe(now, unit.Upkeep, u.delay.standing, loss, u.estimate); holds {
		u.limit(now, to, byOverfill)
	}
}

// underCeiling goes by what the publisher's packets wait in its own kernel.
func (u *Uplink) underCeiling(now time.Duration) unit.Rate {
	if u.delay.spread {
		return u.ceiling.lower(now, u.lateness.mean, u.estimate, u.received.Rate(), spreadCeilingGrowth)
	}
	return u.ceiling.lower(now, u.delay.last, u.estimate, u.received.Rate(), ceilingGrowth)
}

// TakeStall reports whether there has been one since the last call.
func (c *controller) TakeStall() (stalled bool) {
	stalled, c.delay.stalled = c.delay.stalled, false
	return stalled
}

// median follows the wait that is exceeded half of the time.
type median struct{ wait time.Duration }

func (m *median) add(elapsed, wait time.Duration) time.Duration {
	step := max(0, elapsed) / medianSlope
	m.wait += min(max(wait-m.wait, -step), step)
	return m.wait
}

// ceiling keeps a publisher under what its own TCP carries through loss. That is far below the link's
// rate, which each burst shows, and its sound waits in the same stream behind whatever is too much.
type ceiling struct {
	applies bool
	cutTo   unit.Rate // zero before the first cut
	cutAt   time.Duration
	seenAt  time.Duration // the last backlog
}

// lower returns the estimate under the ceiling. wait is the newest packet's, and received the recent rate.
func (c *ceiling) lower(now, wait time.Duration, estimate, received, growth unit.Rate) unit.Rate {
	since := now - c.cutAt
	if c.cutTo > 0 && since < limitMemory {
		estimate = min(estimate, c.cutTo+growth.Times(since.Seconds()))
	}
	if !c.applies || wait <= longBacklog || now-c.seenAt < backlogCutEvery {
		return estimate
	}
	recurs := now-c.seenAt < recursWithin
	if c.seenAt = now; recurs {
		c.cutTo, c.cutAt = max(min(estimate, received/uplinkFill).Times(backlogCut), leastUnderLoss), now
		return min(estimate, c.cutTo)
	}
	return estimate
}
