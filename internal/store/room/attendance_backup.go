package room

import (
	"cmp"
	"slices"
)

// Known is Evidence that has been read already.
type Known struct {
	Entries []Entry
	Pulse   Millis
	Stays   []Stay
	// Damaged says that some of the pages' Stays are missing.
	Damaged bool
	// Events and Named are what a change would set Outbox.On and Attendance.Named to. Between lessons, a record has neither.
	Events, Named bool
	// Live says that the store goes on. Only it may then bill late time, since how that is parted into bills depends on when each book comes.
	Live bool
}

// Books implements Evidence.
func (k Known) Books() ([]Entry, Millis) { return k.Entries, k.Pulse }

// Earlier implements Evidence.
func (k Known) Earlier(Millis) ([]Stay, bool) { return k.Stays, !k.Damaged }

// ForBackup returns the room with all of its attendance in the record, and with all that the books have of it.
func (r Room) ForBackup(known Known) Room {
	r = r.Clone()
	r.Ended, r.Predecessor = 0, "" // they rest on this store's revisions
	r.Consult(known)
	if !known.Live && slices.ContainsFunc(known.Entries, r.lags) {
		r.recoverInBackup(known.Entries)
	}
	a, heard := &r.Attendance, r.withBooks(Hearing{}, never)
	for i, s := range a.Stays {
		if s.Final {
			continue
		}
		extended, resumed := extend(s, heard, min(nextStay(s, a.Stays), orNever(s.Barred)), never)
		if resumed == never {
			extended.Unseen = s.Unseen
		} else { // they left and came back while there was no store, so the rest is late
			extended.Opened = 0
		}
		a.Stays[i] = extended
	}
	r.addLateToBackup(known)
	if a.Suspended != nil {
		r.PutBack(toRestore(a.Suspended.Stays))
	}
	earlier, running := slices.Concat(known.Stays, StaysIn(a.NewPages)), a.moved()
	if len(running) > 0 {
		earlier = slices.DeleteFunc(earlier, func(s Stay) bool { return s.Lesson == a.Started })
	}
	*a = Attendance{Started: a.Started, Named: a.Named, ByPlace: a.ByPlace, Observed: a.Observed, Stays: slices.Concat(earlier, running, a.Stays), Earlier: len(earlier)}
	if r.Outbox.Lesson != 0 || len(r.Outbox.Events) > 0 {
		r.Outbox.SavedAs = r.OutboxName()
	}
	return r
}

// lags reports whether an entry has seen a lesson that the record has not reached, as on the disk of a member that stopped early.
func (r Room) lags(e Entry) bool {
	return e.Outruns(r) != 0 || r.Attendance.Started != 0 && e.lastLesson().Started > r.Attendance.Started
}

// recoverInBackup treats the time since the record was written as lost history. So each lesson is billed by itself, under the ID that it had there.
func (r *Room) recoverInBackup(entries []Entry) {
	r.Suspend(never, r.Attendance.Observed)
	bills, visits, _ := r.Recover(entries)
	for _, b := range bills {
		r.Outbox.Events = append(r.Outbox.Events, b.Events...)
	}
	r.PutBack(visits)
}

// addLateToBackup bills as the store would. Of a live one's late time, it takes only the running lesson's, whose bill has one ID whatever it holds.
func (r *Room) addLateToBackup(known Known) {
	on, named := r.Outbox.On, r.Attendance.Named
	if r.Attendance.Started == 0 {
		r.Outbox.On, r.Attendance.Named = on || known.Events, named || known.Named
	}
	for _, e := range known.Entries {
		if known.Live {
			e.Spans = since(e.Spans, orNever(r.Attendance.Started))
		}
		r.AddLate(e)
	}
	r.Outbox.On, r.Attendance.Named = on, named
}

// toRestore ends the stays that were open at the backup.
func toRestore(saved []Stay) []Stay {
	stays := make([]Stay, len(saved))
	for i, s := range saved {
		stays[i] = s.restored()
	}
	return stays
}

func (s Stay) restored() Stay {
	return Stay{Member: s.Member, Role: s.Role, Lesson: s.Lesson, Recorded: s.Recorded, Void: s.Void, From: s.From, Until: s.Until, Estimated: s.Estimated || s.Unseen || s.Open(), EndHeard: s.EndHeard && s.hasExactEnd(), Final: true}
}

// AddPart brings back what a part of this room's backup has, and the room lacks. It reads the room's pages only if it must.
// isOwn says that the store has all of the backup in its past.
func (r *Room) AddPart(part Room, isOwn bool, readPages func() ([]Page, error)) error {
	a, stays, next := &r.Attendance, part.Attendance.Stays, part.progress()
	switch done := r.Restoring.Done; {
	case r.Restoring.Backup != part.backupName():
		pages, err := readPages()
		if err != nil {
			return err
		}
		wentOn := isOwn && r.Epoch < part.Epoch+leastJump // or else it has been restored since
		if stays, next.Backup = a.mend(pages, stays, wentOn), ""; done+len(stays)+len(a.Mended) == 0 {
			return nil
		}
	case done >= part.Part.From+len(stays):
		return nil
	case done != part.Part.From:
		return &FieldError{"part", "must follow the one before"}
	}
	a.addRestored(toRestore(stays))
	r.notePart(part, next)
	return nil
}

// notePart brings back the events with the last part, unless this very record will end their lesson.
func (r *Room) notePart(part Room, progress Restoring) {
	running := r.Identity == part.Identity && r.Outbox.Lesson != 0 && r.Outbox.Lesson == part.Outbox.Lesson
	if r.Restoring = progress; part.IsLastPart() && !running {
		r.Outbox.Restored = part.LastEvents()
	}
}

// mend corrects the finished stays of which a backup knows more, and returns those of its stays that are new.
// A room that went on after the backup saw the ends at which that could only guess.
func (a *Attendance) mend(pages []Page, saved []Stay, wentOn bool) (missing []Stay) {
	type place struct{ page, i int }
	places, lists := map[Stay][]place{}, append(slices.Clone(pages), Page{Stays: a.Stays})
	start := func(s Stay) Stay { return Stay{Member: s.Member, From: s.From} }
	for page, list := range lists {
		for i, s := range list.Stays {
			places[start(s)] = append(places[start(s)], place{page, i})
		}
	}
	a.Mended = map[int]Page{}
	for _, s := range saved {
		found := places[start(s)]
		if len(found) == 0 {
			missing = append(missing, s)
			continue
		}
		at := found[0]
		places[start(s)] = found[1:]
		if stored := &lists[at.page].Stays[at.i]; !wentOn && stored.Final && s.knowsMoreThan(*stored) {
			if *stored = s.restored(); at.page < len(pages) {
				a.Mended[at.page] = pages[at.page] // its lesson's start, by which readers find it, is as it was
				if a.Paged != 0 {
					a.Paged = max(a.Paged, s.Until)
				}
			}
		}
	}
	return missing
}

// knowsMoreThan compares a backup's stay with the same one as it is stored. Either may be the later.
func (s Stay) knowsMoreThan(stored Stay) bool {
	if s.Until <= stored.Until {
		return s.Final && (!s.Estimated && stored.Estimated || s.hasExactEnd() && !stored.hasExactEnd())
	}
	return !stored.hasExactEnd() || s.hasExactEnd() || s.Opened > stored.Until
}

// latest returns those of a backup's stays that were in the record.
func (a Attendance) latest() []Stay { return a.Stays[min(max(a.Earlier, 0), len(a.Stays)):] }

// LastEvents returns what a backup's room had yet to deliver, and the end of its lesson.
func (r Room) LastEvents() Batch {
	r.Attendance.Stays = r.Attendance.latest()
	r = r.Clone()
	for i, s := range r.Attendance.Stays {
		r.Attendance.Stays[i].Estimated, r.Attendance.Stays[i].Opened = s.Estimated || s.Open(), 0
	}
	if r.Outbox.Lesson != 0 { // otherwise a second end would have another ID
		r.settleAll()
	}
	return r.batch(cmp.Or(r.Outbox.SavedAs, r.OutboxName()), r.Outbox.Events)
}
