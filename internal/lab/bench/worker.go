package bench

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

// worker plays some lessons, in one turn each period. All its state, and theirs, belongs to its thread.
type worker struct {
	run         *run
	thread      *thread
	period, due time.Duration
	// now is the time of its turn or, while a person catches up, the time that they have reached.
	now       time.Duration
	lessons   []*lesson
	present   []*person // those who have joined, until nothing of theirs is left
	sockets   *sockets
	timetable timetable
	load      float64

	measured        standin.Span
	counted         int           // of the measured time's ends that have passed
	lag, roundTrips histogram     // the second is from the taps to the relays and back
	ended           time.Duration // zero until the lessons are over
	stopped         bool

	mail mailbox.Mailbox
}

func newWorker(r *run, t *thread, period time.Duration) (*worker, error) {
	sockets, err := newSockets(t.inbox)
	return &worker{run: r, thread: t, period: period, sockets: sockets, measured: standin.Span{From: standin.Never, To: standin.Never}}, err
}

func (w *worker) turn(now time.Duration) {
	w.now = now
	w.mail.Run()
	w.run.packets.Add(int64(w.sockets.receive(now)))
	if ends := [...]time.Duration{w.measured.From, w.measured.To}; w.counted < len(ends) && now >= ends[w.counted] {
		for _, l := range w.lessons {
			l.countBytes(w.counted)
		}
		w.counted++
	}
	w.present = slices.DeleteFunc(w.present, func(p *person) bool {
		p.catchUp(now-w.period+tick, now)
		p.book(now)
		return p.gone()
	})
	w.now = now
	w.depart(now)
}

// depart sends what has reached the end of an uplink.
func (w *worker) depart(now time.Duration) {
	w.timetable.take(now, func(d departure) {
		if !w.run.relays.deaf(d.leg.node) {
			w.sockets.send(d)
		}
	})
	w.sockets.flush()
}

// noteLag counts a stall once for each turn that it swallowed.
func (w *worker) noteLag(done time.Duration) {
	for ; w.due <= w.now; w.due += w.period {
		if w.measured.From <= w.due && w.due < w.measured.To {
			w.lag.add(done - w.due)
		}
	}
}

func (w *worker) measure(span standin.Span) {
	w.measured = span
	for _, l := range w.lessons {
		l.Room.Measure(span)
	}
}

// finish ends the lessons. The worker goes on, so that the relays hear them leave.
func (w *worker) finish() {
	if w.ended != 0 {
		return
	}
	w.ended = w.now
	for _, l := range w.lessons {
		for _, p := range l.people {
			p.leave()
		}
	}
}
