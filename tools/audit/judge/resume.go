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
	// stuck is a gap too long to be put down to loss on the link.
	stuck = 10 * time.Second
	// inARow is how soon after two moves a third fault can find no connection ready.
	inARow = 10 * time.Second
	// burstOfLoss is the bytes of the three packets of video that a link loses in a row, on average.
	burstOfLoss = 3 * 1200
)

// clock says from when a gap's 3 s count, and why.
type clock struct {
	from record.Time
	step string
	// hit says that a fault had hit the relay, and hurried that clients had no time to prepare for it.
	hit, hurried bool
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
		switch {
		case slices.Contains(f.Torn, room):
			since = f.From
		case f.Overlap != 0 && hit:
			since = f.Overlap
		}
		if since <= min(g.next.at, c.from+ResumeLimit) {
			c.from, c.step = max(c.from, f.To), "after the cluster was whole"
		}
	}
	return c
}

// canRepair reports whether the room's budget could all along repair what a viewer's link loses: a ratio that pays for it,
// a burst as large as one of loss, and the time for a second try. The default can on every timed link.
func (t *trial) canRepair(viewer record.Person, span record.Span) bool {
	link := t.Stays[slices.IndexFunc(t.Stays, func(s record.Stay) bool { return s.Person == viewer })]
	return link.Loss == 0 || !slices.ContainsFunc(possible(t.writes[register{viewer.Room, record.BudgetKey}], span), func(w record.Write) bool {
		budget := w.Value.Budget
		return budget.Ratio < link.Loss || budget.Burst < burstOfLoss || time.Duration(budget.MaxAgeMS)*time.Millisecond < 4*link.Delay
	})
}

// resume looks at every gap in every feed, so it also finds those that no known fault explains.
func (t *trial) resume() *Check {
	c := &Check{Name: "resume", Unit: "feeds"}
	var times []time.Duration
	for name, showings := range t.feeds {
		if len(t.Faults) == 0 || whole(showings).Overlaps(record.Span{From: t.Faults[0].From, To: never}) {
			c.Checked++
		}
		var resuming record.Time // Until then, a freeze is part of a failover.
		for _, g := range gaps(showings, ResumeLimit-drainTime) {
			room, picture := name.to.Room, name.kind == record.Video
			clock := t.clockFor(g, room)
			took := g.next.at - clock.from
			if g.moved() && !t.overlapped(room, g.span()) {
				times, resuming = append(times, took), clock.from+ResumeLimit
			}
			unrepaired, resume := picture && !t.canRepair(name.to, g.span()), g.moved() || clock.hit || g.last.at < resuming
			if unrepaired && !resume {
				continue // The budget binds first, and nothing has failed.
			}
			// An open bug takes a gap of its kind.
			blamed := c
			switch {
			case unrepaired:
				blamed = t.open.smallBudget
			case took > stuck:
			case picture && !resume && g.next.relay != "":
				blamed = t.open.freezes
			case clock.hurried && len(t.movesIn(room, record.Span{From: clock.from - inARow, To: clock.from})) >= 2:
				blamed = t.open.inARow
			}
			if blamed != c {
				blamed.Checked++
			}
			if took > ResumeLimit {
				t.failUnlessStalled(blamed, took-t.stalled(g.span()) <= ResumeLimit, clock.from, "%v for %v (%s to %s; %s)",
					name, took.Round(time.Millisecond), cmp.Or(g.last.relay, "its start"), cmp.Or(g.next.relay, "its end"), clock.step)
			}
		}
	}
	c.Note = fmt.Sprintf("; %d changed relay", len(times))
	if len(times) > 0 {
		slices.Sort(times)
		c.Note += fmt.Sprintf(", median %.2f s, worst %.2f s", times[len(times)/2].Seconds(), times[len(times)-1].Seconds())
	}
	return c
}

// overlapped reports whether a room met more than one fault at a time within span.
func (t *trial) overlapped(room string, span record.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Overlaps(span) && !f.Alone(room) })
}
