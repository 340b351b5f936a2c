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
)

// feed is what one person gets of another.
type feed struct {
	to, from record.Person
	kind     record.Kind
}

func (f feed) String() string {
	return fmt.Sprintf("%v had no %s of %s", f.to, []string{"sound", "picture"}[f.kind], f.from.Member)
}

type showing struct {
	at    record.Time
	relay string
}

func (t *trial) isDirect(f feed) bool {
	return slices.Contains(t.Direct, f.to) || slices.Contains(t.Direct, f.from)
}

// feeds gives what each regular or visitor played of every other, between two marks for the time in which both were there.
// What a visitor sends is timed only once it has been played, and never with a direct client.
func (t *trial) feeds() map[feed][]showing {
	stays := slices.Clone(t.Visits)
	for _, regular := range t.Regulars {
		stays = append(stays, record.Visit{Person: regular, Span: t.Measured})
	}
	feeds := map[feed][]showing{}
	for _, to := range stays {
		for _, from := range stays {
			for _, kind := range []record.Kind{record.Audio, record.Video} {
				name, visiting := feed{to.Person, from.Person, kind}, cmp.Or(to.Relay, from.Relay)
				if to.Room == from.Room && to != from && to.Overlaps(from.Span) &&
					!slices.Contains(t.Muted, record.Track{Person: from.Person, Kind: kind}) && (visiting == "" || !t.isDirect(name)) {
					feeds[name] = []showing{{max(to.From, from.From), visiting}, {at: min(to.To, from.To)}}
				}
			}
		}
	}
	begun := map[feed]bool{}
	for _, session := range t.Sessions {
		for _, play := range session.Played {
			source := t.sources[play.SSRC]
			if source == nil {
				continue
			}
			name := feed{session.Person, source.Person, play.Kind}
			switch marks := feeds[name]; {
			case marks == nil || play.At >= marks[1].at:
			case play.At <= marks[0].at:
				begun[name] = true
			default:
				feeds[name] = append(marks, showing{play.At, session.Relay})
			}
		}
	}
	for name, showings := range feeds {
		slices.SortFunc(showings, func(a, b showing) int { return cmp.Compare(a.at, b.at) })
		if !begun[name] && !slices.Contains(t.Regulars, name.from) {
			feeds[name] = showings[1:]
		}
	}
	return feeds
}

// ownerAt is the newest owner of a room that anyone had been told of.
func (t *trial) ownerAt(room string, at record.Time) string {
	var newest record.Route
	for _, route := range t.Routes {
		if route.Room == room && route.At <= at && route.Epoch > newest.Epoch {
			newest = route
		}
	}
	return newest.Owner
}

// cause finds the fault behind a gap in what a relay sent, and the time from which the 3 s count.
func (t *trial) cause(gap record.Span, room, relay string) (fault record.Fault, from record.Time) {
	from = gap.From
	for _, f := range t.Faults {
		if !f.Overlaps(gap) {
			continue
		}
		if fault.Double || fault.Kind != "" && f.From-from > ResumeLimit {
			break // A later fault excuses nothing that was already late.
		}
		if fault.Kind != "" && fault.Node == relay && f.From-gap.From > drainTime && (!f.Hurried || f.Node != t.ownerAt(room, f.From)) {
			break // Nor does it restart the clock for a feed that its own relay's fault had stopped, unless it hit the next owner.
		}
		if fault = f; f.From > gap.From-drainTime {
			from = f.From
		}
	}
	return fault, from
}

// gap is a pause in a feed, and the relays that played before and after it.
type gap struct{ last, next showing }

func (g gap) span() record.Span { return record.Span{From: g.last.at, To: g.next.at} }

func (g gap) moved() bool {
	return g.last.relay != g.next.relay && g.last.relay != "" && g.next.relay != ""
}

// gaps gives a feed's changes of relay and its long pauses. One that was too long before any fault came
// is given twice, first up to that fault, which must not excuse it.
func (t *trial) gaps(showings []showing) (gaps []gap) {
	for i, next := range showings[1:] {
		whole := gap{showings[i], next}
		if !whole.moved() && next.at-whole.last.at < ResumeLimit-drainTime {
			continue
		}
		first := slices.IndexFunc(t.Faults, func(f record.Fault) bool { return f.Overlaps(whole.span()) })
		if first >= 0 && t.Faults[first].From-whole.last.at > ResumeLimit {
			gaps = append(gaps, gap{whole.last, showing{t.Faults[first].From - 1, cmp.Or(whole.last.relay, next.relay)}})
		}
		gaps = append(gaps, whole)
	}
	return gaps
}

// resume looks at every gap in every feed, so it also finds those that no known fault explains.
// It takes the feeds to or from direct clients, or else the others.
func (t *trial) resume(check string, direct bool) *Check {
	c := &Check{Name: check, Unit: "feeds that changed relay"}
	var times []time.Duration
	freezes, missed := 0, map[record.Fault]bool{}
	for name, showings := range t.feeds() {
		if t.isDirect(name) != direct {
			continue
		}
		var resuming record.Time // Until then, a freeze is part of a failover.
		for _, g := range t.gaps(showings) {
			fault, from := t.cause(g.span(), name.to.Room, g.last.relay)
			if spared := fault.Spared != "" && fault.Spared == g.last.relay; fault.Double && !spared {
				continue
			}
			if direct && slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Hurried && f.Overlaps(g.span()) && f.From-from <= ResumeLimit }) {
				continue
			}
			took := g.next.at - from
			if g.moved() {
				times, resuming = append(times, took), from+ResumeLimit
			}
			copied := t.hitByCopy(g.last.relay, g.span())
			switch {
			case took <= ResumeLimit:
			case name.kind == record.Video && !g.moved() && fault.Node != g.last.relay && !copied && g.last.at >= resuming && g.next.relay != "":
				freezes++ // Loss can freeze a picture on a sound relay, and no promise bounds that.
			case took-t.stalled(g.span()) <= ResumeLimit:
				t.doubt("%v for %v, but the audit was stalled", name, took)
			default:
				missed[fault] = true
				why := "no known fault"
				if copied {
					why = "a pause to copy a disk"
				}
				c.fail(from, "%v for %v (%s to %s; %s)", name, took.Round(time.Millisecond), g.last.relay, g.next.relay, cmp.Or(fault.Kind, why))
			}
		}
	}
	delete(missed, record.Fault{})
	if c.Checked = len(times); c.Checked > 0 {
		slices.Sort(times)
		at := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() }
		c.Note = fmt.Sprintf("; median %.2f s, 99%% %.2f s, worst %.2f s; late after %d of %d faults; %d long freezes on a sound relay",
			at(50), at(99), at(100), len(missed), len(t.Faults), freezes)
	}
	return c
}
