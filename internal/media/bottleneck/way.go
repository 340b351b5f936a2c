package bottleneck

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// way is one direction of a network, whose members it sorts into groups.
type way struct {
	members  []*member // in the order of coming
	groups   []*group
	troubled int // members that are in a group, or might found one
}

// least is the smallest group. The more people there are, the more of them agree by chance.
func (w *way) least() int { return max(2, bits.Len(uint(w.troubled))-2, w.troubled/64) }

// restore puts a member back in the group that it had under another keeper, or on another relay.
func (w *way) restore(m *member, had Share) {
	i := slices.IndexFunc(w.groups, func(g *group) bool { return g.id == had.Group })
	if i < 0 {
		i, w.groups = len(w.groups), append(w.groups, newGroup(had.Group, had.Rate))
	}
	g := w.groups[i]
	if !g.steered { // The members' shares are spread about the group's.
		g.members = append(g.members, m)
		g.rate += (had.Rate - g.rate) / unit.Rate(len(g.members))
	}
	m.join(g)
	m.proven = true
}

// welcome starts a newcomer in the group that much of its network is in. Its first seconds at the full rate would be everybody's loss.
func (w *way) welcome(m *member) {
	if i := slices.IndexFunc(w.groups, func(g *group) bool { return g.sure && 3*len(g.members) > len(w.members) }); i >= 0 {
		m.visit(w.groups[i])
		m.group.makeRoom(len(m.group.members))
	}
}

// invite makes guests of all who have a group's trouble. Behind a queue that stays full
// they have no moves to agree on, and would hold their rate as they do beside a download.
func (w *way) invite(g *group) {
	for _, m := range w.members {
		waits, loss := m.signs.wait(0) > fullWait, m.signs.recentLoss() > max(fullLoss, g.signs.recentLoss()/4)
		alike := waits && g.signs.wait(0) > fullWait || loss && g.signs.recentLoss() > fullLoss
		if !m.confirmed() && alike && !m.restless() {
			m.visit(g)
		}
	}
}

func (w *way) endRound(random *rand.Rand) {
	calm := len(w.groups) > 0
	for _, g := range w.groups {
		g.members, calm = g.members[:0], calm && g.signs.recentLoss() < fullLoss && g.signs.wait(0) < fullWait/3
	}
	var loose []*member
	for _, m := range w.members {
		if calm {
			m.noteOwnTrouble()
		}
		if m.endRound(); m.group != nil {
			m.group.members = append(m.group.members, m)
		} else if m.troubled() {
			loose = append(loose, m)
		}
	}
	w.troubled = len(loose)
	for _, g := range w.groups {
		w.troubled += len(g.members)
		g.signs.push(commonWait(g.members, 0), commonLoss(g.members, 0))
		g.members = slices.DeleteFunc(g.members, g.expels)
		loose = g.recruit(loose)
	}
	w.found(loose, random)
	w.merge()
	w.groups = slices.DeleteFunc(w.groups, w.disbands)
	for _, g := range w.groups {
		g.sure, g.doubt = len(g.members) > max(3, w.troubled/2), max(bits.Len(uint(w.troubled/len(g.members))), 1)
		if g.endRound(w.least()); g.sure && g.cutAgain() {
			w.invite(g)
		}
	}
}

// found tries two patterns for a new group: what the loose members have in common, which has little noise, and one of them.
func (w *way) found(loose []*member, random *rand.Rand) {
	if len(loose) < w.least() {
		return
	}
	for _, pattern := range [...]signs{common(loose), loose[random.IntN(len(loose))].signs} {
		alike := slices.DeleteFunc(slices.Clone(loose), func(m *member) bool {
			return m.rounds < window/2 || !m.signs.agree(&pattern, m.rounds)
		})
		if len(alike) >= w.least() {
			g := newGroup(random.Uint32(), 0)
			g.add(alike...)
			g.signs, w.groups = common(alike), append(w.groups, g)
			return
		}
	}
}

// merge moves the members of a group into a larger one that it agrees with.
func (w *way) merge() {
	slices.SortStableFunc(w.groups, func(a, b *group) int { return len(b.members) - len(a.members) })
	for i, small := range w.groups {
		for _, large := range w.groups[:i] {
			if len(large.members) > 0 && small.signs.agree(&large.signs, window) {
				large.add(small.members...)
				small.members = nil
			}
		}
	}
}

func (w *way) disbands(g *group) bool {
	if len(g.members) >= w.least() {
		return false
	}
	for _, m := range g.members {
		m.join(nil)
	}
	return true
}
