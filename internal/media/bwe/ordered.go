package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// On TCP a loss shows as a stall, and then as a burst. journal/tcp-media.md has the measurements behind these.
const (
	// orderedSpan takes the place of queueSpan, and outlasts the repair of a loss.
	orderedSpan = 300 * ms
	// A full link with a shallow buffer makes stall after stall, with a moment between them. So what most packets
	// wait beyond usualMedian is a queue too. That median moves by one part in medianSlope of the time.
	usualMedian, medianSlope = 30 * ms, 10

	// longBacklog is a wait in a publisher's TCP that its sound cannot hide.
	longBacklog = 300 * ms
	// backlogCut applies at most once in backlogCutEvery, since the backlog that is there must drain first.
	backlogCut, backlogCutEvery = 0.6, time.Second
	// recursWithin spares a link that only now and then loses several segments in a row.
	recursWithin = 10 * time.Second
	// leastUnderLoss leaves a picture. With less, TCP's own timeouts make most of the delay.
	leastUnderLoss = 350 * unit.Kbps
	// The ceiling rises by ceilingGrowth a second, and is lifted after ceilingLasts without a backlog.
	ceilingGrowth, ceilingLasts = 25 * unit.Kbps, 30 * time.Second
)

// SetOrdered says whether the link is a TCP connection. Only a wait that outlasts a stall is then a queue.
func (e *Estimator) SetOrdered(ordered bool) { e.delay.ordered = ordered }

// SetOrdered says whether the link is a TCP connection.
func (u *Uplink) SetOrdered(ordered bool) { u.ceiling = ceiling{applies: ordered} }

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
func (c *ceiling) lower(now, wait time.Duration, estimate, received unit.Rate) unit.Rate {
	since := now - c.cutAt
	if c.cutTo > 0 && since < ceilingLasts {
		estimate = min(estimate, c.cutTo+ceilingGrowth.Times(since.Seconds()))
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
