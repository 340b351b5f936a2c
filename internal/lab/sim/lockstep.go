package sim

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media"
)

// lessonsPerWorker is the least work that is worth waking a goroutine for at each step.
const lessonsPerWorker = 16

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

func (c *crossing) cross() { c.fate = c.link.Admit(c.at, c.size, false) }

// sharedTraffic is what one lesson offers to shared links in one step.
type sharedTraffic struct{ down, up []crossing }

func sharesLink(plan scenario.Lesson) bool {
	return slices.ContainsFunc(plan.People, func(p scenario.Person) bool { return p.Via != "" })
}

// playInLockstep steps all lessons in parallel, then passes what they sent
// through the shared links in order of time, and so on in turn.
func (r *run) playInLockstep(plans []scenario.Lesson) {
	lessons := make([]*lesson, len(plans))
	inParallel(len(plans), runtime.GOMAXPROCS(0), func(i int) { lessons[i] = newLesson(r, plans[i]) })
	slices.SortStableFunc(lessons, func(a, b *lesson) int { return cmp.Compare(a.phase, b.phase) })

	var stepped sync.WaitGroup
	var workers []chan time.Duration
	for part := range slices.Chunk(lessons, max(lessonsPerWorker, len(lessons)/runtime.GOMAXPROCS(0)+1)) {
		steps := make(chan time.Duration, 1)
		workers = append(workers, steps)
		go func() {
			for start := range steps {
				for _, l := range part {
					l.stepWithShared(start)
				}
				stepped.Done()
			}
		}()
	}
	var upstream upstreamSorter
	for start := runStart; start < r.end; start += media.TickInterval {
		stepped.Add(len(workers))
		for _, steps := range workers {
			steps <- start
		}
		stepped.Wait()
		stepped.Go(func() { upstream.cross(start, lessons) })
		for _, l := range lessons {
			for i := range l.toShared.down {
				l.toShared.down[i].cross()
			}
		}
		stepped.Wait()
	}
	for _, steps := range workers {
		close(steps)
	}
	inParallel(len(lessons), runtime.GOMAXPROCS(0), func(i int) { lessons[i].finish() })
}

func (l *lesson) stepWithShared(start time.Duration) {
	for _, c := range l.toShared.down {
		if c.fate.Copies > 0 {
			c.connection.person.enterDownlink(c.fate.Due, c.datagram)
		} else {
			l.recycle(c.datagram)
		}
	}
	for _, c := range l.toShared.up {
		if c.fate.Copies > 0 {
			c.connection.person.toRelay.Push(c.fate.Due, c.datagram)
		} else {
			l.recycle(c.datagram)
		}
	}
	l.toShared = sharedTraffic{l.toShared.down[:0], l.toShared.up[:0]}
	l.step(start)

	// The next step needs all that arrives before its end. That has been sent by
	// now, unless a link's delay is below two steps; then it is seen a tick late.
	for _, p := range l.people {
		for p.midway.Next() < start+2*media.TickInterval {
			d, at, _ := p.midway.Pop(link.Never)
			l.toShared.up = append(l.toShared.up, newCrossing(p.access.SharedUp, at, d))
		}
	}
}

// upstreamSorter keeps its buffers from step to step.
type upstreamSorter struct {
	crossings []*crossing
	keys      []int64 // the time, then the index in crossings
}

func (s *upstreamSorter) cross(start time.Duration, lessons []*lesson) {
	s.crossings, s.keys = s.crossings[:0], s.keys[:0]
	for _, l := range lessons {
		for i := range l.toShared.up {
			c := &l.toShared.up[i]
			s.keys = append(s.keys, int64(c.at-start)<<32|int64(len(s.crossings)))
			s.crossings = append(s.crossings, c)
		}
	}
	slices.Sort(s.keys)
	for _, key := range s.keys {
		s.crossings[uint32(key)].cross()
	}
}
