package bottleneck

import "github.com/brightbay/brightrelay/internal/media/unit"

// member is one direction of one person's link.
type member struct {
	sample Sample // the newest
	signs  signs
	rounds int       // how many of them are known
	peak   unit.Rate // its highest rate, which fades within a census
	rank   float64   // see shareAt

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

func (m *member) held() bool { return m.confirmed() && m.group.rate > 0 }

func (m *member) hear(s Sample) Share {
	for ago := range m.rounds {
		m.signs.waits[ago] += float32(s.Fell) / float32(waitNoise)
	}
	if s.Sent > 0 {
		m.sample = s
	}
	if m.sample.Rate = s.Rate; !m.held() {
		return Share{}
	}
	g := m.group
	return Share{Group: g.id, Rate: g.shareAt(m.rank), Wait: g.signs.wait(0), Full: g.full}
}

// endRound repeats the last sample if none has come.
func (m *member) endRound() {
	m.peak = max(m.sample.Rate, m.peak.Times(1-1.0/census))
	m.rounds = min(m.rounds+1, window)
	m.signs.push(float32(m.sample.Wait)/float32(waitNoise), float32(m.sample.loss()/lossNoise))
}

func (m *member) troubled() bool {
	return m.signs.either(&m.signs, m.rounds, likeness.moves) || m.signs.swamped(m.rounds)
}
