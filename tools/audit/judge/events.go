package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// attendanceWithin is how exact its times are promised to be.
const attendanceWithin = 3 * time.Second

// told is a lesson, or one member's stay in it, that some event has named.
type told struct {
	room, member string
	from         record.Time
}

// Events checks that each lesson and each stay has all of its events once, and that the stays hold whoever was sent media.
// A rebuild may lose those that no event had named by its backup.
func Events(r *record.Record) *Check {
	c := &Check{Name: "events", Unit: "stays and lessons", optional: !r.EventsDue}
	if !r.EventsDue {
		return c
	}
	bodies, types, until := map[string]string{}, map[told][]string{}, map[told]record.Time{}
	sinceRebuild, named := map[string]bool{}, map[told]record.Time{}
	var rebuilt record.Time
	for _, rebuild := range r.Rebuilds {
		rebuilt = rebuild.To
	}
	for _, e := range r.Events {
		firstSinceRebuild := e.At > rebuilt && !sinceRebuild[e.ID]
		sinceRebuild[e.ID] = e.At > rebuilt
		if body, repeated := bodies[e.ID]; repeated {
			// A restore ends a lesson as of its backup, and the earlier store may have ended it a moment later.
			restored := firstSinceRebuild && e.Timestamp.Sub(r.Began.Round(0)) < rebuilt && e.Type != "lesson.started" && e.Type != "member.joined"
			if body != e.Body && !restored {
				c.fail(e.At, "%s was both %s and %s", e.ID, body, e.Body)
			}
			bodies[e.ID] = e.Body
			continue
		}
		bodies[e.ID] = e.Body
		name := func(member string, from time.Time) told {
			what := told{e.Data.Room, member, from.Sub(r.Began.Round(0))}
			types[what], named[what] = append(types[what], e.Type), cmp.Or(named[what], e.At)
			return what
		}
		switch e.Type {
		case "member.left":
			until[name(e.Data.Member, e.Data.Stay.From)] = e.Data.Stay.Until.Sub(r.Began.Round(0))
		case "lesson.ended":
			if !e.Data.Further {
				name("", e.Data.Started)
			}
			for _, m := range e.Data.Attendance.Members {
				for _, stay := range m.Stays {
					name(m.ID, stay.From)
				}
			}
		case "report.ready":
			name("", e.Data.Started)
		default:
			name(e.Data.Member, e.Timestamp)
		}
	}
	for what, got := range types {
		want := []string{"lesson.ended", "member.joined", "member.left"}
		if what.member == "" {
			want = []string{"lesson.ended", "lesson.started", "report.ready"}
		}
		if slices.Sort(got); !mayBeLost(r, record.Span{From: what.from, To: named[what]}) {
			if c.Checked++; !slices.Equal(got, want) {
				c.fail(what.from, "%s/%s began, and has the events %v", what.room, what.member, got)
			}
		}
	}
	checkArrivals(c, r, until)
	return c
}

// mayBeLost reports whether a rebuild came between the start of something and the time by which it was certainly stored.
func mayBeLost(r *record.Record, unstored record.Span) bool {
	return slices.ContainsFunc(r.Rebuilds, unstored.Overlaps)
}

// checkArrivals takes the first media of each device. Later it may be served by a former owner, of which the cluster knows nothing.
func checkArrivals(c *Check, r *record.Record, until map[told]record.Time) {
	first := map[record.Person]record.Time{}
	for _, s := range r.Sessions {
		if at, known := first[s.Person]; len(s.Played) > 0 && (!known || s.Played[0].At < at) {
			first[s.Person] = s.Played[0].At
		}
	}
	for person, at := range first {
		billed := false
		for stay, end := range until {
			billed = billed || stay.room == person.Room && stay.member == person.Member && stay.from-attendanceWithin < at && at < end+attendanceWithin
		}
		if !billed && !mayBeLost(r, record.Span{From: person.Since, To: at + attendanceWithin}) {
			c.fail(at, "%v played media, and no stay holds that", person)
		}
	}
}
