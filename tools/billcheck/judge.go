package main

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/lab/bench"
)

// These are the manual's figures.
const (
	accuracy   = 3 * time.Second
	longestGap = 15 * time.Second
)

// delivery is one line of tools/sink.
type delivery struct {
	Came  time.Time
	ID    string
	Event event
}

type event struct {
	Type      string
	Timestamp time.Time
	Data      apiclient.EventData
}

type verdict struct {
	people, events, repeats, further int
	billed                           time.Duration
	delays                           []time.Duration
	wrong                            map[string][]string // the cases of each kind
}

func (v *verdict) find(kind, format string, args ...any) {
	v.wrong[kind] = append(v.wrong[kind], fmt.Sprintf(format, args...))
}

type seat struct{ room, member string }

// judge adds up the bills as the manual's receiver does.
func judge(people []bench.Presence, deliveries []delivery) *verdict {
	v := &verdict{people: len(people), wrong: map[string][]string{}}
	visits, lessons := map[seat][]apiclient.Stay{}, map[string]int{}
	for _, e := range v.withoutRepeats(deliveries) {
		if e.Type != "lesson.ended" {
			continue
		}
		if e.Data.Further {
			v.further++
		} else {
			lessons[e.Data.Room]++
		}
		for _, m := range e.Data.Attendance.Members {
			s := seat{e.Data.Room, m.ID}
			visits[s] = append(visits[s], m.Stays...)
		}
	}
	steady := map[string]bool{} // rooms that nobody can have been away from for long
	for _, p := range people {
		s := seat{p.Room, p.Member}
		v.checkPerson(p, visits[s])
		delete(visits, s)
		was, seen := steady[p.Room]
		steady[p.Room] = (was || !seen) && isSteady(p)
	}
	for s := range visits {
		v.find("strangers are billed", "%s", s)
	}
	for room, count := range lessons {
		if count > 1 && steady[room] {
			v.find("classes are split with no gap", "%s, into %d", room, count)
		}
	}
	return v
}

func (v *verdict) withoutRepeats(deliveries []delivery) (events []event) {
	first := map[string]event{}
	for _, d := range deliveries {
		if earlier, repeat := first[d.ID]; !repeat {
			first[d.ID], events = d.Event, append(events, d.Event)
			v.delays = append(v.delays, d.Came.Sub(d.Event.Timestamp))
		} else if v.repeats++; !reflect.DeepEqual(earlier, d.Event) {
			v.find("IDs came with two bodies", "%s", d.ID)
		}
	}
	v.events = len(events)
	return events
}

// isSteady is true of someone who got in promptly, and never went long without a packet either way.
func isSteady(p bench.Presence) bool {
	const long = longestGap - accuracy
	return !p.In.IsZero() && p.In.Sub(p.Dialled) < long && p.Silence < long
}

func (v *verdict) checkPerson(p bench.Presence, visits []apiclient.Stay) {
	slices.SortFunc(visits, func(a, b apiclient.Stay) int { return a.From.Compare(b.From) })
	var billed time.Duration
	for i, visit := range visits {
		billed += visit.Until.Sub(visit.From)
		if i > 0 && visit.From.Before(visits[i-1].Until) {
			v.find("are billed twice for a time", "%s", describe(p, visits))
		}
	}
	v.billed += billed
	if p.In.IsZero() {
		if billed > accuracy {
			v.find("never got in, and are billed", "%s", describe(p, visits))
		}
		return
	}
	// A visit runs from the join, unless its first packet came much later.
	earliest := slices.MaxFunc([]time.Time{p.Dialled, p.In.Add(-longestGap)}, time.Time.Compare)
	surelyUntil := slices.MinFunc([]time.Time{p.Left, p.Heard}, time.Time.Compare)
	latest := slices.MaxFunc([]time.Time{p.Left, p.Heard}, time.Time.Compare)
	if billed-within(visits, earliest.Add(-accuracy), latest.Add(accuracy)) > 0 {
		v.find("are billed for time that they were not there", "%s", describe(p, visits))
	}
	if p.Silence < longestGap-accuracy && within(visits, p.In, surelyUntil) < surelyUntil.Sub(p.In)-accuracy {
		v.find("are not billed for time that they were there", "%s", describe(p, visits))
	}
}

// within is how much of the visits lies in a period.
func within(visits []apiclient.Stay, from, until time.Time) (sum time.Duration) {
	for _, visit := range visits {
		sum += max(0, min(visit.Until.Sub(from), until.Sub(from))-max(visit.From.Sub(from), 0))
	}
	return sum
}

// describe gives times in seconds from the person's first dial.
func describe(p bench.Presence, visits []apiclient.Stay) string {
	at := func(t time.Time) string {
		if t.IsZero() {
			return "never"
		}
		return fmt.Sprintf("%.1f", t.Sub(p.Dialled).Seconds())
	}
	text := &strings.Builder{}
	fmt.Fprintf(text, "%s %s dialled at %s, in %s, left %s, last packet %s, longest silence %v; billed",
		p.Room, p.Member, p.Dialled.Format(time.TimeOnly), at(p.In), at(p.Left), at(p.Heard), p.Silence)
	for _, visit := range visits {
		fmt.Fprintf(text, " %s to %s;", at(visit.From), at(visit.Until))
	}
	return text.String()
}

func (v *verdict) String() string {
	var text strings.Builder
	slices.Sort(v.delays)
	delay := func(percent int) time.Duration {
		return v.delays[(len(v.delays)-1)*percent/100].Round(time.Millisecond)
	}
	fmt.Fprintf(&text, "%d people are billed %.0f s. %d events came, %d of them further bills, and %d repeats.\n",
		v.people, v.billed.Seconds(), v.events, v.further, v.repeats)
	fmt.Fprintf(&text, "An event came %v (median), %v (p99) and %v (longest) after its time.\n", delay(50), delay(99), delay(100))
	for _, kind := range slices.Sorted(maps.Keys(v.wrong)) {
		cases := v.wrong[kind]
		fmt.Fprintf(&text, "WRONG: %d %s, such as:\n  %s\n", len(cases), kind, strings.Join(cases[:min(len(cases), 20)], "\n  "))
	}
	return text.String()
}
