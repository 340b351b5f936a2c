package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// assign gives a lesson that begins on this relay the standbys that upkeep would work towards. That
// rides on the first join's write, where each later change costs a write, and most a handshake for every client.
func (l *lineup) assign(now time.Duration, r *room.Room) {
	unfit := func(s *standby) bool { return !l.p.accepts(now, s.name) }
	if l.usable, l.guards = slices.DeleteFunc(l.usable, unfit), slices.DeleteFunc(l.guards, unfit); len(l.usable) < room.MaxStandbys {
		return
	}
	streams := cost(*r)
	open := slices.DeleteFunc(slices.Clone(l.usable), func(s *standby) bool { return s.full })
	if !slices.ContainsFunc(open, func(s *standby) bool { return s.preferred }) {
		open = l.usable
	}
	first := slices.MinFunc(open, func(a, b *standby) int {
		return cmp.Or(a.rank(streams)-b.rank(streams), a.first-b.first, a.either-b.either)
	})
	h := &held{Room: *r, running: true}
	h.SetStandbys([]string{first.name})
	second := l.spareFor(h)
	if len(l.guards) > 0 {
		second = l.secondFor(h, first, nil)
	}
	count(h, []*standby{first, second}, 1)
	r.SetStandbys([]string{first.name, second.name})
}
