package turn

import (
	"sync"
	"time"
)

// A bond begins with one connection, and the relay asks for more once its media stalls. See journal/growing-a-bond.md.
const (
	// Stalls in stallsToGrow different seconds, all within stallsWithin, are no passing hitch.
	stallsToGrow, stallsWithin = 3, 8 * time.Second
	// headroom is what one more student needs of a proxy. So many connections are opened only to be closed again,
	// which shows that the bond does not take a proxy's last ones.
	headroom = 6
	// askedFor is how many a client opens when it is asked.
	askedFor = bondSize - 1 + headroom
	// gatherFor lets a connection make up for a few losses. It runs from the first one's request, which must come within answerWithin.
	gatherFor, answerWithin = 3 * time.Second, 7 * time.Second
	// A bond that stays small is asked again after firstRest, and then after restGrowth times longer each time.
	firstRest, restGrowth, longestRest = 15 * time.Second, 3, 15 * time.Minute
)

// growth decides when to ask a client for more connections.
type growth struct {
	stalls           [stallsToGrow]time.Duration // the latest last
	rest, restsUntil time.Duration
	size             int  // at the last stall
	grown            bool // since it was last asked
}

// stalled takes a stall of a bond with so many connections, and reports whether to ask now.
func (g *growth) stalled(now time.Duration, size int) bool {
	if now-g.stalls[stallsToGrow-1] >= time.Second {
		copy(g.stalls[:], g.stalls[1:])
		g.stalls[stallsToGrow-1] = now
	}
	if g.grown && size < g.size || size > bondSize/2 {
		g.rest, g.restsUntil = 0, 0 // the client can open more, so those that are cut for late resends are soon replaced
	}
	g.grown, g.size = g.grown || size > g.size && size >= leastToSpread, size
	if size > bondSize/2 || g.stalls[0] == 0 || now-g.stalls[0] > stallsWithin || now < g.restsUntil {
		return false
	}
	g.rest = min(max(firstRest, restGrowth*g.rest), longestRest)
	g.restsUntil, g.grown = now+g.rest, false
	return true
}

// intake holds the requests of the connections that were asked for, and answers them all at once.
// That also suits Chromium, which gives up those that are still opening as soon as one works.
type intake struct {
	places  int
	timer   *time.Timer
	decide  func()
	decided chan struct{}

	mu   sync.Mutex
	came int
	over bool
}

func newIntake(places int) *intake {
	in := &intake{places: places, decided: make(chan struct{})}
	in.decide = sync.OnceFunc(func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.over = true
		close(in.decided)
	})
	in.timer = time.AfterFunc(answerWithin, in.decide)
	return in
}

// admits waits for the others, and reports whether one more connection may join the bond.
func (in *intake) admits() bool {
	in.mu.Lock()
	if in.over {
		in.mu.Unlock()
		return false
	}
	in.came++
	number := in.came
	switch number {
	case 1:
		in.timer.Reset(gatherFor)
	case in.places + headroom:
		in.timer.Reset(0)
	}
	in.mu.Unlock()
	<-in.decided
	return number <= min(in.places, in.came-headroom)
}
