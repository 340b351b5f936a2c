package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// ResumeLimit is the promised time from a fault until everything plays again.
	ResumeLimit = 3 * time.Second
	// drainTime is how long what was on its way at a fault may still be played.
	drainTime = 500 * time.Millisecond
	// Loss can freeze a picture on a sound relay, and no promise bounds that. One that stays frozen for longer is stuck.
	longestFreeze = 10 * time.Second
	// inARow is how soon after two moves a third fault has only a stated rate.
	inARow = 10 * time.Second
)

// clock says from when a gap's 3 s count, and why.
type clock struct {
	from record.Time
	step string
	// hit says that a fault had hit the relay, and hurried that clients had no time to prepare for it.
	hit, hurried bool
	// cold says that the feed had no time limit until the cluster was whole.
	cold bool
}

// clockFor starts at the blow that stopped the feed, or else at the last thing played. A new fault on the room's owner starts
// it again, and overlapping faults hold it until the cluster is whole. Neither excuses what was already late.
func (t *trial) clockFor(g gap, room string) clock {
	c := clock{from: g.last.at, step: "no known fault"}
	for _, f := range t.Faults {
		if !f.Overlaps(g.span()) {
			continue
		}
		hit := f.Hit(g.last.relay) || slices.ContainsFunc(t.ownersIn(room, g.span()), f.Hit)
		for i, blow := range f.Blows {
			stopped := (blow.At-g.last.at).Abs() <= drainTime && c.from == g.last.at
			struckAgain := i == 0 && blow.At > c.from && (f.Hit(t.ownerAt(room, blow.At)) || c.from == g.last.at)
			if !hit || blow.At > min(g.next.at, c.from+ResumeLimit) {
				break
			}
			if stopped || struckAgain {
				c.from = blow.At
			}
			c.step, c.hit, c.hurried = blow.Step, true, c.hurried || f.Hurried || i > 0
		}
		// Without a quorum no room fails over, but one on a sound relay goes on.
		since := never
		if slices.Contains(f.Torn, room) {
			since = f.From
		} else if f.Overlap != 0 && hit {
			since = f.Overlap
		}
		if since <= min(g.next.at, c.from+ResumeLimit) {
			c.from, c.step, c.cold = max(c.from, f.To), "after overlapping faults", true
		}
	}
	return c
}

// canRepair reports whether the room's budget was all along one under which pictures are promised.
func (t *trial) canRepair(room string, span record.Span) bool {
	least := record.DefaultBudget
	return !slices.ContainsFunc(possible(t.writes[register{room, record.BudgetKey}], span), func(w record.Write) bool {
		return w.Value.Budget.Ratio < least.Ratio || w.Value.Budget.Burst < least.Burst || w.Value.Budget.MaxAgeMS < least.MaxAgeMS
	})
}

// resume looks at every gap in every feed, so it also finds those that no known fault explains.
// It takes the feeds to or from direct clients, or else the others.
func (t *trial) resume(check string, direct bool) *Check {
	c := &Check{Name: check, Unit: "feeds", optional: direct}
	var times []time.Duration
	var freezes, third int
	for name, showings := range t.feeds {
		if name.direct != direct {
			continue
		}
		if len(t.Faults) == 0 || whole(showings).Overlaps(record.Span{From: t.Faults[0].From, To: never}) {
			c.Checked++
		}
		var resuming record.Time // Until then, a freeze is part of a failover.
		for _, g := range gaps(showings, ResumeLimit-drainTime) {
			room, picture := name.to.Room, name.kind == record.Video
			clock := t.clockFor(g, room)
			took := g.next.at - clock.from
			if direct && (clock.hurried || clock.cold) || picture && !t.canRepair(room, g.span()) {
				continue
			}
			if g.moved() && !t.overlapped(room, g.span()) {
				times, resuming = append(times, took), clock.from+ResumeLimit
			}
			switch {
			case took <= ResumeLimit:
			case picture && !g.moved() && !clock.hit && g.last.at >= resuming && took <= longestFreeze && g.next.relay != "":
				freezes++
			case clock.hurried && len(t.movesIn(room, record.Span{From: clock.from - inARow, To: clock.from})) >= 2:
				third++
			case took-t.stalled(g.span())-within(t.Crowded, g.span()) <= ResumeLimit:
				t.doubt("%v for %v, but the audit's machine fell behind", name, took.Round(time.Millisecond))
			default:
				c.fail(clock.from, "%v for %v (%s to %s; %s)", name, took.Round(time.Millisecond), cmp.Or(g.last.relay, "its start"), cmp.Or(g.next.relay, "its end"), clock.step)
			}
		}
	}
	c.Note = fmt.Sprintf("; %d changed relay", len(times))
	if len(times) > 0 {
		slices.Sort(times)
		c.Note += fmt.Sprintf(", median %.2f s, worst %.2f s", times[len(times)/2].Seconds(), times[len(times)-1].Seconds())
	}
	c.Note += fmt.Sprintf("; %d late after two moves in a row; %d long freezes on a sound relay", third, freezes)
	return c
}

// overlapped reports whether a room met more than one fault at a time within span.
func (t *trial) overlapped(room string, span record.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Overlaps(span) && !f.Alone(room) })
}
