package sim

import (
	"runtime"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
)

const (
	// lessonsPerWorker is the least work that is worth a goroutine in each round.
	lessonsPerWorker = 16
	// longestDelayUsed keeps a round's packets few enough to sort quickly.
	longestDelayUsed = 50 * time.Millisecond
)

// crossing is a packet at a shared link.
type crossing struct {
	link *link.Link
	at   time.Duration
	size int
	fate link.Fate
	datagram
}

func newCrossing(shared *link.Link, at time.Duration, d datagram) crossing {
	return crossing{link: shared, at: at, size: d.size(), datagram: d}
}

const (
	downstream = iota
	upstream
	directions
)

func sharesLink(plan scenario.Lesson) bool {
	return slices.ContainsFunc(plan.People, func(p scenario.Person) bool { return address(p) != "" })
}

// playInLockstep plays all lessons for a round in parallel, then passes what they
// sent through the shared links in order of time, and so on in turn.
func (r *run) playInLockstep(plans []scenario.Lesson) {
	lessons := make([]*lesson, len(plans))
	inParallel(len(plans), runtime.GOMAXPROCS(0), func(i int) { lessons[i] = newLesson(r, plans[i]) })
	round, workers := r.longestRound(plans), min(runtime.GOMAXPROCS(0), 1+len(lessons)/lessonsPerWorker)

	keeper := bottleneck.NewKeeper(r.Seed)
	var sorters [directions]sorter
	for start := runStart; start < r.end; start += round {
		inParallel(len(lessons), workers, func(i int) { lessons[i].playRound(start, round) })
		inParallel(directions, workers, func(direction int) { sorters[direction].cross(start, lessons, direction) })
		for _, l := range lessons {
			l.askKeeper(keeper, start+round)
		}
	}
	inParallel(len(lessons), runtime.GOMAXPROCS(0), func(i int) { lessons[i].finish() })
}

// longestRound is how long lessons can go without hearing of each other. Whatever
// reaches the relay in the next round must have left its client by this one's last
// tick. With an access link under 10 ms long, a packet may be seen a tick late.
func (r *run) longestRound(plans []scenario.Lesson) time.Duration {
	delay := longestDelayUsed
	for _, plan := range plans {
		for _, p := range plan.People {
			if p.Via == "" {
				continue
			}
			delay = min(delay, r.Links[p.Link].Delay)
			for _, e := range r.Events {
				if e.Kind == scenario.SetLink && e.Target == p.Link {
					delay = min(delay, e.ChangeLink(r.Links[p.Link]).Delay)
				}
			}
		}
	}
	return max(media.TickInterval, delay.Truncate(media.TickInterval)-media.TickInterval)
}

func (l *lesson) playRound(start, round time.Duration) {
	for direction, crossings := range l.toShared {
		for _, c := range crossings {
			switch p := c.connection.person; {
			case c.fate.Copies == 0:
				l.recycle(c.datagram)
			case direction == downstream:
				p.enterDownlink(c.fate.Due, c.datagram)
			default:
				p.toRelay.Push(c.fate.Due, c.datagram)
			}
		}
		l.toShared[direction] = crossings[:0]
	}
	for step := start; step < min(start+round, l.run.end); step += media.TickInterval {
		l.step(step)
	}
	for _, p := range l.people {
		for p.midway.Next() < start+2*round {
			d, at, _ := p.midway.Pop(link.Never)
			l.toShared[upstream] = append(l.toShared[upstream], newCrossing(p.access.SharedUp, at, d))
		}
	}
}

// sorter keeps its buffers from round to round.
type sorter struct {
	crossings []*crossing
	keys      []int64 // the time, then the index in crossings
}

func (s *sorter) cross(start time.Duration, lessons []*lesson, direction int) {
	s.crossings, s.keys = s.crossings[:0], s.keys[:0]
	for _, l := range lessons {
		for i := range l.toShared[direction] {
			c := &l.toShared[direction][i]
			s.keys = append(s.keys, int64(c.at-start)<<32|int64(len(s.crossings)))
			s.crossings = append(s.crossings, c)
		}
	}
	slices.Sort(s.keys)
	for _, key := range s.keys {
		c := s.crossings[uint32(key)]
		c.fate = c.link.Admit(c.at, c.size, false)
	}
}
