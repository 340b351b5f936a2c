package bottleneck

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// proofRounds is for how long a member must agree with its group, for each doubling of the troubled people that chance had to choose from.
const proofRounds = 6

// group is the members behind one bottleneck.
type group struct {
	id      uint32
	members []*member // in the order of coming
	signs   signs     // what they have in common
	// sure says that they are most of their network's troubled people, and too many for chance to have brought together.
	// Otherwise each must prove itself, for doubt times proofRounds.
	sure    bool
	doubt   int
	steered bool // for a round at least
	unused  int  // rounds in which nothing has arrived
	control
}

func newGroup(id uint32, rate unit.Rate) *group {
	return &group{id: id, doubt: 1, control: newControl(rate)}
}

// fits asks for more, the more easily chance could have made the match.
func (g *group) fits(m *member) bool {
	const amongStrangers = 4 // a group of an eighth or less
	if agree := m.signs.agree(&g.signs, m.rounds); !agree || g.sure {
		return agree
	}
	own, common := m.signs.steps(), g.signs.steps()
	return own.agree(&common, m.rounds-1) && (g.doubt < amongStrangers || m.signs.agreeTwice(&g.signs, m.rounds))
}

// expels judges a member by the last rounds. A calm link says nothing against one that is confirmed.
func (g *group) expels(m *member) bool {
	switch proof := g.doubt * proofRounds; {
	case g.fits(m):
		// One that a real group leaves out takes the room that the others give up. A swamped link has little to lose by a mistake.
		if g.rate > 0 || g.signs.swamped(window/2) {
			proof /= 4
		}
		m.credit, m.guest = min(m.credit+1, max(window, proof)), 0
		m.proven = m.proven || m.credit >= proof
	case !m.confirmed() && m.rounds == window:
		m.credit -= leastRounds
	case m.signs.miss(&g.signs, m.rounds) || !g.sure && m.signs.missSteps(&g.signs, m.rounds):
		m.credit--
	}
	if m.credit < -leastRounds || m.guest == 1 {
		m.join(nil)
	} else if m.guest > 0 && !g.full {
		m.guest--
	}
	return m.group == nil
}

// recruit takes in those who agree with the group, and returns the others.
func (g *group) recruit(loose []*member) []*member {
	return slices.DeleteFunc(loose, func(m *member) bool {
		if g.fits(m) && (!m.restless() || m.signs.agreeTwice(&g.signs, m.rounds)) {
			g.add(m)
		}
		return m.group != nil
	})
}

func (g *group) add(members ...*member) {
	for _, m := range members {
		m.join(g)
	}
	g.members = append(g.members, members...)
}

// endRound steers the share, if at least so many members are confirmed.
func (g *group) endRound(least int) {
	g.steered = true
	l := load{wait: g.signs.wait(0), loss: g.signs.recentLoss(), together: loseTogether(g.members), members: len(g.members)}
	var squares unit.Rate
	for _, m := range g.members {
		l.peaks += m.peak
		if l.total, squares = l.total+m.sample.Rate, squares+m.sample.Rate*m.sample.Rate; m.confirmed() {
			least--
		}
	}
	if g.unused++; l.total > 0 {
		g.unused = 0
	}
	if least > 0 || g.unused > lapsesAfter {
		g.control = newControl(0)
	}
	if least > 0 || l.total == 0 {
		return
	}
	l.mean, l.busy = l.total/unit.Rate(l.members), squares/l.total
	g.steer(l, &g.signs)
}
