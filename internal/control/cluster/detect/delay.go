package detect

import (
	"cmp"
	"math"
	"time"
)

const (
	// longQueue is the least delay, beyond a path's own, that shows a full network.
	longQueue = 100 * time.Millisecond
	// shortQueue is more than a scheduler adds to every pong.
	shortQueue = 8 * time.Millisecond
	// standsAfter tells a queue from a pause, whose late pongs all come at once.
	standsAfter = 250 * time.Millisecond
	// drift, for each pong, lets a longer route become the usual one within minutes.
	drift = 100 * time.Microsecond
	// timedLately spans the gaps between the pongs that get through a full network.
	timedLately = 3 * time.Second
	// A congested peer may be silent for gapsBorne times its longest gap of late, which is DeadAfter if it has missed no ping.
	// A gap is forgotten in gapFades times its length.
	gapsBorne, gapFades = 3, 30
)

// delayMeter finds a queue between this node and a peer.
type delayMeter struct {
	least, latest time.Duration // round trips
	// Every pong has been late from lateSince, unless that is zero, to the last one.
	lateSince, last time.Duration
	// longestGap is the longest wait for a pong, as it was remembered at gapAt.
	longestGap, gapAt time.Duration
}

func (m *delayMeter) noteGap(now, gap time.Duration) {
	m.longestGap, m.gapAt = max(min(gap, StrainedDeadAfter/gapsBorne), m.longestGap-(now-m.gapAt)/gapFades), now
}

func (m *delayMeter) late() bool { return m.lateSince != 0 }

// Timed takes a pong's round trip, also if it is too late to count as life. Call it before Pong.
func (d *Detector) Timed(now time.Duration, name string, took time.Duration) {
	p := d.peers[name]
	if p == nil || now-took < d.awakeSince || now-d.lastTick > stalledAfter {
		return
	}
	m := &p.delay
	if m.least, m.latest, m.last = min(took, cmp.Or(m.least, took)+drift), took, now; took-m.least < longQueue {
		m.lateSince = 0
	} else if !m.late() {
		m.lateSince = now
	}
}

// Queue is the one that stands on the way to nearly all peers, as this node's own would, or zero.
func (d *Detector) Queue(now time.Duration) (shortest time.Duration) {
	lead := 0
	for _, p := range d.byName {
		switch m := p.delay; {
		case !p.expected(now) || now-m.last > timedLately:
		case p.report.Starved || p.report.Away >= SeldomAway: // its pongs wait for its processor
		case m.late() && m.last-m.lateSince >= standsAfter:
			queue := m.latest - m.least
			lead, shortest = lead+1, min(queue, cmp.Or(shortest, queue))
		case now-m.last < DeadAfter:
			lead -= 3
		}
	}
	if lead <= 0 {
		return 0
	}
	return shortest
}

// OwnDelay is the least that the latest pongs were late by, which is what this node's own network and processor add.
// It leaves out the peers that have a delay of their own.
func (d *Detector) OwnDelay(now time.Duration) time.Duration {
	const never = time.Duration(math.MaxInt64)
	least := never
	for _, p := range d.byName {
		if r := &p.report; now-p.delay.last < DeadAfter && !r.Congested && !r.Starved && r.Away < SeldomAway {
			least = min(least, p.delay.latest-p.delay.least)
		}
	}
	if least == never {
		return 0
	}
	return least
}

// RoundTrip is that of a peer's latest pong, or zero.
func (d *Detector) RoundTrip(name string) time.Duration {
	if p := d.peers[name]; p != nil {
		return p.delay.latest
	}
	return 0
}

// Struggles takes a peer's own word that it works, behind a full network. That crosses one queue, where a ping and its pong cross two.
func (d *Detector) Struggles(now time.Duration, name string) {
	if p := d.peers[name]; p != nil {
		p.struggles = p.struggles || !p.report.Congested
		p.vouched, p.report.Congested = now, true
		p.delay.noteGap(now, d.silence(now, p))
	}
}
