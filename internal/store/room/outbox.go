package room

import (
	"fmt"
	"slices"
)

// EventType is the "type" of a webhook.
type EventType string

// The types.
const (
	LessonStarted  EventType = "lesson.started"
	LessonEnded    EventType = "lesson.ended"
	MemberJoined   EventType = "member.joined"
	MemberLeft     EventType = "member.left"
	ReportReady    EventType = "report.ready"
	RecordingReady EventType = "recording.ready"
)

// maxOutbox holds a full class's joins and leaves. More would slow every write of a room whose receiver is down.
const maxOutbox = 32

// Event is something that the application has yet to be told.
type Event struct {
	// Number rises within an outbox.
	Number uint64    `json:"n"`
	Type   EventType `json:"type"`
	At     Millis    `json:"at"`
	// Name, if set, takes the number's place in the webhook's ID.
	Name string `json:"name,omitempty"`
	// Lesson is the Started of its LessonID, and zero before cluster version 4.
	Lesson Millis `json:"lesson,omitempty"`

	// The type says which of these it has.
	Member   string `json:"m,omitempty"`
	Started  Millis `json:"started,omitempty"`
	Stays    []Stay `json:"stays,omitempty"`
	Location string `json:"location,omitempty"`
	// Missing lists the places that may have more of a recording.
	Missing []string `json:"missing,omitempty"`
	// Further marks a lesson's later bill.
	Further bool `json:"further,omitempty"`
	// OfLesson has a report's path select the lesson, and not all of its period.
	OfLesson bool `json:"of_lesson,omitempty"`
}

// Outbox holds a room's events until they are known to be delivered.
type Outbox struct {
	// On says that the room has events. It lasts to a lesson's end, so that a node without the setting loses none.
	On     bool    `json:"on,omitempty"`
	Events []Event `json:"events,omitempty"`
	Last   uint64  `json:"last,omitempty"`
	// Lesson is the number of the running lesson's LessonStarted.
	Lesson uint64 `json:"lesson,omitempty"`
	// SavedAs is the OutboxName in a backup, whose room may be given another ID.
	SavedAs string `json:"saved_as,omitempty"`
	// LessonReports says that the cluster has that feature.
	LessonReports bool `json:"lesson_reports,omitempty"`
	// Restored are a backup's events, which the change in hand has brought back. The store writes them with it.
	Restored Batch `json:"-"`

	stranded bool // by the change in hand
}

// add takes numbers from the clock, so that a store that goes back uses none twice.
func (o *Outbox) add(e Event) {
	if o.On {
		o.Last = max(o.Last+1, uint64(e.At))
		e.Number = o.Last
		o.Events = append(o.Events, e)
	}
}

// addEnding names an event after its lesson. The store that a backup is of and the one that restores it may both end that, and must use one ID.
func (o *Outbox) addEnding(what string, e Event) {
	e.Name = o.endingName(what)
	o.add(e)
}

func (o Outbox) endingName(what string) string {
	if o.Lesson == 0 {
		return ""
	}
	return fmt.Sprint(o.Lesson, "_", what)
}

// OutboxName tells a room's events from those of any other that has had its ID.
func (r Room) OutboxName() string { return r.ID + "/" + r.Identity }

// Batch holds events that no room's owner will deliver.
type Batch struct {
	Room   string  `json:"room"`
	Outbox string  `json:"outbox"`
	Events []Event `json:"events"`
	// These are the room's as they were for those events.
	Metadata     string       `json:"metadata,omitempty"`
	PastMetadata PastMetadata `json:"past_metadata,omitempty"`
}

func (r Room) batch(outbox string, events []Event) Batch {
	return Batch{r.ID, outbox, events, r.Metadata, r.PastMetadata.bearingOn(events)}
}

// Spill drops the events that have been delivered. It takes the others out too, if they are many or the room has no live owner.
// It also takes out the earlier ones if the room no longer has their metadata, since a repeat must have the same body.
func (r *Room) Spill(before *Room, delivered func(outbox string, number uint64) bool) (b Batch) {
	o, ownerless := &r.Outbox, r.Owner == "" || r.Outbox.stranded
	if o.stranded = false; len(o.Events) == 0 {
		return b
	}
	name := r.OutboxName()
	if delivered != nil {
		o.Events = slices.DeleteFunc(o.Events, func(e Event) bool { return delivered(name, e.Number) })
	}
	hasLongBill := slices.ContainsFunc(o.Events, func(e Event) bool { return len(e.Stays) > maxOutbox })
	earlier := slices.DeleteFunc(slices.Clone(o.Events), func(e Event) bool { return e.Number > before.Outbox.Last && r.IsSame(*before) })
	relabelled := slices.ContainsFunc(earlier, func(e Event) bool {
		return before.PastMetadata.Of(e, before.Metadata) != r.PastMetadata.Of(e, r.Metadata)
	})
	switch {
	case relabelled && ownerless: // with no owner, a change begins no visit
		b, o.Events = before.batch(name, o.Events), nil
	case relabelled:
		b, o.Events = before.batch(name, earlier), o.Events[len(earlier):]
	case ownerless || len(o.Events) > maxOutbox || hasLongBill:
		b, o.Events = r.batch(name, o.Events), nil
	}
	return b
}
