package room

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Invariant: a bill of lost history goes out under the ID that it had or would have had there, so a receiver that has it drops it.
// Other time of its lesson is billed further only if that bill's visits are known. See journal/rollbacks.md.

// recovery is what all disks have of one room's lost history.
type recovery struct {
	room    Room
	entries []Entry
	lessons []*lostLesson // in order
	// covered is all that is stored, sent or found so far.
	covered []Stay
	// doubtful is what the receiver may lack, and cannot be sent without the risk of a repeat.
	doubtful []Stay
}

// lostLesson is a lesson that some disk has evidence of.
type lostLesson struct {
	Begun
	// seen says that its Number is known, suspended that the store has not billed it, and sent that a ledger has its first bill.
	seen, suspended, sent bool
	labels                []Begun // with metadata
	stored, found         []Stay
}

// Recover returns the bills that a room's lost history sent or owed, the visits that the record lacks, and the time that may be in no bill. It changes nothing.
// The entries are those of all disks. If the room is gone, r has only its ID and Identity.
func (r Room) Recover(entries []Entry) (bills []Batch, visits []Stay, doubtful []Span) {
	c := recovery{room: r, entries: entries}
	if held := r.Attendance.Suspended; held != nil {
		c.entries = append(slices.Clone(entries), *held)
		for _, l := range held.Lessons {
			c.lesson(l.Started).suspended = true
		}
	}
	c.findLessons()
	whole := c.readStored()
	c.compareRivals()
	bills, visits = c.takeSent()
	c.takeStays()
	c.takeSpans(false)
	c.takeSpans(true)
	outbox := Outbox{}
	for _, l := range c.lessons {
		mayRepeat := !whole && (l.isBilled() || !l.seen) // what a damaged page has billed, under another ID
		if mayRepeat || r.Created.IsZero() && !l.sent && (l.Number == 0 || !c.isComplete(l)) {
			c.doubt(l.found...)
			continue
		}
		bills, visits = append(bills, c.bill(l, &outbox)), append(visits, l.found...)
	}
	for _, s := range InOrder(c.doubtful) {
		doubtful = append(doubtful, Span{Member: s.Member, Role: s.Role, From: s.From, Until: s.Until})
	}
	return slices.DeleteFunc(bills, func(b Batch) bool { return len(b.Events) == 0 }), visits, slices.DeleteFunc(doubtful, Span.isLeftOver)
}

func (c *recovery) doubt(stays ...Stay) {
	for _, s := range stays {
		c.doubtful = append(c.doubtful, s.without(c.doubtful)...)
	}
}

// compareRivals doubts the time by which two bills with one ID differ, since the receiver has kept only one of them.
// A node that takes the return for a power cut ends the snapshot's lesson by itself.
func (c *recovery) compareRivals() {
	rivals := map[string][][]Stay{}
	for _, e := range c.entries {
		for _, b := range e.Bills {
			if bill := b.Events[0]; bill.Name != "" {
				rivals[bill.Name] = append(rivals[bill.Name], bill.Stays)
			}
		}
	}
	for _, l := range c.lessons {
		// A stay that left the record in mid-lesson names no bill, and is in the first.
		if i := slices.IndexFunc(l.stored, func(s Stay) bool { return s.Bill != "" && !s.Further }); i >= 0 {
			rivals[l.stored[i].Bill] = append(rivals[l.stored[i].Bill], slices.DeleteFunc(slices.Clone(l.stored), func(s Stay) bool { return s.Further }))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rivals)) {
		for _, s := range slices.Concat(rivals[name]...) {
			for _, other := range rivals[name] {
				c.doubt(s.without(other)...)
			}
		}
	}
}

// isComplete reports whether the ledgers were handed in from before a lesson's start. A missing room may have billed an earlier one before it went.
func (c *recovery) isComplete(l *lostLesson) bool {
	return slices.ContainsFunc(c.entries, func(e Entry) bool { return e.Since != 0 && e.Since < l.Started })
}

// lesson finds or adds one.
func (c *recovery) lesson(started Millis) *lostLesson {
	i, known := slices.BinarySearchFunc(c.lessons, started, func(l *lostLesson, at Millis) int { return cmp.Compare(l.Started, at) })
	if !known {
		c.lessons = slices.Insert(c.lessons, i, &lostLesson{Begun: Begun{Started: started, Named: c.room.Attendance.Named}})
	}
	return c.lessons[i]
}

func (c *recovery) findLessons() {
	for _, e := range c.entries {
		for _, s := range e.Stays {
			if s.Lesson == 0 {
				continue
			}
			// Its bill's name gives the number, if no disk saw it run.
			if l := c.lesson(s.Lesson); !l.seen && !strings.Contains(s.Bill, "_late_") {
				_, err := fmt.Sscanf(s.Bill, "%d_end", &l.Number)
				l.seen, l.Named = err == nil, true
			}
		}
		for _, begun := range e.Lessons {
			l := c.lesson(begun.Started)
			if l.Number, l.Named, l.seen = begun.Number, l.Named && !l.seen || begun.Named, true; begun.Since != 0 {
				l.labels = append(l.labels, begun)
			}
		}
	}
	for _, e := range c.entries {
		if last := e.lastNumbered(); last.Number != 0 && !slices.ContainsFunc(c.lessons, func(l *lostLesson) bool { return l.Number == last.Number }) {
			l := c.lesson(last.Started)
			l.Number, l.seen = last.Number, true
		}
	}
}

// readStored reports whether it could read all that matters.
func (c *recovery) readStored() (whole bool) {
	since := never
	for _, e := range c.entries {
		for _, s := range e.Spans {
			since = min(since, s.From)
		}
		for _, s := range slices.Concat(e.Stays, e.billed()) {
			since = min(since, s.From)
		}
	}
	for _, l := range c.lessons {
		since = min(since, l.Started)
	}
	c.covered, whole = c.room.Attendance.earlier(since.add(-LeaveAfter))
	c.covered = slices.Concat(c.covered, c.room.Attendance.Stays)
	for _, l := range LessonsOf(c.room.ID, c.covered) {
		c.lesson(l.ID.Started).stored = l.Stays
	}
	return whole
}

func (e Entry) billed() (stays []Stay) {
	for _, b := range e.Bills {
		stays = append(stays, b.Events[0].Stays...)
	}
	return stays
}

// takeSent returns the bills that a node has tried to send, and their visits.
func (c *recovery) takeSent() (bills []Batch, visits []Stay) {
	for _, e := range c.entries {
		for _, b := range e.Bills {
			bill := b.Events[0]
			if !slices.ContainsFunc(bills, func(other Batch) bool { return other.Events[0].Number == bill.Number }) {
				bills = append(bills, b)
			}
			l := c.lesson(bill.Started)
			l.sent, l.Named = l.sent || !bill.Further, l.Named || bill.Lesson != 0
			l.labels = append(l.labels, Begun{Metadata: b.Metadata, Since: bill.labelledAt() - 1})
			for _, s := range bill.Stays {
				visits = append(visits, c.cover(s)...)
			}
		}
	}
	return bills, visits
}

// cover adds and returns the parts of a stay that are new.
func (c *recovery) cover(s Stay) []Stay {
	parts := s.without(c.covered)
	c.covered = append(c.covered, parts...)
	return parts
}

// without returns the parts of a stay that are in none of some others.
func (s Stay) without(others []Stay) (parts []Stay) {
	others = slices.DeleteFunc(slices.Clone(others), func(other Stay) bool { return other.Member != s.Member || other.empty() && !s.empty() })
	for _, part := range uncovered(Span{Member: s.Member, From: s.From, Until: s.Until}, others) {
		s.From, s.Until = part.From, part.Until
		parts = append(parts, s)
	}
	return parts
}

// takeStays adds the visits that the lost history had stored. Of two copies of one, the longer is the later.
func (c *recovery) takeStays() {
	var stays []Stay
	for _, e := range c.entries {
		stays = append(stays, e.Stays...)
	}
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(b.Until, a.Until), cmp.Compare(a.Opened, b.Opened)) })
	for _, s := range stays {
		ended := s.restored()
		ended.Cut, ended.Back = s.Cut, s.Back
		for _, part := range c.cover(ended) {
			l := c.lessonOf(part)
			l.found = append(l.found, part)
		}
	}
}

// lessonOf returns the last lesson that began before a stay. One that is over takes only a stay that follows it closely.
func (c *recovery) lessonOf(s Stay) *lostLesson {
	if s.Lesson != 0 {
		return c.lesson(s.Lesson)
	}
	for _, l := range slices.Backward(c.lessons) {
		if l.Started > s.From.add(accuracy) {
			continue
		}
		isNear := func(other Stay) bool {
			return cmp.Or(other.Lesson, l.Started) == l.Started && s.From <= other.Until.add(LeaveAfter) && other.From <= s.From
		}
		if l.seen && !l.isBilled() || slices.ContainsFunc(slices.Concat(c.covered, l.found), isNear) {
			return l
		}
		break
	}
	return c.lesson(s.From)
}

func (l *lostLesson) isBilled() bool { return l.sent || len(l.stored) > 0 && !l.suspended }

// takeSpans adds the time that only books have: the class's, or the watchers' beside that.
func (c *recovery) takeSpans(watchers bool) {
	type heard struct {
		Span
		by Entry
	}
	var all []heard
	for _, e := range c.entries {
		for _, s := range e.Spans {
			if c.room.roleIn(s).Watches() == watchers {
				all = append(all, heard{s, e})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b heard) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Until, a.Until)) })
	for _, span := range slices.Concat(all, all) { // a standby's is believed only once the owner's has lengthened the visit
		parts, _ := c.room.heardParts(span.by, span.Span, c.covered, c.covered)
		if watchers {
			parts, _ = c.room.besideClass(parts, Entry{}, c.covered)
		}
		for _, l := range c.lessons {
			if l.seen {
				parts = cut(parts, l.Started, l.Started)
			}
		}
		for _, part := range parts {
			c.add(span.by, span.Span, part)
		}
	}
}

// add lengthens the found visit that a span's part goes on with, or begins one. Nothing short makes a further bill.
func (c *recovery) add(by Entry, span, part Span) {
	s := c.room.lateStay(span, part).after(c.covered)
	l := c.lessonOf(s)
	if by.Life == (Life{}) && (!l.seen || l.isBilled()) { // release 0.7 keeps no ledger of what it has sent
		c.doubt(s)
		return
	}
	i := slices.IndexFunc(l.found, func(last Stay) bool { return last.Cut == 0 && continues(last, s, c.covered) })
	isWhole := part.From == span.From && part.Until == span.Until
	if i < 0 && part.isLeftOver() && (!isWhole || !l.seen || l.isBilled()) {
		return
	}
	if i >= 0 {
		s.From = l.found[i].Until
		l.found[i].Until, l.found[i].Estimated = s.Until, s.Estimated
	} else {
		l.found = append(l.found, s)
	}
	s.Lesson = l.Started
	c.covered = append(c.covered, s)
}

// bill returns the events that a lesson lacks. The outbox only numbers them, apart from the room's others.
func (c *recovery) bill(l *lostLesson, o *Outbox) Batch {
	scratch := Room{Attendance: Attendance{Named: l.Named}, Outbox: Outbox{On: l.Number != 0 || l.sent || !l.seen && c.room.Outbox.On}}
	scratch.Outbox.Last, l.found = max(o.Last, againNumbers+uint64(l.Started)), InOrder(l.found)
	switch {
	case len(l.found) == 0 && (l.isBilled() || len(l.stored) == 0):
	case l.isBilled() || !l.seen:
		l.found = scratch.sendBill(l.Started, l.found, l.isBilled())
	default:
		l.found = scratch.endAgain(l.Begun, slices.Concat(l.stored, l.found))[len(l.stored):]
	}
	*o = scratch.Outbox
	return c.labelledAs(l).batch(c.room.OutboxName(), o.Events)
}

// endAgain sends a lesson's start, its leaves and its end under their own IDs. It returns the stays as they are billed.
func (r *Room) endAgain(l Begun, stays []Stay) []Stay {
	a := &r.Attendance
	a.Started, a.Stays, r.Outbox.Lesson, r.Outbox.LessonReports = l.Started, stays, l.Number, true
	r.Outbox.add(Event{Type: LessonStarted, At: l.Started, Lesson: a.Lesson(), Name: fmt.Sprint(l.Number)})
	for i := range stays {
		stays[i].Final = false
	}
	r.settleAll()
	return a.Stays
}

// labelledAs returns the room with the metadata that it had in a lesson.
func (c *recovery) labelledAs(l *lostLesson) Room {
	if len(l.labels) == 0 {
		return c.room
	}
	slices.SortStableFunc(l.labels, func(a, b Begun) int { return cmp.Compare(a.Since, b.Since) })
	r := Room{ID: c.room.ID, Metadata: l.labels[0].Metadata}
	for _, label := range l.labels {
		if label.Metadata != r.Metadata {
			r.Metadata, r.PastMetadata = label.Metadata, append(r.PastMetadata, PastMetadata{{r.Metadata, label.Since}}...)
		}
	}
	return r
}

// PutBack stores the visits that Recover gave, once its bills are safe. That ends the wait of a suspended lesson.
func (r *Room) PutBack(visits []Stay) {
	a := &r.Attendance
	a.Suspended = nil
	if visits = InOrder(slices.Clone(visits)); len(visits) == 0 {
		return
	}
	stored, _ := a.earlier(visits[0].From.add(-LeaveAfter))
	var missing []Stay
	for _, s := range visits {
		if s.Until >= MillisOf(r.Created) { // or it is of an earlier room with this ID
			missing = append(missing, s.without(slices.Concat(stored, a.Stays))...)
		}
	}
	a.addRestored(missing)
}
