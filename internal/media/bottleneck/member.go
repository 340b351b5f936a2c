package bottleneck

import (
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// repeats is for how many rounds a troubled sample stands in for the next. Reports come late, and a pause in speech sends little.
const repeats = 2

// member is one direction of one person's link.
type member struct {
	sample Sample // the newest
	age    int    // its rounds so far
	signs  signs
	rounds int       // how many of them are known
	peak   unit.Rate // its highest rate, which fades within a census
	// ownTrouble is the share of rounds in which it had a wait or a loss, of those in which no group had.
	ownTrouble float64
	rank       float64 // see shareAt

	group *group
	// credit rises in each round that agrees with the group, and falls in each that speaks against it.
	credit int
	proven bool
	// A guest was taken in on trust. It has so many calm rounds left in which to agree.
	guest int
}

func (m *member) join(g *group) { m.group, m.credit, m.proven, m.guest = g, 0, false, 0 }

func (m *member) visit(g *group) {
	m.join(g)
	m.guest = window / 2
}

func (m *member) confirmed() bool { return m.group != nil && (m.proven || m.group.sure) }

func (m *member) noteOwnTrouble() {
	if m.ownTrouble -= m.ownTrouble / window; m.sample.Wait > fullWait/2 || m.sample.loss() > meter.WorstChance {
		m.ownTrouble += 1.0 / window
	}
}

// restless reports a radio or a thin link, whose own bursts and queues may pass for a group's.
func (m *member) restless() bool { return m.ownTrouble > 1.0/leastRounds/2 }

func (m *member) held() bool { return m.confirmed() && m.group.rate > 0 }

func (m *member) hear(s Sample) Share {
	for ago := range m.rounds {
		m.signs.waits[ago] += float32(s.Fell) / float32(waitNoise)
	}
	if s.Sent > 0 {
		m.sample, m.age = s, 0
	}
	if m.sample.Rate = s.Rate; !m.held() {
		return Share{}
	}
	g := m.group
	return Share{Group: g.id, Rate: g.shareAt(m.rank), Wait: g.signs.wait(0), Full: g.full}
}

// silent reports someone who has left or is sent nothing, and was last seen in trouble. Were that sample
// repeated, one burst of loss would pass for a swamped link. Calm people are seldom reported, so theirs holds.
func (m *member) silent() bool { return m.age > repeats && m.sample.troubled() }

// endRound repeats the last sample if none has come. A silent member has no signs.
func (m *member) endRound() {
	m.peak = max(m.sample.Rate, m.peak.Times(1-1.0/census))
	silent := m.silent()
	if m.age++; silent {
		m.signs, m.rounds = signs{}, 0
		return
	}
	m.rounds = min(m.rounds+1, window)
	m.signs.push(float32(m.sample.Wait)/float32(waitNoise), float32(m.sample.loss()/lossNoise))
}

func (m *member) troubled() bool {
	return m.signs.either(&m.signs, m.rounds, likeness.moves) || m.signs.swamped(m.rounds)
}
