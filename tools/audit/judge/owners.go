package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// drainLimit is the 3 s for which a standby waits, and time to store its takeover.
	drainLimit = 3500 * time.Millisecond
	// mostMoves allows for one fault a move away, another if the first choice was poor, and one back to even out.
	mostMoves = 3
	// noticeable is a silence that the links' own loss does not make. Their longest outage is 300 ms.
	noticeable = time.Second
)

// life is one room of those that have had an id.
type life struct {
	room   string
	number int
}

// lifeAt counts the room's deletions until then.
func (t *trial) lifeAt(room string, at record.Time) life {
	l := life{room: room}
	writes := t.writes[register{room, record.BudgetKey}]
	for i := 1; i+1 < len(writes); i++ {
		if writes[i].Value == (record.Value{}) && writes[i+1].Began <= at {
			l.number++
		}
	}
	return l
}

// move is the first word of a room's new owner. The first of a life is from nobody.
type move struct {
	at       record.Time
	from, to string
}

// indexMoves also finds the epochs that have two owners.
func (t *trial) indexMoves() {
	t.moves, t.epochs = map[string][]move{}, &Check{Name: "one owner", Unit: "epochs"}
	type epoch struct {
		life
		number int64
	}
	owners, newest := map[epoch]string{}, map[life]record.Route{}
	for _, route := range slices.SortedStableFunc(slices.Values(t.Routes), func(a, b record.Route) int { return cmp.Compare(a.At, b.At) }) {
		l := t.lifeAt(route.Room, route.Since)
		if route.Owner == "" || l != t.lifeAt(route.Room, route.At) {
			continue
		}
		if owner, known := owners[epoch{l, route.Epoch}]; !known {
			t.epochs.Checked++
		} else if owner != route.Owner {
			t.epochs.fail(route.At, "epoch %d of %s has the owners %s and %s", route.Epoch, route.Room, owner, route.Owner)
		}
		owners[epoch{l, route.Epoch}] = route.Owner
		if former := newest[l]; route.Epoch > former.Epoch {
			newest[l] = route
			t.moves[route.Room] = append(t.moves[route.Room], move{route.At, former.Owner, route.Owner})
		}
	}
}

func (t *trial) oneOwner() *Check { return t.epochs }

// ownerAt is the newest owner of a room that anyone had been told of.
func (t *trial) ownerAt(room string, at record.Time) (owner string) {
	for _, m := range t.moves[room] {
		if m.at <= at {
			owner = m.to
		}
	}
	return owner
}

func (t *trial) movesIn(room string, span record.Span) []move {
	return slices.DeleteFunc(slices.Clone(t.moves[room]), func(m move) bool { return m.from == "" || m.at < span.From || m.at > span.To })
}

func (t *trial) ownersIn(room string, span record.Span) []string {
	owners := []string{t.ownerAt(room, span.From)}
	for _, m := range t.movesIn(room, span) {
		owners = append(owners, m.to)
	}
	return owners
}

// eachLessonAlone visits each timed lesson with each fault that it met alone.
func (t *trial) eachLessonAlone(visit func(room string, f record.Fault)) {
	for _, f := range t.Faults {
		for room := range t.moves {
			if f.Alone(room) && slices.ContainsFunc(t.Stays, func(s record.Stay) bool { return s.Room == room && s.Overlaps(f.Span) }) {
				visit(room, f)
			}
		}
	}
}

// fewMoves wants a room to move only a few times for one fault.
func (t *trial) fewMoves() *Check {
	c := &Check{Name: "moves", Unit: "lessons under one fault", optional: true}
	most := 0
	t.eachLessonAlone(func(room string, f record.Fault) {
		c.Checked++
		moves := t.movesIn(room, f.Span)
		most = max(most, len(moves))
		switch unforced := slices.DeleteFunc(slices.Clone(moves), t.stallMayExplain); {
		case len(unforced) > mostMoves:
			c.fail(f.From, "%s moved %d times (%s)", room, len(moves), f.Blows[0].Step)
		case len(moves) > mostMoves:
			t.doubt("%s moved %d times (%s), but the audit was stalled", room, len(moves), f.Blows[0].Step)
		}
	})
	c.Note = fmt.Sprintf("; at most %d", most)
	return c
}

// bystanders wants a lesson on a sound relay neither to move nor to fall silent for another relay's fault.
// It may move to even the load out, if nobody hears that.
func (t *trial) bystanders() *Check {
	c := &Check{Name: "bystanders", Unit: "lessons on a sound relay", optional: true}
	t.eachLessonAlone(func(room string, f record.Fault) {
		// One that the fault before has only just moved may still be resuming.
		if f.Hit(t.ownerAt(room, f.From)) || f.Hurried && len(t.movesIn(room, record.Span{From: f.From - ResumeLimit, To: f.From + drainTime})) > 0 {
			return
		}
		c.Checked++
		for _, m := range t.movesIn(room, f.Span) {
			if f.Hit(m.from) {
				break
			}
			if !t.evensOut(m) || t.overshoots(m) || m.to == f.Culprit && m.at > f.From+drainTime && m.at < cmp.Or(f.Cured, never) {
				t.failUnlessStalled(c, t.stallMayExplain(m), m.at, "%s left %s for %s at %.3fs (%s)", room, m.from, m.to, m.at.Seconds(), f.Blows[0].Step)
				return
			}
		}
		if name, g, found := t.silence(room, record.Span{From: f.From - drainTime, To: f.To}); found && !f.Hit(g.last.relay) {
			t.failUnlessStalled(c, g.next.at-g.last.at-t.stalled(g.span()) <= noticeable, g.last.at, "%v for %v on %s (%s)", name, (g.next.at - g.last.at).Round(time.Millisecond), g.last.relay, f.Blows[0].Step)
		}
	})
	return c
}

// silence finds a sound that had been playing, and stopped for a noticeable time within span.
func (t *trial) silence(room string, span record.Span) (feed, gap, bool) {
	for name, showings := range t.feeds {
		if name.to.Room != room || name.kind != record.Audio {
			continue
		}
		for _, g := range gaps(showings[1:], noticeable) {
			if g.next.at-g.last.at > noticeable && span.Holds(record.Span{From: g.last.at, To: g.last.at + noticeable}) {
				return name, g, true
			}
		}
	}
	return feed{}, gap{}, false
}

// evensOut reports whether the relay that a room left had lately had a third more streams than the one that took it. The docs
// ask for 15 s of that before the first move, or 5 s if it comes to twice as many. The audit learns of moves a little late, and so allows a second less.
func (t *trial) evensOut(m move) bool {
	const lately, short, long, step = 5 * time.Second, 4 * time.Second, 14 * time.Second, 50 * time.Millisecond
	var uneven, unevenOfLate time.Duration
	doubled := false
	for at := m.at - 1; at > m.at-lately-long && (uneven > 0 || at > m.at-lately); at -= step {
		if from, to := t.streamsOn(m.from, at), t.streamsOn(m.to, at); from > 0 && 3*from >= 4*to {
			if uneven, doubled = uneven+step, doubled || from >= 2*to; at > m.at-lately-short {
				unevenOfLate = uneven
			}
		}
	}
	return unevenOfLate >= short && (doubled || uneven >= long)
}

// overshoots reports whether the rooms that went the same way at about that time left the load as uneven as it was, the other way round.
// Each of a herd's moves would even it out alone.
func (t *trial) overshoots(m move) bool {
	const together, lately, step = time.Second, 5 * time.Second, 50 * time.Millisecond
	var herd []string
	for room := range t.moves {
		if slices.ContainsFunc(t.movesIn(room, record.Span{From: m.at - together, To: m.at + together}), func(other move) bool { return other.from == m.from && other.to == m.to }) {
			herd = append(herd, room)
		}
	}
	for at := m.at - 1; at > m.at-lately; at -= step {
		moved, streams := 0, t.streamsOf(at)
		for _, room := range herd {
			moved += streams[room]
		}
		if moved < t.streamsOn(m.from, at)-t.streamsOn(m.to, at) {
			return false
		}
	}
	return len(herd) > 1
}

func (t *trial) streamsOn(relay string, at record.Time) (streams int) {
	for room, count := range t.streamsOf(at) {
		if t.ownerAt(room, at) == relay {
			streams += count
		}
	}
	return streams
}

// streamsOf is each room's load as docs/cluster.md counts it.
func (t *trial) streamsOf(at record.Time) map[string]int {
	members := map[string]int{}
	for name, writes := range t.writes {
		if latest := possible(writes, record.Span{From: at, To: at}); latest[len(latest)-1].Value.Name != "" {
			members[name.room]++
		}
	}
	for room, count := range members {
		members[room] = max(2, count*(count-1))
	}
	return members
}

// drained wants a relay that drains to give its lessons up. One that kept them would pass every other check.
func (t *trial) drained() *Check {
	c := &Check{Name: "drained", Unit: "reads of a lesson after a drain", optional: true}
	for _, drain := range t.Drains {
		due := record.Span{From: drain.From + drainLimit, To: drain.To}
		for _, read := range t.Reads {
			timed := func(s record.Stay) bool { return s.Room == read.Room && s.Holds(drain.Span) }
			if due.Holds(read.Span) && slices.ContainsFunc(t.Stays, timed) && !t.overlapped(read.Room, drain.Span) {
				if c.Checked++; read.Owner == drain.Node {
					c.fail(read.From, "%s still owns %s after %v of its drain", read.Owner, read.Room, read.From-drain.From)
				}
			}
		}
	}
	return c
}
