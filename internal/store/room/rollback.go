package room

import "slices"

// checkedWithin spans a book's last note, and the stop of a cluster's nodes.
const checkedWithin = 2 * accuracy

// Rollback is history that the store had and has lost, as by a return to a snapshot. It sent the bills of the lessons that ended in it.
// See journal/rollbacks.md.
type Rollback struct {
	From  Millis `json:"from"`
	Until Millis `json:"until"`
	// Noticed is after the return.
	Noticed Millis `json:"noticed"`
	// Awaited names the relays that have not started since. Their disks may show a later Until.
	Awaited []string `json:"-"`
}

// Concerns reports whether the lost history may have billed a span.
func (b Rollback) Concerns(s Span) bool { return s.Until > b.From && s.From < b.Noticed }

// billed reports whether it did. It had no time to, if the span's lesson lasted to its end, or the book then still saw the span unbilled.
func (b Rollback) billed(s Span, e Entry, lessons []Lesson) bool {
	lasted := func(until Millis) bool { return until.add(LeaveAfter) >= b.Until }
	return b.Concerns(s) && !lasted(s.Until) && e.Checked.add(checkedWithin) < b.Until &&
		!slices.ContainsFunc(lessons, func(l Lesson) bool { return l.ID.Started <= s.Until && lasted(l.Until) })
}

// keptSent is ample, since only a node that restarts within seconds of a room's bill adds one.
const keptSent = 16

// NoteSent adds a bill's end to Attendance.Sent.
func (r *Room) NoteSent(until Millis) {
	sent := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Attendance.Sent, []Millis{until}))))
	r.Attendance.Sent = sent[max(0, len(sent)-keptSent):]
}

// overBy is when the history had surely ended: by the first time that any relay noticed, unless that relay's clock was behind.
func (b Rollback) overBy(all []Rollback) Millis {
	first := b.Noticed
	for _, other := range all {
		if other.Noticed > b.Until {
			first = min(first, other.Noticed)
		}
	}
	return max(first, b.Until.add(LeaveAfter))
}

// withoutSent leaves out what lost history billed in its last moments, when a book that did not see that is still believed.
func (r Room) withoutSent(parts []Span, lost []Rollback) []Span {
	for _, b := range lost {
		for _, sent := range r.Attendance.Sent {
			if until := min(sent, b.Noticed); b.From < until && sent <= b.overBy(lost) {
				parts = slices.DeleteFunc(cut(parts, b.From, until), func(s Span) bool { return s.Until <= s.From.add(accuracy) })
			}
		}
	}
	return parts
}

// Outruns reports whether the entry has seen a lesson after the one that the record has running. Only a store that has gone back has such a record.
func (e Entry) Outruns(r Room) bool { return r.Outbox.Lesson != 0 && r.Outbox.Last < e.Lesson }

// endOutrunLesson keeps the later lesson's time out of a bill that has been sent, and whose repeat will be dropped.
func (r *Room) endOutrunLesson(e Entry) {
	if !e.Outruns(*r) {
		return
	}
	a, next := &r.Attendance, Millis(e.Lesson)
	for i, s := range a.Stays {
		if !s.Final {
			a.Stays[i].Barred = min(orNever(s.Barred), next)
		}
	}
	a.Stays = r.closed(func(Stay) bool { return true }, next.Time())
	r.settleAll()
}

// Heartbeat is what a relay keeps writing to the store while it bills. Its disk notes the last one, so a store that has an earlier one has gone back.
type Heartbeat struct {
	Relay string `json:"relay"`
	At    Millis `json:"at"`
	// Rollbacks are those that this relay has noticed.
	Rollbacks []Rollback `json:"rollbacks,omitempty"`
}

// Heartbeats are the store's, by relay.
type Heartbeats map[string]Heartbeat

// Lost returns the history that a disk's last heartbeat shows the store to have lost, unless that is known.
func (all Heartbeats) Lost(onDisk Heartbeat, now Millis) (_ Rollback, isNews bool) {
	lost := Rollback{Until: onDisk.At, Noticed: max(now, onDisk.At)}
	isNews = all[onDisk.Relay].At < onDisk.At
	for _, h := range all {
		if h.At <= lost.Until {
			lost.From = max(lost.From, h.At)
		}
		for _, known := range h.Rollbacks {
			if known.From < lost.Until {
				lost.From, isNews = max(lost.From, known.From), isNews && known.Until < lost.Until
			}
		}
	}
	return lost, isNews
}

// Rollbacks lists all that were noticed.
func (all Heartbeats) Rollbacks() (found []Rollback) {
	for _, h := range all {
		found = append(found, h.Rollbacks...)
	}
	return found
}
