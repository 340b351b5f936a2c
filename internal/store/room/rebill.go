package room

import (
	"cmp"
	"slices"
)

// againNumbers keeps the numbers of repeated bills apart from those of any other event.
const againNumbers = 1 << 52

// BillsAgain makes anew, under their own IDs, the room's bills that ended at a time or later. It is for when their events are lost.
func (r Room) BillsAgain(stays []Stay, since Millis) (bills []Batch) {
	for _, l := range LessonsOf(r.ID, stays) {
		var first string // the bill of those that had left the record by then
		for _, s := range l.Stays {
			if !s.Further {
				first = cmp.Or(first, s.Bill)
			}
		}
		var events []Event
		for _, s := range l.Stays {
			name := cmp.Or(s.Bill, first)
			if name == "" || !s.Final {
				continue
			}
			i := slices.IndexFunc(events, func(e Event) bool { return e.Name == name })
			if i < 0 {
				i, events = len(events), append(events, Event{Type: LessonEnded, At: s.Lesson, Name: name, Lesson: s.Lesson, Started: s.Lesson, Further: s.Further})
			}
			if events[i].Stays = append(events[i].Stays, s); s.showsClass() || s.Further {
				events[i].At = max(events[i].At, s.Until)
			}
		}
		for _, e := range events {
			if e.Number = againNumbers + uint64(e.At) + uint64(len(bills)); e.At >= since {
				bills = append(bills, r.batch(r.OutboxName(), []Event{e}))
			}
		}
	}
	return bills
}
