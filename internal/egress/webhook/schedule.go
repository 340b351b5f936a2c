package webhook

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

// A receiver may fail everything, or only some types or rooms, and only a try can tell which. So failures hold back
// what is like them: first the retries, and then new events of the types that fail. Any other answer releases all, through a window.
const (
	// maxInFlight carries 6,000 events a second to a receiver that takes 70 ms for each.
	maxInFlight = 512
	// Past sharedInFlight, a lane may fill only its laneReserve, and with news alone. So requests that hang cannot take every place.
	sharedInFlight, laneReserve = maxInFlight - 64, 8
	// newsFor is how long an event counts as news.
	newsFor = time.Minute
	// An event that failed waits from firstRetry to lastRetry, twice as long each time.
	firstRetry, lastRetry = time.Second, 10 * time.Minute
	// downAfter failures in a row hold back the retries, and as many rooms' hold back new events.
	downAfter = 3
	// What is held back goes as probes, firstProbe to lastProbe apart. News may take earlyProbes of them before their time.
	firstProbe, lastProbe = 250 * time.Millisecond, 30 * time.Second
	earlyProbes           = 2
)

// schedule decides which event is tried when.
type schedule struct {
	types    map[string]*lane // events that have had no try, the newest first
	retries  lane             // the others, in the order in which they are due
	inFlight int
	window   window
	trouble  trouble
}

// lane has events that share a part of the requests.
type lane struct {
	queue
	record
	passing []*delivery // sent past the window, and not yet overtaken
}

// hasPass reports whether an event may go past a full window. One that went behind others of its room leaves the pass to another room.
func (l *lane) hasPass(d *delivery, someHang bool) bool {
	return len(l.passing) == 0 || someHang && len(l.passing) < laneReserve ||
		d.room.inFlight == 0 && !slices.ContainsFunc(l.passing, func(p *delivery) bool { return p.wentAlone })
}

// record is how the tries of one type or room are going.
type record struct {
	inFlight int
	failures int // in a row
}

// trouble is a run of failures that may tell of the receiver.
type trouble struct {
	failures, rooms, probes int
	since, nextProbe        time.Time
	took                    time.Duration // the last one
}

func (t trouble) failing() bool { return t.failures >= downAfter }

// pause is a small part of the trouble so far, so that a receiver that is often up is soon found so.
// It grows with a slow failure, or probes would fill the queue in which that one timed out.
func (t trouble) pause(now time.Time) time.Duration {
	return min(max(now.Sub(t.since)/4, t.took*time.Duration(min(1+t.probes, 2)), firstProbe), lastProbe)
}

type delivery struct {
	since time.Time // when it began to wait
	event Event     // without its Data
	body  []byte
	room  *record
	lane  *lane
	due   time.Time // if it has been tried
	sent  time.Time
	tries int
	index int // in its lane's queue, or -1
	// wentAlone says that its room had nothing else in flight when it passed the window.
	wentAlone bool
}

// isNews reports whether an event is recent, and nothing speaks against its room.
func (d *delivery) isNews(timeOfDay time.Time) bool {
	return d.isRecent(timeOfDay) && d.room.inFlight == 0
}

// isRecent is isNews, but for the room's other requests.
func (d *delivery) isRecent(timeOfDay time.Time) bool {
	return d.tries == 0 && d.room.failures == 0 && timeOfDay.Sub(d.event.Timestamp) < newsFor
}

func (s *schedule) add(d *delivery) {
	if s.types[d.event.Type] == nil {
		s.types[d.event.Type] = &lane{}
	}
	d.lane = s.types[d.event.Type]
	heap.Push(d.lane, d)
}

func (d *delivery) unqueue() {
	if d.index >= 0 {
		heap.Remove(d.lane, d.index)
	}
}

// next takes the event to try now, or returns nil.
func (s *schedule) next(now, timeOfDay time.Time) *delivery {
	if s.inFlight >= maxInFlight {
		return nil
	}
	d := s.unheld(now, timeOfDay)
	if d != nil && s.inFlight < sharedInFlight && !s.window.hasRoom() {
		d.lane.passing, d.wentAlone = append(d.lane.passing, d), d.room.inFlight == 0
	}
	if t := &s.trouble; d == nil && t.failing() {
		if d = s.probe(now, timeOfDay); d != nil {
			t.probes, t.nextProbe = t.probes+1, now.Add(max(0, t.nextProbe.Sub(now))+spread(t.pause(now)))
		}
	}
	if d != nil {
		d.sent, s.window.sent = now, append(s.window.sent, d)
		d.unqueue()
		s.countInFlight(d, 1)
	}
	return d
}

func (s *schedule) countInFlight(d *delivery, n int) {
	s.inFlight += n
	d.lane.inFlight += n
	d.room.inFlight += n
}

// unheld returns the first event of the lane that has the fewest in flight, among those that need not wait.
func (s *schedule) unheld(now, timeOfDay time.Time) (best *delivery) {
	shared := s.inFlight < sharedInFlight
	open, someHang := shared && s.window.hasRoom(), s.window.someHang(now)
	if s.retryDue(now) && open && !s.trouble.failing() {
		best = s.retries.queue[0]
	}
	for _, l := range s.types {
		held := s.trouble.rooms >= downAfter && l.record != record{}
		if l.Len() == 0 || held || best != nil && best.lane.inFlight < l.inFlight {
			continue
		}
		d := l.queue[0]
		// One answer is enough to show that what fills the window only hangs.
		mayPass := l.hasPass(d, someHang) && !s.window.queues && (someHang || l.failures == 0 || s.trouble.failures == 0) && d.isRecent(timeOfDay)
		if open || shared && mayPass || !shared && l.inFlight < laneReserve && d.isNews(timeOfDay) {
			best = d
		}
	}
	return best
}

func (s *schedule) retryDue(now time.Time) bool {
	return s.retries.Len() > 0 && !s.retries.queue[0].due.After(now)
}

func (s *schedule) hasDue(now time.Time) bool {
	for _, l := range s.types {
		if l.Len() > 0 {
			return true
		}
	}
	return s.retryDue(now)
}

// probe returns the event that is likeliest to be accepted, if it is time for one.
func (s *schedule) probe(now, timeOfDay time.Time) (best *delivery) {
	t := s.trouble
	consider := func(d *delivery) {
		if best == nil || s.compareChances(d, best) < 0 {
			best = d
		}
	}
	isTime, mayBeEarly := !t.nextProbe.After(now), t.nextProbe.Sub(now) <= earlyProbes*t.pause(now)
	for _, l := range s.types {
		if isTime {
			for _, d := range l.queue {
				consider(d)
			}
		} else if mayBeEarly && l.Len() > 0 && l.queue[0].isNews(timeOfDay) {
			consider(l.queue[0])
		}
	}
	if isTime && s.retryDue(now) {
		for _, d := range s.retries.queue {
			if !d.due.After(now) {
				consider(d)
			}
		}
	}
	return best
}

// compareChances blames the types for one probe, and the rooms for the next.
func (s *schedule) compareChances(a, b *delivery) int {
	byType := s.types[a.event.Type].failures - s.types[b.event.Type].failures
	return cmp.Or(s.trouble.probes%2*byType, a.tries-b.tries, a.room.failures-b.room.failures, b.event.Timestamp.Compare(a.event.Timestamp))
}

// idleFor is how long next will go on returning nil, unless an event is added or a try ends.
func (s *schedule) idleFor(now time.Time) time.Duration {
	idle, untilProbe := lastRetry, s.trouble.nextProbe.Sub(now)
	waits := []time.Duration{untilProbe, max(untilProbe, 0) - earlyProbes*s.trouble.pause(now)}
	if s.retries.Len() > 0 {
		waits = append(waits, s.retries.queue[0].due.Sub(now))
	}
	for _, wait := range waits {
		if wait > 0 {
			idle = min(idle, wait)
		}
	}
	return idle
}

// ended takes the outcome of a try.
func (s *schedule) ended(d *delivery, result outcome, now time.Time) {
	s.countInFlight(d, -1)
	defer s.freePasses()
	t, kind, took := &s.trouble, s.types[d.event.Type], now.Sub(d.sent)
	if !result.down {
		othersWait := s.hasDue(now)
		if s.window.answered(d, took, othersWait); !othersWait && len(s.window.sent) == 0 {
			s.window.rest()
		}
		*t, kind.failures, d.room.failures = trouble{}, 0, 0
		return
	}
	if t.failures == 0 {
		t.since = now
	}
	if d.room.failures == 0 {
		t.rooms++
	}
	s.window.failed(d, took)
	t.took = took
	t.failures++
	kind.failures++
	d.room.failures++
}

func (s *schedule) freePasses() {
	for _, l := range s.types {
		l.passing = slices.DeleteFunc(l.passing, func(d *delivery) bool { return !slices.Contains(s.window.sent, d) })
	}
}

// retry puts off an event that has failed, for at least as long as the receiver has asked.
func (s *schedule) retry(d *delivery, asked time.Duration, now time.Time) {
	const mostDoublings = 20
	wait := max(firstRetry, spread(min(firstRetry<<min(d.tries, mostDoublings), lastRetry)))
	d.due, d.tries, d.lane = now.Add(max(wait, min(asked, lastRetry))), d.tries+1, &s.retries
	heap.Push(d.lane, d)
}

// spread keeps a cluster's relays from all coming back at once.
func spread(wait time.Duration) time.Duration { return wait/2 + rand.N(wait/2) }

// queue is a heap, with the delivery that is due first on top, and of those the newest.
type queue []*delivery

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return cmp.Or(q[i].due.Compare(q[j].due), q[j].event.Timestamp.Compare(q[i].event.Timestamp), cmp.Compare(q[i].event.Number, q[j].event.Number)) < 0
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	d := x.(*delivery)
	d.index, *q = len(*q), append(*q, d)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	d := (*q)[last]
	d.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return d
}
