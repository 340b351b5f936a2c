package webhook

import (
	"container/heap"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// backend handles requests in turn, also those whose caller has hung up. Each takes from half of its time to one and a half.
type backend struct {
	workers int
	each    time.Duration
}

func (b backend) String() string { return fmt.Sprint(b.workers, "x", b.each) }

// timeFor is the least in which it can take so many events.
func (b backend) timeFor(events int) time.Duration {
	return time.Duration(events) * b.each / time.Duration(b.workers)
}

// turnOfTheHour plays the schedules of a cluster against a backend. A burst comes within a time, and lessons that take a third of the backend's time come before and after it.
type turnOfTheHour struct {
	backend
	nodes, burst int
	within       time.Duration
	quiet        time.Duration // before the burst
	// quick is the share of requests that take a hundredth of the time. If it is above zero, all before the burst do.
	quick float64

	random         *rand.Rand
	now, began     time.Time
	agenda         agenda
	senders        []*Sender
	wakes          []time.Time
	freeAt         []time.Time
	requests, came int
	owed           int
	longestInQueue time.Duration
}

type appointment struct {
	at time.Time
	do func()
}

type agenda []appointment

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(appointment)) }
func (a *agenda) Pop() (x any)      { x, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]; return x }

func (h *turnOfTheHour) after(wait time.Duration, do func()) {
	heap.Push(&h.agenda, appointment{h.now.Add(wait), do})
}

// lesson has the events of a pair's. Some nodes are far busier than others.
func (h *turnOfTheHour) lesson(ofBurst bool) {
	node, room := int(float64(h.nodes)*math.Pow(h.random.Float64(), 1.5)), &record{}
	for n, kind := range []string{"lesson.started", "member.joined", "member.left", "lesson.ended", "report.ready"} {
		h.senders[node].schedule.add(&delivery{event: Event{Number: uint64(n), Type: kind, Timestamp: h.now, Source: ofBurst}, room: room})
	}
	h.send(node)
}

func (h *turnOfTheHour) send(node int) {
	s := &h.senders[node].schedule
	for d := s.next(h.now, h.now); d != nil; d = s.next(h.now, h.now) {
		worker := slices.Index(h.freeAt, slices.MinFunc(h.freeAt, time.Time.Compare))
		queued := max(0, h.freeAt[worker].Sub(h.now))
		work := h.each/2 + time.Duration(h.random.Int64N(int64(h.each)))
		if h.quick > 0 && (h.now.Before(h.began) || h.random.Float64() < h.quick) {
			work /= 100
		}
		took, result := queued+work, outcome{}
		h.freeAt[worker], h.requests, h.longestInQueue = h.now.Add(took), h.requests+1, max(h.longestInQueue, queued)
		if took >= answerWithin {
			took, result = answerWithin, outcome{err: errors.New("timed out"), down: true}
		}
		h.after(took, func() {
			if s.ended(d, result, h.now); result.err != nil {
				s.retry(d, 0, h.now)
			} else if h.came++; d.event.Source == true {
				h.owed--
			}
			h.send(node)
		})
	}
	if wait := s.idleFor(h.now); !h.wakes[node].After(h.now) || h.now.Add(wait).Before(h.wakes[node]) {
		h.wakes[node] = h.now.Add(wait)
		h.after(wait, func() { h.send(node) })
	}
}

// play returns how long all of the burst took to come, as a multiple of the least time. It gives up at ten.
func (h *turnOfTheHour) play(seed uint64) float64 {
	h.random, h.now, h.owed = rand.New(rand.NewPCG(seed, 0)), time.Now(), h.burst
	h.wakes, h.freeAt = make([]time.Time, h.nodes), slices.Repeat([]time.Time{h.now}, h.workers)
	for range h.nodes {
		s, _ := New(Config{URL: "http://app.example", Secrets: secrets})
		h.senders = append(h.senders, s)
	}
	var steadily func()
	steadily = func() { h.lesson(false); h.after(h.timeFor(3*5), steadily) }
	h.after(0, steadily)
	for range h.burst / 5 {
		h.after(h.quiet+time.Duration(h.random.Int64N(int64(h.within))), func() { h.lesson(true) })
	}
	h.began = h.now.Add(h.quiet)
	least := max(h.within, h.timeFor(h.burst)*3/2) + h.each
	for h.owed > 0 && h.now.Sub(h.began) < 10*least {
		next := heap.Pop(&h.agenda).(appointment)
		h.now = next.at
		next.do()
	}
	return float64(h.now.Sub(h.began)) / float64(least)
}

func TestOneWorkerCatchesUpAfterABurstFromFortyNodes(t *testing.T) {
	for _, burst := range []int{500, 2500} {
		h := turnOfTheHour{backend: backend{1, 200 * time.Millisecond}, nodes: 40, burst: burst, within: time.Second}
		if took := h.play(uint64(burst)); took > 6 {
			t.Errorf("%d of %d events are owed after %.1f times the least time, and %d requests", h.owed, burst, took, h.requests)
		}
	}
}

func TestABurstFromFortyNodesKeepsABackendBusyAndWithinTheTimeout(t *testing.T) {
	h := turnOfTheHour{backend: backend{16, 100 * time.Millisecond}, nodes: 40, burst: 25_000, within: 10 * time.Second, quiet: time.Minute}
	if took := h.play(1); took > 1.1 || h.longestInQueue >= answerWithin {
		t.Errorf("it took %.2f times the least time, and a request queued for %v", took, h.longestInQueue)
	}
}

func TestABackendThatHasBecomeSlowWithNoQueueStillGetsManyRequests(t *testing.T) {
	for _, nodes := range []int{1, 12} {
		h := turnOfTheHour{backend: backend{400, 7 * time.Second}, nodes: nodes, burst: 15_000, within: time.Minute, quiet: time.Minute, quick: 0.001}
		if took := h.play(1); took > 3 {
			t.Errorf("%d nodes took %.1f times the least time", nodes, took)
		}
	}
}

// BenchmarkTurnOfTheHour is in virtual time. Run it with -benchtime 1x.
func BenchmarkTurnOfTheHour(b *testing.B) {
	for _, c := range []turnOfTheHour{
		{backend: backend{1, 200 * time.Millisecond}, burst: 500, within: time.Second},
		{backend: backend{1, 200 * time.Millisecond}, burst: 5000, within: time.Minute},
		{backend: backend{4, 300 * time.Millisecond}, burst: 25_000, within: time.Minute},
		{backend: backend{16, 100 * time.Millisecond}, burst: 250_000, within: 2 * time.Minute},
		{backend: backend{64, 100 * time.Millisecond}, burst: 250_000, within: 2 * time.Minute},
		{backend: backend{200, 50 * time.Millisecond}, burst: 250_000, within: 2 * time.Minute},
		{backend: backend{100, 3 * time.Second}, burst: 25_000, within: time.Minute},
		{backend: backend{400, 8 * time.Second}, burst: 25_000, within: time.Minute},
		{backend: backend{400, 4 * time.Second}, burst: 25_000, within: time.Minute, quick: 0.02},
		{backend: backend{400, 7 * time.Second}, burst: 25_000, within: time.Minute, quick: 0.001},
		{backend: backend{400, 9 * time.Second}, burst: 25_000, within: time.Minute, quick: 0.02},
	} {
		for _, nodes := range []int{1, 3, 12, 40} {
			for _, quiet := range []time.Duration{0, 3 * time.Minute} {
				b.Run(fmt.Sprint(c.backend, "/", c.burst, "/nodes=", nodes, "/after=", quiet), func(b *testing.B) {
					h := c
					h.nodes, h.quiet = nodes, quiet
					b.ReportMetric(h.play(rand.Uint64()), "times-least")
					b.ReportMetric(float64(h.requests)/float64(h.came), "requests/event")
					b.ReportMetric(h.longestInQueue.Seconds(), "s-queued")
				})
			}
		}
	}
}
