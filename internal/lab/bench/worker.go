package bench

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/mailbox"
	"github.com/brightbay/brightrelay/internal/udp"
)

const (
	// tick is well under any link's delay. Packets from a relay carry the kernel's
	// time of arrival, so only those to it are ever late by this much.
	tick = 2 * time.Millisecond
	// packetsPerThread keeps a worker on a slow core about a third busy. Its lag adds to every round trip.
	packetsPerThread = 40_000
	// idlePackets is what a person costs without any media, in the same unit.
	idlePackets = 20
)

// worker plays some lessons. All its state, and theirs, belongs to its thread.
type worker struct {
	run     *run
	now     time.Duration
	lessons []*lesson
	present []*person // those who have joined, until nothing of theirs is left
	sockets *sockets
	buffers link.Buffers
	load    float64

	measured        standin.Span
	counted         int           // of the measured time's ends that have passed
	lag, roundTrips histogram     // the second is from the taps to the relays and back
	ended           time.Duration // zero until the lessons are over
	stopped         bool

	mail mailbox.Mailbox
	done chan struct{}
}

// packetRate estimates what a lesson costs, in packets a second.
func packetRate(plan scenario.Lesson) float64 {
	media, people := plan.Rooms.Media, float64(len(plan.People))
	stream := max(float64(media.FPS), float64(media.VideoBps)/8/scenario.MaxPacket) + float64(media.AudioPackets)
	return people * (idlePackets + people*stream)
}

// cast makes the workers, and shares this machine's lessons out among them.
func (r *run) cast() error {
	plans := slices.DeleteFunc(r.scenario.Lessons(), func(l scenario.Lesson) bool { return !r.options.Attach.plays(l) })
	var total float64
	for _, plan := range plans {
		total += packetRate(plan)
	}
	// One processor is left for signalling and handshakes.
	threads := cmp.Or(r.options.Threads, max(1, min(runtime.GOMAXPROCS(0)-1, 1+int(total/packetsPerThread))))
	for range threads {
		sockets, err := newSockets()
		if err != nil {
			return err
		}
		w := &worker{run: r, sockets: sockets, measured: standin.Span{From: standin.Never, To: standin.Never}, done: make(chan struct{})}
		r.workers = append(r.workers, w)
		go w.loop()
	}
	for _, plan := range plans {
		w := slices.MinFunc(r.workers, func(a, b *worker) int { return cmp.Compare(a.load, b.load) })
		w.load += packetRate(plan)
		r.lessons = append(r.lessons, newLesson(w, cast.NewLesson(r.scenario, plan)))
	}
	r.eachWorker(func(w *worker) {
		w.lessons = slices.DeleteFunc(slices.Clone(r.lessons), func(l *lesson) bool { return l.worker != w })
	})
	return nil
}

func (r *run) eachWorker(command func(*worker)) {
	var all sync.WaitGroup
	for _, w := range r.workers {
		all.Go(func() { w.mail.Call(func() { command(w) }) })
	}
	all.Wait()
}

func (r *run) stopWorkers() {
	r.eachWorker(func(w *worker) {
		w.finish()
		w.stopped = true
	})
	for _, w := range r.workers {
		<-w.done
	}
}

func (w *worker) loop() {
	defer close(w.done)
	defer w.sockets.close()
	for due := client.Now(); !w.stopped; {
		udp.SleepUntil(due)
		w.now = client.Now()
		w.mail.Run()
		w.step()
		// A stall counts once for each tick that it swallowed.
		for done := client.Now(); due <= w.now; due += tick {
			if w.measured.From <= due && due < w.measured.To {
				w.lag.add(done - due)
			}
		}
	}
}

func (w *worker) step() {
	w.run.packets.Add(int64(w.sockets.receive(w.now)))
	if ends := [...]time.Duration{w.measured.From, w.measured.To}; w.counted < len(ends) && w.now >= ends[w.counted] {
		for _, l := range w.lessons {
			l.countBytes(w.counted)
		}
		w.counted++
	}
	w.present = slices.DeleteFunc(w.present, func(p *person) bool { return !p.step(w.now) })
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
