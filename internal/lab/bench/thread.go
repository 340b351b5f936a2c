package bench

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const (
	// tick is well under any link's delay. Packets from a relay carry the kernel's
	// time of arrival, so only those to it are ever late by this much.
	tick = 2 * time.Millisecond
	// longestPeriod is how late the load generator may see a cut, an event or a signalling message.
	longestPeriod = 10 * time.Millisecond
	// packetsPerThread keeps a thread on a slow core about half busy. Its lag adds to every round trip.
	packetsPerThread = 60_000
	// idlePackets is what a person costs without any media, in the same unit. Reports and checks come singly, so each is dear.
	idlePackets = 80
)

// thread gives one of its workers a turn in each tick, and sends everyone's packets on time.
//
// Most of its cost is fetching people's state from memory, so it pays to visit them seldom. What a person does
// cannot reach a relay sooner than their link's delay. So a turn may play that much of the past, and nobody can tell.
type thread struct {
	workers []*worker
	load    float64
	waiter  *udp.Waiter
	done    chan struct{}

	// Its workers share these, which keeps them in the processor's cache.
	inbox           *udp.RunInbox
	buffers         link.Buffers
	parcel, rebuilt [udp.MaxDatagram + publishedSize]byte
}

// packetRate estimates what a lesson costs, in packets a second.
func packetRate(plan scenario.Lesson) float64 {
	media, people := plan.Rooms.Media, float64(len(plan.People))
	stream := max(float64(media.FPS), float64(media.VideoBps)/8/scenario.MaxPacket) + float64(media.AudioPackets)
	return people * (idlePackets + people*stream)
}

// heapBytes estimates the memory that some lessons take. Most of it is their publishers' histories.
func heapBytes(plans []scenario.Lesson) (bytes int) {
	const perPerson, historySeconds = 512 << 10, 8 // with the room that it leaves unused
	for _, plan := range plans {
		bytes += len(plan.People) * (perPerson + historySeconds*plan.Rooms.Media.VideoBps/8)
	}
	return bytes
}

// countThreads leaves one processor for signalling and handshakes.
func (r *run) countThreads(plans []scenario.Lesson) int {
	var total float64
	for _, plan := range plans {
		total += packetRate(plan)
	}
	return cmp.Or(r.options.Threads, max(1, min(runtime.GOMAXPROCS(0)-1, 1+int(total/packetsPerThread))))
}

// period is the longest time between two turns of a worker that makes no packet leave late.
func (r *run) period() time.Duration {
	return max(tick, min(r.network.Lookahead(), longestPeriod).Truncate(tick))
}

// cast makes the threads and their workers, and shares this machine's lessons out among them.
func (r *run) cast() error {
	plans := slices.DeleteFunc(r.scenario.Lessons(), func(l scenario.Lesson) bool { return !r.options.Attach.plays(l) })
	threads, period := r.countThreads(plans), tick
	heavy := threads > 1
	if heavy {
		period = r.period()
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), threads+max(2, threads/2))) // the threads keep theirs
		preferHugePages(heapBytes(plans))
	}
	for range threads {
		if err := r.addThread(period, heavy); err != nil {
			return err
		}
	}
	for _, plan := range slices.Backward(plans) { // scenarios tend to end with their largest
		w := slices.MinFunc(r.workers, func(a, b *worker) int {
			return cmp.Or(cmp.Compare(a.thread.load, b.thread.load), cmp.Compare(a.load, b.load))
		})
		w.load += packetRate(plan)
		w.thread.load += packetRate(plan)
		r.lessons = append(r.lessons, newLesson(w, cast.NewLesson(r.scenario, plan)))
	}
	slices.Reverse(r.lessons)
	r.eachWorker(func(w *worker) {
		w.lessons = slices.DeleteFunc(slices.Clone(r.lessons), func(l *lesson) bool { return l.worker != w })
	})
	return nil
}

func (r *run) addThread(period time.Duration, keepP bool) error {
	waiter, err := udp.NewWaiter()
	if err != nil {
		return err
	}
	waiter.KeepP = keepP
	t := &thread{waiter: waiter, inbox: udp.NewRunInbox(), done: make(chan struct{})}
	for range period / tick {
		w, err := newWorker(r, t, period)
		if err != nil {
			t.close()
			return err
		}
		t.workers = append(t.workers, w)
	}
	r.workers = append(r.workers, t.workers...)
	go t.loop()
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
		<-w.thread.done
	}
}

func (t *thread) loop() {
	defer t.close()
	start := client.Now()
	for i, w := range t.workers {
		w.due, w.timetable.at = start+time.Duration(i)*tick, start
	}
	for slices.ContainsFunc(t.workers, func(w *worker) bool { return !w.stopped }) {
		next := slices.MinFunc(t.workers, func(a, b *worker) int { return cmp.Compare(a.due, b.due) })
		for client.Now() < next.due {
			t.waiter.Wait(next.due, nil)
		}
		now := client.Now()
		for _, w := range t.workers {
			w.depart(now)
		}
		next.turn(now)
		next.noteLag(client.Now())
	}
}

func (t *thread) close() {
	for _, w := range t.workers {
		w.sockets.close()
	}
	_ = t.waiter.Close() // nothing wakes it
	close(t.done)
}
