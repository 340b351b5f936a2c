package reach

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// probeAfter is longer than a browser's usual gap between reports. One that gets no media sends none, and is probed so often.
	probeAfter = 3 * UnheardEvery
	// unheardAfter is longer than a burst of loss.
	unheardAfter = 250 * time.Millisecond
	// slowAfter is when a silence has had time for several proofs. All relays then probe only once in probeAfter, since the probes may be what fills a queue.
	slowAfter = time.Second
	// denseFor is how long an owner probes an unheard client in every turn. It never slows before the standbys.
	denseFor = 2*unheardAfter + slowAfter
	// After goneAfter without a reply, a client has given its owner's connection up. The probes of a crowd of those would outnumber its media.
	goneAfter, probeGoneEvery = 4 * time.Second, 4 * probeAfter

	// The shortfall is the replies that an owner lacks of healthyShare, less leak for each turn of a run or with a fresh report.
	healthyShare, leak, mostShortfall = 0.75, 0.15, 12
	// A run of probes begins at a shortfall of runsFrom, and ends when none is left. The more of its
	// budget is spent, the more of runsFromInDebt is added, so that a client's usual loss leaves some for a fault.
	runsFrom, runsFromInDebt = 1, 7
	// A short gap hides between two reports, and sets off no probe. So a run also begins when most of the packets of sampleTurns are unconfirmed.
	sampleTurns, leastSample, sampledShortfall = 8, 10, 2
	// runFor is the most of a run outside silences: time for several proofs. It is earned back in earnedIn times as long.
	// Loss that lasts longer is no fault of the owner's, and the probes may be its cause, so they rest.
	runFor, earnedIn, restFor = 2 * time.Second, 16, 10 * time.Second
)

// Count is all of a session's probes and replies so far.
type Count struct {
	Probes  int `json:"probes"`
	Replies int `json:"replies"`
	// Dense says that the client is in a slump.
	Dense bool `json:"dense,omitempty"`
	// Queued says that its Contact shows a queue.
	Queued bool `json:"queued,omitempty"`
}

// PerTurn is how many probes each relay sends in this turn.
func (c Count) PerTurn() int {
	if c.Dense {
		return slumpProbes
	}
	return 1
}

// Monitor is an owner's view of one client's media. It says when a comparison is worth its probes.
type Monitor struct {
	count            Count
	probedAt         time.Time
	waitedAt         time.Time
	probed           uint64 // a bit for each turn, the latest lowest
	shortfall        float64
	running, unheard bool
	turns            int
	sampled          media.Delivery
	slump            slump
	dense            uint64 // as probed

	earnedBy, restsUntil time.Time
	calm                 bool // a silence has ended during this rest, so only a long one counts
}

// Turn is what an owner should do about one client now.
type Turn struct {
	// Probe asks for Count.PerTurn of them. If Lossy, each should leave at a random time within the turn, or it could meet the same phase of a flap again and again.
	Probe bool
	// Unheard says to tell the standbys of a silence. Lossy says to give the first one Count.
	Unheard, Lossy bool
	Count          Count
	// Sample asks for a call of Delivered.
	Sample bool
}

// Turn must be called every UnheardEvery. A relay that does not keep up with its sockets makes short gaps itself, and so does TCP, so then only silences count.
func (m *Monitor) Turn(now time.Time, contact Contact, keepsUp bool) Turn {
	rests := now.Before(m.restsUntil)
	silence := contact.SinceAny // as long as the standbys take it to be
	if !m.waitedAt.IsZero() {
		silence = min(silence, unheardAfter+now.Sub(m.waitedAt))
	}
	due := m.probed >> (contact.RoundTrip / UnheardEvery) & 1 // the probe whose reply should have come in this turn
	asked := Count{Dense: m.dense>>(contact.RoundTrip/UnheardEvery)&1 == 1}.PerTurn()
	if m.probed, m.dense = m.probed<<1, m.dense<<1; m.running || contact.SinceFeedback < probeAfter {
		m.shortfall -= leak
	}
	m.shortfall = min(max(m.shortfall+healthyShare*float64(due)-float64(int(contact.Replies)-m.count.Replies)/float64(asked), 0), mostShortfall)
	bar := runsFrom + runsFromInDebt*max(0, m.earnedBy.Sub(now)).Seconds()/(earnedIn*runFor).Seconds()
	m.count.Replies, m.count.Queued = int(contact.Replies), contact.Queue > 0
	counts := keepsUp && !contact.Tunnelled
	m.running = counts && !rests && (m.shortfall >= bar || m.running && m.shortfall > 0)
	m.calm = rests && (m.calm || m.unheard && contact.SinceAny < unheardAfter)
	m.unheard = contact.SinceAny >= unheardAfter && (!m.calm || contact.SinceAny >= 3*unheardAfter)
	if m.count.Dense = counts && contact.SinceAny < slowAfter && m.slump.runs(now) && !m.unheard; m.count.Dense {
		m.dense |= 1
	}
	m.turns++

	turn := Turn{Unheard: m.unheard, Lossy: m.running && !m.unheard || m.count.Dense, Count: m.count, Sample: m.turns%sampleTurns == 0}
	isDue := contact.SinceFeedback >= probeAfter && isSlowTurn(now, m.probedAt, silence)
	isQuiet := (m.unheard || !m.calm && contact.SinceAny >= probeAfter) && silence < unheardAfter+denseFor
	if turn.Lossy && !m.count.Dense && !isDue && !isQuiet {
		m.spend(now)
	}
	if turn.Probe = isDue || isQuiet || turn.Lossy; turn.Probe {
		m.probedAt = now
		m.count.Probes += m.count.PerTurn()
		m.probed |= 1
	}
	return turn
}

// wait takes the place of Turn while the client waits in Crowds. The few probes find the end of its silence.
// The few reports prove nothing, but without them a standby would take a long outage for a short one, and give the owner no time after it.
func (m *Monitor) wait(now time.Time, isDue bool) Turn {
	isFirst := now.Sub(m.waitedAt) > slowAfter
	m.waitedAt, m.probed, m.dense = now, m.probed<<1, m.dense<<1
	if !isDue && !isFirst {
		return Turn{}
	}
	m.probedAt = now
	m.count.Probes++
	return Turn{Probe: true, Unheard: true}
}

func isSlowTurn(now, last time.Time, unanswered time.Duration) bool {
	if unanswered >= goneAfter {
		return now.Sub(last) >= probeGoneEvery-UnheardEvery/2
	}
	return now.Sub(last) >= probeAfter-UnheardEvery/2
}

func (m *Monitor) spend(now time.Time) {
	owed := max(0, m.earnedBy.Sub(now)) + earnedIn*UnheardEvery
	if m.earnedBy = now.Add(owed); owed > earnedIn*runFor {
		m.restsUntil = now.Add(restFor)
	}
}

// Delivered takes the fate of the media that has been sent to the client so far. That is only a reason to probe:
// a queue that is counted in bytes drops media and no probes, whichever relay sends them.
func (m *Monitor) Delivered(d media.Delivery) {
	reported := d.Reported - m.sampled.Reported
	if reported >= leastSample {
		share := float64(d.Confirmed-m.sampled.Confirmed) / float64(reported)
		if m.slump.sample(share); share <= 0.5 {
			m.shortfall = max(m.shortfall, sampledShortfall)
		}
	}
	if reported >= leastSample || reported < 0 { // or its media has started afresh
		m.sampled = d
	}
}
