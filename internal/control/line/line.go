// Package line is where a node's dials wait for the store. Waiting costs the store nothing, a room's dials share
// one write, and the rooms at the head of the line share one call. See journal/waiting-is-free.md.
package line

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// MaxDials is twice a relay's share of the whole peak.
	MaxDials = 4096
	// keptFor is how long a room keeps its place without a dial, so that a client which dials again does not start again.
	keptFor = 5 * time.Second
	// passingCalls at once carry the dials that pass the line. More such dials share the next.
	passingCalls = 4
)

// ErrFull refuses a dial past MaxDials.
var ErrFull = errors.New("this relay has too many joins waiting")

// Rank orders the line. Within one, rooms go in the order of their first dials.
type Rank int

const (
	// Passing is for a client that is failing over. It waits for no other dial, even one of its own room.
	Passing Rank = iota
	// Riding is for a dial that will most likely need only a read. It goes with the next call, and takes no place.
	Riding
	// Owned is a lesson's last step. Were it to wait as a first dial does, that one's write would be of no use for as long.
	Owned
	// First is any other.
	First
)

// Line holds dials of type D. It is safe for concurrent use.
type Line[D any] struct {
	call func([]*Party[D]) (answered bool)

	mu      sync.Mutex
	rooms   map[placeKey]*place[D]
	dials   [First + 1]int // by rank
	passing int            // calls under way
	window  window
}

// placeKey gives a room one place for the dials that pass, and one for the others.
type placeKey struct {
	room   string
	passes bool
}

type place[D any] struct {
	placeKey
	since, emptyAt time.Time
	waiting        []*dial[D]
	// busy says that a party is at the store, or rests. Those who come meanwhile form the next.
	busy bool
}

type dial[D any] struct {
	value  D
	rank   Rank
	gone   bool
	served chan struct{}
}

// Party is the dials of one room that share a call. All of them came before it began, so nobody is judged by an older record.
type Party[D any] struct {
	Room  string
	Dials []D // the oldest first
	// Passes says that they are Passing. So are all of its call's, or none.
	Passes bool

	line  *Line[D]
	place *place[D]
	dials []*dial[D]
}

// New returns a line whose call asks the store, and ends each party with Done or Again.
func New[D any](call func([]*Party[D]) (answered bool)) *Line[D] {
	return &Line[D]{call: call, rooms: map[placeKey]*place[D]{}, window: window{size: firstSize}}
}

// Wait returns nil once the dial's party is Done. If ctx ends first the dial leaves the line, though a call may still have it.
func (l *Line[D]) Wait(ctx context.Context, room string, rank Rank, value D) error {
	d := &dial[D]{value: value, rank: rank, served: make(chan struct{})}
	l.mu.Lock()
	if l.len() >= MaxDials && rank != Passing {
		l.mu.Unlock()
		return ErrFull
	}
	key := placeKey{room, rank == Passing}
	at := l.rooms[key]
	if at == nil || at.lapsed() {
		at = &place[D]{placeKey: key, since: time.Now()}
		l.rooms[key] = at
	}
	l.dials[rank]++
	at.waiting = append(at.waiting, d)
	l.advance()
	l.mu.Unlock()

	var err error
	select {
	case <-d.served:
	case <-ctx.Done():
		err = ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dials[rank]--
	d.gone, at.emptyAt = true, time.Now()
	at.dropGone()
	return err
}

// Len counts the dials that wait, or are at the store.
func (l *Line[D]) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.len()
}

func (l *Line[D]) len() int {
	return l.dials[Passing] + l.dials[Riding] + l.dials[Owned] + l.dials[First]
}

func (at *place[D]) dropGone() {
	at.waiting = slices.DeleteFunc(at.waiting, func(d *dial[D]) bool { return d.gone })
}

func (at *place[D]) lapsed() bool {
	return !at.busy && len(at.waiting) == 0 && time.Since(at.emptyAt) > keptFor
}

// Done ends the party's waits.
func (p *Party[D]) Done() {
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	for _, d := range p.dials {
		close(d.served)
	}
	if p.place.busy = false; len(p.place.waiting) == 0 {
		delete(p.line.rooms, p.place.placeKey)
	} else {
		p.line.advance()
	}
}

// Again puts the party back in its place, after a rest.
func (p *Party[D]) Again(rest time.Duration) {
	time.AfterFunc(rest, func() {
		p.line.mu.Lock()
		defer p.line.mu.Unlock()
		p.place.busy, p.place.waiting = false, append(p.dials, p.place.waiting...)
		p.place.dropGone()
		p.line.advance()
	})
}

// advance begins the calls that may begin.
func (l *Line[D]) advance() {
	mayPass := l.dials[Passing] > 0 && l.passing < passingCalls
	if !l.window.open() && !mayPass {
		return
	}
	var ready [First + 1][]*place[D]
	for key, at := range l.rooms {
		if at.lapsed() {
			delete(l.rooms, key)
		} else if !at.busy && len(at.waiting) > 0 {
			rank := slices.MinFunc(at.waiting, func(a, b *dial[D]) int { return cmp.Compare(a.rank, b.rank) }).rank
			ready[rank] = append(ready[rank], at)
		}
	}
	if len(ready[Passing]) > 0 && mayPass {
		l.passing++
		l.begin(ready[Passing], func(bool) { l.passing-- })
	}
	if !l.window.open() {
		return
	}
	inOrder := func(places []*place[D]) []*place[D] {
		slices.SortFunc(places, func(a, b *place[D]) int { return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.room, b.room)) })
		return places
	}
	next := append(inOrder(ready[Owned]), inOrder(ready[First])...)
	if next = next[:min(len(next), l.window.size)]; len(next)+len(ready[Riding]) > 0 {
		l.begin(append(next, ready[Riding]...), l.window.enter(len(next)))
	}
}

func (l *Line[D]) begin(places []*place[D], end func(answered bool)) {
	var parties []*Party[D]
	for _, at := range places {
		p := &Party[D]{Room: at.room, Passes: at.passes, line: l, place: at, dials: at.waiting}
		for _, d := range p.dials {
			p.Dials = append(p.Dials, d.value)
		}
		parties, at.waiting, at.busy = append(parties, p), nil, true
	}
	go func() {
		answered := l.call(parties)
		l.mu.Lock()
		defer l.mu.Unlock()
		end(answered)
		l.advance()
	}()
}
