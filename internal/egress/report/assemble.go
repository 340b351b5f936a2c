package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// lessonGap without an entry parts two lessons.
	lessonGap = 10 * time.Minute
	// maxSamples for each member keep half an hour whole, and a full class's report under 5 MB.
	maxSamples = 900
)

// choose groups parts into lessons by their names, and completes the period that was asked for.
func choose(names []string, erased time.Time, asked quality.Period) (lessons []quality.Period, chosen quality.Period) {
	type span struct {
		quality.Period
		samples int
	}
	spans := make([]span, len(names))
	for i, name := range names {
		if spans[i].Period, spans[i].samples, _ = parseName(name); spans[i].From.Before(erased) && isUnstamped(stampOf(name)) {
			spans[i].From = erased.UTC()
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return a.From.Compare(b.From) })
	lessons = []quality.Period{}
	latest := -1 // that anyone got into: a refusal on the next day must not hide it
	for _, s := range spans {
		if n := len(lessons); n == 0 || s.From.Sub(lessons[n-1].Until) > lessonGap || s.Until.Sub(lessons[n-1].From) > quality.MaxPeriod {
			lessons = append(lessons, s.Period)
		} else if s.Until.After(lessons[n-1].Until) {
			lessons[n-1].Until = s.Until
		}
		if s.samples > 0 {
			latest = len(lessons) - 1
		}
	}
	switch {
	case len(lessons) == 0 || !asked.From.IsZero():
		return lessons, asked
	case latest < 0:
		return lessons, lessons[len(lessons)-1]
	}
	return lessons, lessons[latest]
}

// selection is what a reader wants: a period, or a lesson.
type selection struct {
	period quality.Period
	lesson room.Millis
}

// excludes reports whether a file is of another lesson.
func (s selection) excludes(name string) bool {
	lesson := stampOf(name).Lesson
	return s.lesson != 0 && lesson != 0 && lesson != s.lesson
}

// cover returns the period, widened to all of the lesson's parts as far as one report may go.
func (s selection) cover(names []string) quality.Period {
	if s.lesson == 0 {
		return s.period
	}
	whole := s.period
	if whole.From.IsZero() {
		whole = quality.Around(s.lesson.Time(), s.lesson.Time())
	}
	for _, name := range names {
		if covers, _, _ := parseName(name); stampOf(name).Lesson == s.lesson {
			whole.From = slices.MinFunc([]time.Time{whole.From, covers.From}, time.Time.Compare)
			whole.Until = slices.MaxFunc([]time.Time{whole.Until, covers.Until}, time.Time.Compare)
		}
	}
	whole.Until = whole.From.Add(min(whole.Until.Sub(whole.From), quality.MaxPeriod))
	return whole
}

// assemble merges parts, which may overlap, and names those that it cannot read.
func assemble(files map[string][]byte, period quality.Period, wanted selection, erased Erased) (members []quality.Member, unreadable []string) {
	var parts []*part
	for name, data := range files {
		if p, err := decode(data); err != nil {
			unreadable = append(unreadable, name)
		} else if p = p.after(erased); p != nil {
			parts = append(parts, p)
		}
	}
	slices.SortFunc(parts, func(a, b *part) int { return a.From.Compare(b.From) })
	members = []quality.Member{}
	maxAgeMS, heard, certain := 0, map[string]time.Time{}, map[string]bool{}
	dropPoorerCopies(parts)
	borders := period
	if len(parts) > 0 && parts[0].From.Equal(period.From) { // a listed lesson begins with its first entry, which may be the end of a sample
		borders.From = period.From.Add(-lessonGap)
	}
	for _, p := range parts {
		if p.keepOnly(period); p.Lesson == 0 && wanted.lesson != 0 {
			p.keepOnly(wanted.period)
		}
		maxAgeMS = cmp.Or(p.MaxAgeMS, maxAgeMS)
		for _, some := range p.Members {
			m := memberIn(&members, some.Person)
			certain[m.ID] = certain[m.ID] || p.Lesson != 0
			m.Samples, m.Events = append(m.Samples, some.Samples...), append(m.Events, some.Events...)
			if at := cmp.Or(p.Heard[m.ID], p.Until); at.After(heard[m.ID]) {
				heard[m.ID] = at
			}
		}
	}
	for i, m := range members {
		m.Events = distinctEvents(m.Events)
		if dropOutdated(&m); wanted.lesson != 0 && !certain[m.ID] {
			dropOtherLessons(&m, wanted.period.Lesson(), heard[m.ID])
		}
		if m.Samples = distinctSamples(m.Samples); wanted.lesson == 0 && !wanted.period.From.IsZero() {
			m.Samples = cutTo(borders, m.Samples)
		}
		members[i] = m
	}
	members = slices.DeleteFunc(members, func(m quality.Member) bool { return len(m.Samples)+len(m.Events) == 0 })
	// Tutors come first, then students, then observers and assistants.
	slices.SortFunc(members, func(a, b quality.Member) int { return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(a.ID, b.ID)) })
	quality.Diagnose(members, maxAgeMS)
	for i, m := range members {
		members[i].Samples = quality.Thin(m.Samples, maxSamples)
	}
	return members, unreadable
}

// cutTo leaves a period its share of the samples on its borders, so that adjoining reports add up.
func cutTo(period quality.Period, samples []quality.Sample) []quality.Sample {
	samples = slices.DeleteFunc(samples, func(s quality.Sample) bool {
		return s.DurationMS > 0 && (!s.Time.After(period.From) || !s.Start().Before(period.Until))
	})
	for i, s := range samples {
		samples[i] = s.Until(period.Until).Since(period.From)
	}
	return samples
}

// dropPoorerCopies drops the samples of version 0.5 that another part has in full. A partner of that version left out the fields that it did not know.
func dropPoorerCopies(parts []*part) {
	richer := map[string][]quality.Sample{}
	for _, p := range parts {
		for _, m := range p.Members {
			for _, s := range m.Samples {
				if s.Waiting || s.NotSentTo != "" {
					richer[m.ID] = append(richer[m.ID], s)
				}
			}
		}
	}
	for _, p := range parts {
		for i, m := range p.Members {
			p.Members[i].Samples = slices.DeleteFunc(m.Samples, func(s quality.Sample) bool {
				return p.Heard == nil && slices.ContainsFunc(richer[m.ID], func(full quality.Sample) bool {
					return full.Relay == s.Relay && !s.Time.After(full.Time) && s.Time.After(full.Start())
				})
			})
		}
	}
}

// dropOtherLessons drops a member's connections that ended before a lesson, or began after it.
func dropOtherLessons(m *quality.Member, lesson quality.Period, lastHeard time.Time) {
	drop := func(outside func(time.Time) bool) {
		m.Samples = slices.DeleteFunc(m.Samples, func(s quality.Sample) bool { return outside(s.Time) })
		m.Events = slices.DeleteFunc(m.Events, func(e quality.Event) bool { return outside(e.Time) })
	}
	heardLater := lastHeard.After(lesson.Until)
	for _, e := range slices.Clone(m.Events) {
		if e.Type == quality.Left && e.Time.Before(lesson.From) {
			drop(func(at time.Time) bool { return !at.After(e.Time) })
		} else if e.Type == quality.Joined && e.Time.After(lesson.Until) && heardLater {
			drop(func(at time.Time) bool { return !at.Before(e.Time) })
		}
	}
	// A join that fails is noted only when it is given up.
	wasThere := len(m.Samples) > 0 && !m.Samples[0].Start().After(lesson.Until) || slices.ContainsFunc(m.Events, func(e quality.Event) bool {
		return !e.Time.Before(lesson.From) && (!heardLater || !e.Time.After(lesson.Until))
	})
	if !wasThere {
		m.Samples, m.Events = nil, nil
	}
}

// dropOutdated drops what a relay saw after the member had gone to another. One that is cut off takes that for silence, and then for a leave.
func dropOutdated(m *quality.Member) {
	arrivals := slices.DeleteFunc(slices.Clone(m.Events), func(e quality.Event) bool { return e.Type != quality.Joined && e.Type != quality.Moved })
	elsewhere := func(relay string, at time.Time) bool {
		next, _ := slices.BinarySearchFunc(arrivals, at.Add(time.Millisecond), func(e quality.Event, at time.Time) int { return e.Time.Compare(at) })
		return next > 0 && arrivals[next-1].Relay != relay
	}
	// One who is alone gets no media, and one who has moved keeps the old path alive. Only the other relay tells them apart.
	all := slices.Clone(m.Samples)
	isServed := func(s quality.Sample) bool {
		return s.SilentMS == 0 && (s.MediaBps > 0 || !slices.ContainsFunc(all, func(other quality.Sample) bool {
			isHeard := other.Relay != s.Relay && other.SilentMS < other.DurationMS
			return isHeard && other.Time.After(s.Start()) && other.Start().Before(s.Start().Add(quality.SampleEvery))
		}))
	}
	stayed := map[string]time.Time{} // by relay: an arrival was lost, or the room moved without the member
	for _, s := range m.Samples {
		if elsewhere(s.Relay, s.Start()) && s.Time.After(stayed[s.Relay]) && isServed(s) {
			stayed[s.Relay] = s.Time
		}
	}
	m.Samples = slices.DeleteFunc(m.Samples, func(s quality.Sample) bool {
		return elsewhere(s.Relay, s.Time) && (!isServed(s) || s.Time.After(stayed[s.Relay]))
	})
	m.Events = slices.DeleteFunc(m.Events, func(e quality.Event) bool { return e.Type == quality.Left && elsewhere(e.Relay, e.Time) })
}

// distinctSamples leaves one sample for any time. A relay and its partner may have merged calm ones in different ways.
func distinctSamples(all []quality.Sample) []quality.Sample {
	slices.SortFunc(all, func(a, b quality.Sample) int { return cmp.Or(a.Time.Compare(b.Time), b.DurationMS-a.DurationMS) })
	kept := []quality.Sample{}
	for _, s := range all {
		if n := len(kept); n > 0 {
			fresh := int(s.Time.Sub(kept[n-1].Time).Milliseconds())
			if fresh == 0 {
				continue
			}
			if overlap := s.DurationMS - fresh; overlap > int(quality.SampleEvery.Milliseconds())/4 {
				s = s.Since(kept[n-1].Time)
			}
		}
		kept = append(kept, s)
	}
	return kept
}

func distinctEvents(all []quality.Event) []quality.Event {
	slices.SortStableFunc(all, func(a, b quality.Event) int { return a.Time.Compare(b.Time) })
	kept, seen := []quality.Event{}, map[quality.Event]bool{}
	for _, e := range all {
		if !seen[e] {
			kept, seen[e] = append(kept, e), true
		}
	}
	return kept
}
