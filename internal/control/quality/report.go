package quality

import (
	"slices"
	"time"
)

// MaxPeriod is the most that one report covers.
const MaxPeriod = 12 * time.Hour

// Report is what happened in a room during one period.
type Report struct {
	Room    string    `json:"room"`
	From    time.Time `json:"from,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	Members []Member  `json:"members"`
	// Sent is the sum of the members' totals.
	Sent Sent `json:"sent_bytes,omitzero"`
	// Lessons lists all that is kept of the room, the oldest first.
	Lessons []Period `json:"lessons"`
	// Missing names the relays that did not answer, the archive or file that could not be read, and what crashes have lost. The report may lack what they hold.
	Missing []string `json:"missing,omitempty"`
}

// Period is a stretch of time.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

const marginBefore, marginAfter = time.Second, 10 * time.Second

// Around is the period of a lesson's report. A connection ends some seconds after its member was last heard.
func Around(started, ended time.Time) Period {
	from := started.Add(-marginBefore)
	return Period{from, from.Add(min(ended.Sub(from)+marginAfter, MaxPeriod))}
}

// Lesson undoes Around.
func (p Period) Lesson() Period { return Period{p.From.Add(marginBefore), p.Until.Add(-marginAfter)} }

// Within reports whether all of the period is in another.
func (p Period) Within(other Period) bool {
	return !p.From.Before(other.From) && !p.Until.After(other.Until)
}

// Overlaps counts periods that only touch, too.
func (p Period) Overlaps(other Period) bool {
	return !p.From.After(other.Until) && !other.From.After(p.Until)
}

// Person is a member as the room named them at the time.
type Person struct {
	ID   string `json:"id"`
	Name string `json:"name,omitempty"`
	Role string `json:"role,omitempty"`
}

// Member is one person's part of a report. Each list has the oldest first.
type Member struct {
	Person
	// Diagnosis sums up the period in plain words.
	Diagnosis string     `json:"diagnosis,omitempty"`
	Totals    Totals     `json:"totals,omitzero"`
	Incidents []Incident `json:"incidents,omitzero"`
	Events    []Event    `json:"events,omitzero"`
	Samples   []Sample   `json:"samples,omitzero"`
}

// Totals sums a member's samples. Its losses are means, over the time in which they are known.
type Totals struct {
	Seconds    int     `json:"seconds"`
	Loss       float64 `json:"loss"`
	UplinkLoss float64 `json:"uplink_loss"`
	Resends    int     `json:"resends"`
	Sent       Sent    `json:"sent_bytes,omitzero"`
	Playback
}

// EventType says what happened to a member's connection.
type EventType string

// The types.
const (
	Joined  EventType = "joined"
	Left    EventType = "left"
	Refused EventType = "refused"
	Failed  EventType = "failed" // they were let in, but their media never connected
	Moved   EventType = "moved"
)

// Event is one change of a member's connection, as a relay saw it.
type Event struct {
	Time  time.Time `json:"time"`
	Type  EventType `json:"type"`
	Relay string    `json:"relay"`
	// From is the relay that a move left.
	From string `json:"from,omitempty"`
	// Reason is a move's cause, or else an error code of the protocol.
	Reason string `json:"reason,omitempty"`
}

// Entry is one sample or one event, on its way into a report.
type Entry struct {
	Room   string
	Person Person
	Sample *Sample
	Event  *Event
	// MaxAgeMS is the room's age limit, beside a sample.
	MaxAgeMS int
	// Unheard is how long before it the member last showed that they were there.
	Unheard time.Duration
	// Lesson is the start that names its lesson, if it belongs to one. Erasure is that of its part, as in room.Stamp.
	Lesson, Erasure int64
}

// Heard is when that was.
func (e Entry) Heard() time.Time {
	if e.Sample != nil {
		return e.Sample.Time.Add(-e.Unheard)
	}
	return e.Event.Time.Add(-e.Unheard)
}

// calmStep is the resolution at which untroubled time is kept.
const calmStep = 10 * time.Second

// Append adds the latest sample. It is merged into the one before if nothing in either could matter to a diagnosis.
func Append(samples []Sample, next Sample) []Sample {
	if n := len(samples); n > 0 && !next.Time.After(samples[n-1].Time) { // a repeat
		return samples
	} else if n > 0 && next.calm() && samples[n-1].calm() {
		return appendWithin(samples, next, calmStep)
	}
	return append(samples, next)
}

// Thin merges neighbours until about so many samples are left.
func Thin(samples []Sample, most int) (thinned []Sample) {
	if len(samples) <= most {
		return samples
	}
	step := time.Duration(total(samples).Seconds) * time.Second / time.Duration(most)
	for _, s := range samples {
		thinned = appendWithin(thinned, s, step+SampleEvery/2)
	}
	return slices.Clip(thinned)
}

// appendWithin lengthens the last sample until it has reached a step. Unlike a History, it keeps the mean loss.
func appendWithin(samples []Sample, next Sample, step time.Duration) []Sample {
	if len(samples) == 0 {
		return append(samples, next)
	}
	last := &samples[len(samples)-1]
	differs := last.Relay != next.Relay || last.Transport != next.Transport || last.Waiting != next.Waiting ||
		last.Faults != next.Faults || last.Unmeasured != next.Unmeasured || last.LossUnknown != next.LossUnknown
	if last.duration() > step-SampleEvery/2 || differs || next.Start().Sub(last.Time) > SampleEvery/2 {
		return append(samples, next)
	}
	merged := merge(*last, next)
	share := float64(next.DurationMS) / float64(max(merged.DurationMS, 1))
	merged.Loss = Round(last.Loss + share*(next.Loss-last.Loss))
	merged.UplinkLoss = Round(last.UplinkLoss + share*(next.UplinkLoss-last.UplinkLoss))
	*last = merged
	return samples
}
