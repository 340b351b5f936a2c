package bills_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The judge has what a receiver has, which drops repeated IDs, and the school's own list of the packets.

// accuracy is that of a visit's ends.
const accuracy = 3 * time.Second

// packet is one that a relay heard of a member who counted, by that relay's record.
type packet struct {
	member string
	at     time.Time
	node   *node
	// role is by that record, and storedRole by the store's.
	role, storedRole room.Role
	life             int
	inStore          bool // by its node's book
}

// stamped is a moment of a member that a report or a recording gives to a lesson.
type stamped struct {
	packet
	what   string
	lesson room.Millis
}

type truth struct {
	// heard may be billed. owed must be: an owner served it by a record that was still right or with no store to learn better from, and a book that has it was not lost.
	heard, owed []packet
	joins       []packet
	stamps      []stamped
	doubted     []room.Span
	// outlasted describes the pages that an owner has let in again after an end.
	outlasted []string
}

// roleIn is empty for someone whose time is no attendance.
func roleIn(st *state, member string) room.Role {
	if st == nil || !st.isOpen() || !st.HasLetIn(member) || st.ShutAt(time.Now()) {
		return ""
	}
	m, _ := st.Member(member)
	return m.Role
}

// serves reports whether a node carries a member as the store would have it do.
func (n *node) serves(member string) bool {
	role, last := roleIn(n.held, member), n.stored()
	return n.owns() && role != "" && !slices.ContainsFunc(n.states[n.held.index:last.index+1], func(st *state) bool {
		m, _ := st.Member(member)
		_, isSame := n.held.Admit(member, m.Incarnation)
		return !isSame || roleIn(st, member) != role || st.Ended != n.held.Ended || st != n.held && st.ShutAt(st.at)
	})
}

func (t *truth) hear(p *person, n *node, isLeave bool) {
	role := roleIn(n.held, p.id)
	if role == "" || p.gotIn == nil {
		return
	}
	heard := packet{member: p.id, at: time.Now(), node: n, role: role, storedRole: roleIn(n.stored(), p.id), life: n.held.life}
	if heard.life != n.stored().life { // the next room's members are other people
		heard.storedRole = ""
	}
	if t.heard = append(t.heard, heard); isLeave || n != p.at || !n.serves(p.id) && (!n.owns() || n.reachesStore()) {
		return
	}
	n.served = append(n.served, heard)
	if recorder := n.people[len(n.people)-1]; recorder.peerAt(n) != nil {
		t.stamp(n, "recording", p.id, room.Millis(recorder.claims.Lesson))
	}
}

// stamp leaves out a relay that has lost the room. Two may then hold a lesson each. Below version 4 no lesson has an ID.
func (t *truth) stamp(n *node, what, member string, lesson room.Millis) {
	if !n.isOlder() && n.owns() && n.serves(member) && n.held.Tenure() == n.stored().Tenure() {
		t.stamps = append(t.stamps, stamped{packet{member: member, at: time.Now()}, what, lesson})
	}
}

func (t *truth) doubt(e room.Entry) { t.doubted = append(t.doubted, e.Spans...) }

type eventNumber struct {
	outbox string
	number uint64
}

type received struct {
	room.Event
	id, metadata, body string
}

// deliver is the dispatcher's.
func (n *node) deliver(b room.Batch) {
	for _, e := range b.Events {
		if n.delivered[eventNumber{b.Outbox, e.Number}] {
			continue
		}
		got := received{Event: e, id: webhook.Event{Outbox: b.Outbox, Number: e.Number, Name: e.Name}.ID(), metadata: b.PastMetadata.Of(e, b.Metadata)}
		body, err := json.Marshal([]any{e.Type, e.At, e.Lesson, e.Member, e.Started, e.Further, apiclient.AttendanceOf(roomID, e.Stays), got.metadata})
		n.must(err)
		if got.body, n.delivered[eventNumber{b.Outbox, e.Number}] = string(body), true; e.Type == room.LessonEnded {
			n.keeper.Sending(room.Batch{Room: b.Room, Outbox: b.Outbox, Events: []room.Event{e}, Metadata: got.metadata})
		}
		if !slices.ContainsFunc(n.received, func(r received) bool { return r.id == got.id }) {
			n.note("   ->", n.show(got))
			if e.Type == room.LessonEnded {
				n.backend.billed()
			}
		}
		n.received = append(n.received, got)
	}
}

func (n *node) deliverBacklog() {
	page, err := n.store.Backlog(n.Context(), "", 1000)
	n.must(err)
	for _, b := range page.Batches {
		delivered := n.delivered
		n.delivered = map[eventNumber]bool{}
		n.deliver(b.Batch)
		n.delivered = delivered
		n.must(n.store.DropFromBacklog(n.Context(), []string{b.Key}))
	}
}

func (s *school) show(e received) string {
	text := fmt.Sprint(e.Type, " ", e.Member, " at ", s.second(e.At), " of ", s.second(e.Lesson), " ", e.metadata, map[bool]string{true: " further"}[e.Further])
	for _, v := range e.Stays {
		text += " " + s.showVisit(v)
	}
	return text
}

func (s *school) showVisit(v room.Stay) string {
	return fmt.Sprintf("[%s %s %v %v%s]", v.Member, v.Role, s.second(v.From), s.second(v.Until), map[bool]string{true: " estimated"}[v.Estimated])
}

// verdict collects the first fault of each kind.
type verdict map[string]string

func (v verdict) add(kind string, details ...any) { v[kind] = cmp.Or(v[kind], fmt.Sprint(details...)) }

func (s *school) judge() (wrong []string) {
	v, events, bodies := verdict{}, []received{}, map[string]received{}
	for _, e := range s.received {
		if first, isRepeat := bodies[e.id]; !isRepeat {
			events, bodies[e.id] = append(events, e), e
		} else if first.body != e.body && s.rebuildAt == 0 { // a restore ends a lesson under the ID that the lost store has used
			v.add("two bodies", s.show(first), " and ", s.show(e))
		}
	}
	var visits []room.Stay
	for _, e := range events {
		if s.judgeBooking(v, e); e.Type == room.LessonEnded {
			visits = append(visits, e.Stays...)
			s.judgeLesson(v, e)
		}
	}
	if s.rebuildAt == 0 {
		s.judgePairs(v, events)
	}
	s.judgeVisits(v, room.InOrder(visits))
	s.judgeOwed(v, visits)
	s.judgeStamps(v, visits)
	for _, page := range s.truth.outlasted {
		v.add("outlasts an end", page)
	}
	for _, n := range s.nodes {
		if left := n.keeper.Book(); len(left) > 0 {
			v.add("left in a book", n.name, fmt.Sprintf(" %+v", left))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(v)) {
		wrong = append(wrong, fmt.Sprintf("<%s> %s", kind, v[kind]))
	}
	return wrong
}

func within(at, from, until time.Time, margin time.Duration) bool {
	return !at.Before(from.Add(-margin)) && !at.After(until.Add(margin))
}

// judgeBooking wants the metadata of an event's time. A further bill's is that of its first visit.
func (s *school) judgeBooking(v verdict, e received) {
	at := e.At
	if e.Further {
		at = e.Stays[0].From
	}
	for i, st := range s.states {
		until := time.Now()
		if next := slices.IndexFunc(s.states[i+1:], func(later *state) bool { return later.isOpen() }); next >= 0 {
			next := s.states[i+1+next]
			goesOn := func(p packet) bool { return p.life == st.life && within(p.at, at.Time(), at.Time(), room.LeaveAfter) }
			if next.life == st.life || !slices.ContainsFunc(s.truth.heard, goesOn) { // a relay that is cut off serves a deleted room
				until = next.at
			}
		}
		if st.isOpen() && st.Metadata == e.metadata && within(at.Time(), st.at, until, s.slack) {
			return
		}
	}
	v.add("another booking", s.show(e))
}

func (s *school) judgeLesson(v verdict, bill received) {
	wasHeld := bill.Further || slices.ContainsFunc(bill.Stays, func(visit room.Stay) bool {
		isSign := func(p packet) bool {
			return p.member == visit.Member && within(p.at, visit.From.Time(), visit.Until.Time(), s.slack)
		}
		return !visit.Role.Watches() && (slices.ContainsFunc(s.truth.joins, isSign) || slices.ContainsFunc(s.truth.heard, isSign))
	})
	if !wasHeld {
		v.add("a lesson that nobody held", s.show(bill))
	}
	for _, visit := range bill.Stays {
		cameLate := visit.Role.Watches() && visit.From == visit.Until // while the lesson might still have gone on
		if cmp.Or(visit.Lesson, bill.Lesson) != bill.Lesson || visit.Until.Time().Sub(bill.At.Time()) > s.slack && !cameLate || visit.From.Time().Before(bill.Started.Time().Add(-s.slack)) {
			v.add("a visit outside its lesson", s.show(bill))
		}
	}
}

func (s *school) judgePairs(v verdict, events []received) {
	open := map[string]int{}
	for _, e := range events {
		lesson := fmt.Sprint(" in ", s.second(e.Lesson))
		if s.raiseAt > 0 { // the earlier events name none
			lesson = ""
		}
		switch {
		case e.Type == room.LessonStarted:
			open[fmt.Sprint("the lesson of ", s.second(e.At))]++
		case e.Type == room.LessonEnded && !e.Further:
			open[fmt.Sprint("the lesson of ", s.second(e.Started))]--
		case e.Type == room.MemberJoined:
			open[fmt.Sprint(e.Member, " at ", s.second(e.At), lesson)] += 2
		}
		for _, visit := range e.Stays {
			open[fmt.Sprint(visit.Member, " at ", s.second(visit.From), lesson)]--
		}
	}
	if maps.DeleteFunc(open, func(_ string, n int) bool { return n == 0 }); len(open) > 0 {
		v.add("unpaired events", open)
	}
}

// judgeVisits wants each to rest on packets of one role and one life, and to share no time with another.
func (s *school) judgeVisits(v verdict, visits []room.Stay) {
	for i, visit := range visits {
		shown, from, until := s.showVisit(visit), visit.From.Time(), visit.Until.Time()
		if slices.ContainsFunc(visits[:i], func(o room.Stay) bool {
			return o.Member == visit.Member && min(o.Until, visit.Until).Time().Sub(from) > s.slack
		}) {
			v.add("billed twice", shown)
		}
		if until.Sub(from) <= tick+s.slack {
			continue
		}
		reached := map[int]time.Time{} // by life
		for _, p := range s.truth.heard {
			if last := cmp.Or(reached[p.life], from); p.member == visit.Member && (p.role == visit.Role || p.storedRole == visit.Role) && within(p.at, from, last.Add(room.LeaveAfter+accuracy), s.slack) {
				reached[p.life] = p.at
			}
		}
		if maps.DeleteFunc(reached, func(_ int, at time.Time) bool { return at.Before(until.Add(-accuracy)) }); len(reached) == 0 {
			v.add("billed unheard", shown)
		}
		if barred := s.barredIn(visit, slices.Collect(maps.Keys(reached))); barred > accuracy {
			v.add("billed while barred", shown, " for ", barred)
		}
	}
}

// barredIn returns for how long of a visit its member did not count in its role, unless some relay heard them so by an older record.
// Only the lives that the visit can be of excuse it.
func (s *school) barredIn(visit room.Stay, lives []int) (barred time.Duration) {
	for i, st := range s.states[:len(s.states)-1] {
		from, until := slices.MaxFunc([]time.Time{st.at, visit.From.Time()}, time.Time.Compare), slices.MinFunc([]time.Time{s.states[i+1].at, visit.Until.Time()}, time.Time.Compare)
		if m, _ := st.Member(visit.Member); until.After(from) && (m.Waiting || m.Role != visit.Role) && !slices.ContainsFunc(s.truth.heard, func(p packet) bool {
			return p.member == visit.Member && p.role == visit.Role && p.storedRole != p.role && slices.Contains(lives, p.life) && within(p.at, from, until, room.LeaveAfter)
		}) {
			barred += until.Sub(from)
		}
	}
	return barred
}

// judgeOwed allows for what clocks and delays leave over at a visit's ends, which is not billed late.
func (s *school) judgeOwed(v verdict, visits []room.Stay) {
	run := map[string][]time.Time{}
	for _, p := range slices.SortedStableFunc(slices.Values(s.truth.owed), func(a, b packet) int { return a.at.Compare(b.at) }) {
		own := run[p.member]
		if len(own) > 0 && p.at.Sub(own[len(own)-1]) > 2*tick || p.role.Watches() || slices.ContainsFunc(visits, func(visit room.Stay) bool {
			return visit.Member == p.member && (visit.Role == p.role || visit.Role == p.storedRole) && within(p.at, visit.From.Time(), visit.Until.Time(), s.slack)
		}) {
			run[p.member] = nil
		} else if run[p.member] = append(own, p.at); p.at.Sub(run[p.member][0]) > accuracy+2*time.Second {
			kind := "not billed"
			if slices.ContainsFunc(s.truth.doubted, func(d room.Span) bool {
				return d.Member == p.member && within(p.at, d.From.Time(), d.Until.Time(), accuracy)
			}) {
				kind = "only doubted"
			}
			v.add(kind, p.member, " at ", p.node.name, " from ", run[p.member][0].Sub(s.start))
		}
	}
}

func (s *school) judgeStamps(v verdict, visits []room.Stay) {
	for _, each := range s.truth.stamps {
		if slices.ContainsFunc(visits, func(visit room.Stay) bool {
			return visit.Member == each.member && cmp.Or(visit.Lesson, each.lesson) != each.lesson && within(each.at, visit.From.Time(), visit.Until.Time(), -s.slack)
		}) {
			v.add("in another lesson's "+each.what, each.member, " at ", each.at.Sub(s.start), " in ", s.second(each.lesson))
		}
	}
}
