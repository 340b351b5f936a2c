package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/media"
)

// lesson is one room, with its part of a relay and its people.
//
// The relay sends only when it ticks, and a link tells a packet's fate as it
// enters. So between two ticks each person can be played alone, at exact times,
// and no queue of events is needed.
type lesson struct {
	*cast.Lesson
	run     *run
	core    *media.Core
	room    *media.Room
	budget  media.Budget
	checker *check.Room
	people  []*person

	phase     time.Duration // of its ticks
	now       time.Duration // of the relay
	lead      time.Duration // of its relay's own clock, which the core goes by
	dayError  time.Duration // of its relay's time of day
	open      standin.Span
	events    []scenario.Event // still to come
	moved     bool
	lastSSRC  uint32
	sampleDue time.Duration
	reportDue time.Duration

	counts, beforeMeasured Counters
	resting                bool // the next tick passes the room by
	measuring              bool
	checked                cast.Checked

	toShared [directions][]crossing // in this round
	spare    [][]byte

	round       time.Duration // of the last linkReports
	linkReports []linkReport
}

func newLesson(r *run, plan scenario.Lesson) *lesson {
	l := &lesson{Lesson: cast.NewLesson(r.Scenario, plan), run: r, budget: plan.Rooms.Budget.Apply(media.DefaultBudget), lastSSRC: wire.RelaySSRC + 1}
	l.phase = time.Duration(l.Seed() % uint64(media.TickInterval))
	l.open = standin.Span{From: runStart + plan.JoinAt, To: standin.Never}
	if plan.Rooms.Late {
		l.open.From = r.measured.From + plan.JoinAt
	}
	if plan.Rooms.Stay > 0 {
		l.open.To = l.open.From + plan.Rooms.Stay
	}
	l.core = media.NewCore(l.Seed())
	l.core.SetFilling(l.run.options.Filling)
	l.setClocks()
	if r.options.OnCore != nil {
		r.options.OnCore(l.core)
	}
	l.room = l.core.NewRoom(l.budget)
	if r.options.OnRoom != nil {
		r.options.OnRoom(l.room)
	}
	l.checker = check.NewRoom(plan.Name, check.Budget(l.budget))
	l.Room.Measure(r.measured)
	for seat := range plan.People {
		l.people = append(l.people, newPerson(l, seat))
	}
	for _, e := range r.Events {
		if !e.Kind.OnLink() && e.Target == plan.Rooms.Name {
			l.events = append(l.events, e)
		}
	}
	if r.timeline != nil {
		l.sampleDue = r.measured.From - r.Warmup
		l.Room.OnFrame = func(viewer *standin.Person, sent time.Duration, late bool) {
			r.timeline.Track(l.People[slices.Index(l.Standins, viewer)]).Frame(sent-r.measured.From, late)
		}
	}
	return l
}

// setClocks puts the lesson on a relay that started at a time of its own, and
// knows the time of day only as well as NTP does over the internet.
func (l *lesson) setClocks() {
	const (
		clockStreams  = 1 << 49 // apart from those of the links and the lessons
		longestUptime = 30 * 24 * time.Hour
		ntpSpread     = 50 * time.Millisecond
	)
	random := rand.New(rand.NewPCG(l.run.Seed, clockStreams+uint64(l.Index)))
	l.lead = time.Duration(random.Int64N(int64(longestUptime)))
	l.dayError = time.Duration(random.Int64N(int64(ntpSpread)))
}

func (l *lesson) relayNow() time.Duration { return l.now + l.lead }

// step plays up to and including the relay's tick in the interval that begins at start.
func (l *lesson) step(start time.Duration) {
	l.now = start + l.phase
	if l.now < l.open.From {
		return
	}
	for _, p := range l.people {
		p.playUntil(l.now)
	}
	if !l.resting {
		l.deliverToRelay()
	}
	for len(l.events) > 0 && l.run.measured.From+l.events[0].At <= l.now {
		l.apply(l.events[0])
		l.events = l.events[1:]
	}
	if at := l.run.options.Takeover; at != 0 && !l.moved && l.now >= l.run.measured.From+at {
		l.move()
	}
	for _, p := range l.people {
		p.signal()
	}
	l.reportLinks()
	l.sampleLinks()
	l.measure(l.now >= l.run.measured.From && l.now < l.run.measured.To)
	if !l.resting {
		l.room.Tick(l.relayNow())
	}
	l.resting = !l.resting && l.run.options.Filling && l.room.MayRest()
	if l.run.timeline != nil && l.now >= l.sampleDue {
		l.sample()
	}
}

// deliverToRelay hands over everyone's packets in the order of their arrival.
func (l *lesson) deliverToRelay() {
	for {
		first := l.people[0]
		for _, p := range l.people[1:] {
			if p.toRelay.Next() < first.toRelay.Next() {
				first = p
			}
		}
		d, arrival, ok := first.toRelay.Pop(l.now)
		if !ok {
			return
		}
		d.connection.relayReceives(arrival, d)
		l.recycle(d)
	}
}

func (l *lesson) apply(e scenario.Event) {
	if e.Kind == scenario.SetBudget {
		l.budget = e.Budget.Apply(l.budget)
		l.checker.BudgetRequested(l.now, check.Budget(l.budget))
		l.room.SetBudget(l.budget)
		l.checker.BudgetAcknowledged(l.now, check.Budget(l.budget))
		return
	}
	for _, p := range l.people {
		if _, chosen := slices.BinarySearch(l.run.chosen[e.Index], p.Index); !chosen {
			continue
		}
		switch e.Kind {
		case scenario.Rebind:
			p.port++
		case scenario.MuteStudents:
			p.standin.Mute(l.now, e.For)
		case scenario.RemoveMember:
			p.leave()
		default:
			p.reconnect()
		}
	}
}

// measure takes the counts at both ends of the measured time.
func (l *lesson) measure(on bool) {
	if on == l.measuring {
		return
	}
	l.checked.Bytes = l.checker.Bytes().Since(l.checked.Bytes)
	if l.measuring = on; on {
		l.beforeMeasured = l.count()
	} else {
		l.run.counters[l.Index] = l.count()
		l.run.counters[l.Index].subtract(&l.beforeMeasured)
	}
}

func (l *lesson) sample() {
	timeline := l.run.timeline
	l.sampleDue += (l.now - l.sampleDue).Truncate(timeline.Step()) + timeline.Step()
	for _, p := range l.people {
		if p.connection != nil {
			timeline.Track(p.Person).Sample(l.now, l.run.measured.From, p.connection.peer.Stats())
		}
	}
}

func (l *lesson) finish() {
	l.measure(false)
	l.checked.Promises.Add(l.checker.Promises())
	l.run.scores[l.Index] = l.Finish(l.run.end, l.checked)
}

// hold copies a packet into a buffer that recycle takes back.
func (l *lesson) hold(header, payload []byte) []byte {
	// A little more than the largest packet, for what the relay adds to it.
	const bufferSize = wire.MaxPacket + 16
	if len(l.spare) == 0 {
		l.spare = append(l.spare, make([]byte, 0, bufferSize))
	}
	buffer := l.spare[len(l.spare)-1]
	l.spare = l.spare[:len(l.spare)-1]
	return append(append(buffer[:0], header...), payload...)
}

func (l *lesson) recycle(d datagram) { l.spare = append(l.spare, d.data) }
