package report

import (
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A stray is an entry that names no lesson: a join that another relay refused, or time before the class came. It goes with the lesson of its time.
// So does a wait or a refusal that names the lesson before, since a relay learns of a lesson's end only after it.

func periodOf(j room.Job) quality.Period {
	return quality.Period{From: j.From.Time(), Until: j.Until.Time()}
}

// straying returns the jobs that may take strays from a part.
func (e Erased) straying(file room.Stamp, covers quality.Period) room.Jobs {
	return slices.DeleteFunc(slices.Clone(e.Jobs), func(j room.Job) bool { return !j.TakesStrays(file) || !periodOf(j).Overlaps(covers) })
}

// dropStrays changes an unpacked part, and reports whether it had any.
func (p *part) dropStrays(jobs room.Jobs) (had bool) {
	held := p.heldUntil()
	takes := func(member string, at time.Time) bool {
		taken := slices.ContainsFunc(jobs, func(j room.Job) bool {
			inEarlier := j.From < p.Lesson && !at.After(held) // a deleted room's job does not know when that ended
			return j.Takes(member) && periodOf(j).Overlaps(quality.Period{From: at, Until: at}) && !inEarlier
		})
		had = had || taken
		return taken
	}
	for i, m := range p.Members {
		for n, s := range m.Samples {
			others := slices.DeleteFunc(strings.Fields(string(s.NotSentTo)), func(id string) bool { return p.Lesson == 0 && takes(id, s.Time) })
			m.Samples[n].NotSentTo = quality.IDs(strings.Join(others, " "))
		}
		all := p.Lesson == 0 || neverGotIn(m)
		p.Members[i].Samples = slices.DeleteFunc(m.Samples, func(s quality.Sample) bool { return (all || s.Waiting) && takes(m.ID, s.Time) })
		p.Members[i].Events = slices.DeleteFunc(m.Events, func(e quality.Event) bool { return (all || e.Type == quality.Refused) && takes(m.ID, e.Time) })
	}
	return had
}

// heldUntil is the last time at which an unpacked part has anyone in its lesson.
func (p *part) heldUntil() (last time.Time) {
	for _, m := range p.Members {
		for _, s := range m.Samples {
			if !s.Waiting && s.Time.After(last) {
				last = s.Time
			}
		}
	}
	return last
}

// neverGotIn reports whether a member came, and only waited. One who merely leaves in a part was in its lesson.
func neverGotIn(m quality.Member) bool {
	came := len(m.Samples) > 0 || slices.ContainsFunc(m.Events, func(e quality.Event) bool { return e.Type == quality.Joined })
	return came && !slices.ContainsFunc(m.Samples, func(s quality.Sample) bool { return !s.Waiting })
}
