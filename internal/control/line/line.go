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

	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// MaxDials is twice a relay's share of the whole peak. Dials that may be of a running lesson have as many places again.
	MaxDials = 4096
	// keptFor is how long a room keeps its place without a dial, so that a client which dials again does not start again.
	keptFor = 5 * time.Second
	// passingCalls at once carry the dials that pass the line. More such dials share the next.
	passingCalls = 4
	// restsPerReread keeps rereads to a twentieth of a slow store's time.
	restsPerReread = 20
)

// ErrFull refuses a dial past MaxDials.
var ErrFull = errors.New("this relay has too many joins waiting")

// Rank orders the line. Within one, rooms go in the order of their first dials.
type Rank int

const (
	// Passing is for a client that is failing over. It waits for no other dial, even one of its own room.
	Passing Rank = iota
	// Unread is for a dial at a node that lacks the room's record. All such share the next read, which is all that most of them need.
	Unread
	// Running is a write for a lesson that has begun.
	Running
	// Owned is a new lesson's last step. Were it to wait as a first dial does, that one's write would be of no use for as long.
	Owned
	// First is a new lesson's first write.
	First
	// Unplaced is a new lesson that has no space yet. It is in no write until Review lets it go on.
	Unplaced
)

// Line holds dials of type D. It is safe for concurrent use.
type Line[D any] struct {
	call func([]*Party[D]) Outcome

	mu      sync.Mutex
	rooms   map[placeKey]*place[D]
	dials   int
	passers int // of those
	passing int // calls under way
	window  window
	// wrote says that the last call was a write. Reads and writes take turns.
	wrote    bool
	rereadAt time.Time
}

// placeKey gives a room one place for the dials that pass, and one for the others.
type placeKey struct {
	room   string
	passes bool
}

type place[D any] struct {
	placeKey
	since, emptyAt time.Time
	unplacedAt     time.Time // or zero
	waiting        []*dial[D]
	// busy says that a party is at the store, or rests. Those who come meanwhile form the next.
	busy bool
	Memory
}

// Memory is what the line keeps of a room between its calls.
type Memory struct {
	// Record is the room as it was last read. It has no Revision until then.
	Record room.Room
	// Waited is how long it has been Unplaced, in all.
	Waited time.Duration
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
	// Passes says that they are Passing, and Reads that they may not write. Each holds for all of its call's, or for none.
	Passes, Reads bool
	// The call may change the Memory.
	Memory

	line  *Line[D]
	timer *callTimer
	place *place[D]
	dials []*dial[D]
}

// callTimer times a call until most of its rooms have their answers. The few that lose their writes take a second round, which says nothing of the store.
type callTimer struct {
	began   time.Time
	awaited int
	took    time.Duration
}

func (t *callTimer) answered() {
	if t.awaited--; t.awaited == 0 {
		t.took = time.Since(t.began)
	}
}

// New returns a line whose call asks the store, and ends each party with Done, Again or Next.
func New[D any](call func([]*Party[D]) Outcome) *Line[D] {
	return &Line[D]{call: call, rooms: map[placeKey]*place[D]{}, window: window{size: firstSize}}
}

// Wait returns nil once the dial's party is Done. If ctx ends first the dial leaves the line, though a call may still have it.
func (l *Line[D]) Wait(ctx context.Context, id string, rank Rank, value D) error {
	d := &dial[D]{value: value, rank: rank, served: make(chan struct{})}
	l.mu.Lock()
	if l.dials >= MaxDials && rank > Running || l.dials >= 2*MaxDials && rank != Passing {
		l.mu.Unlock()
		return ErrFull
	}
	key := placeKey{id, rank == Passing}
	at := l.rooms[key]
	if at == nil || at.lapsed() {
		at = &place[D]{placeKey: key, since: time.Now()}
		l.rooms[key] = at
	}
	l.count(rank, 1)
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
	l.count(rank, -1)
	d.gone, at.emptyAt = true, time.Now()
	at.dropGone()
	return err
}

// NoteWrite takes the time of a write that was made elsewhere, so that the first rush finds the line knowing the store.
func (l *Line[D]) NoteWrite(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.noteWrite(took)
	if _, _, first := l.window.limits(); l.dials == 0 {
		l.window.size = first
	}
}

// WriteTakes is how long the last write took.
func (l *Line[D]) WriteTakes() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.writes.took
}

// Len counts the dials that wait, or are at the store.
func (l *Line[D]) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dials
}

func (l *Line[D]) count(rank Rank, n int) {
	if l.dials += n; rank == Passing {
		l.passers += n
	}
}

func (at *place[D]) dropGone() {
	at.waiting = slices.DeleteFunc(at.waiting, func(d *dial[D]) bool { return d.gone })
}

func (at *place[D]) lapsed() bool {
	return !at.busy && len(at.waiting) == 0 && time.Since(at.emptyAt) > keptFor
}

func (at *place[D]) isUnplaced() bool {
	return slices.ContainsFunc(at.waiting, func(d *dial[D]) bool { return d.rank == Unplaced })
}

func (at *place[D]) recall() Memory {
	m := at.Memory
	if !at.unplacedAt.IsZero() {
		m.Waited += time.Since(at.unplacedAt)
	}
	return m
}

func (at *place[D]) endUnplaced() { at.Memory, at.unplacedAt = at.recall(), time.Time{} }

// Done ends the party's waits.
func (p *Party[D]) Done() {
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	p.timer.answered()
	for _, d := range p.dials {
		close(d.served)
	}
	p.place.Memory, p.place.unplacedAt = Memory{}, time.Time{}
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
		p.goBack()
		p.line.advance()
	})
}

// Next puts the party back with another rank, for when its call has ended.
func (p *Party[D]) Next(rank Rank) {
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	p.timer.answered()
	for _, d := range p.dials {
		d.rank = rank
	}
	p.goBack()
}

func (p *Party[D]) goBack() {
	at := p.place
	at.busy, at.Memory, at.waiting = false, p.Memory, append(p.dials, at.waiting...)
	if at.endUnplaced(); at.isUnplaced() {
		at.unplacedAt = time.Now()
	}
	at.dropGone()
}

// Review shows the Unplaced rooms to a test, the oldest first, and lets those go on that pass it. Reviews must not overlap.
func (l *Line[D]) Review(goesOn func(Memory) bool) {
	l.mu.Lock()
	var places []*place[D]
	for _, at := range l.rooms {
		if !at.busy && at.isUnplaced() {
			places = append(places, at)
		}
	}
	memories := make([]Memory, len(places))
	for i, at := range inOrder(places) {
		memories[i] = at.recall()
	}
	l.mu.Unlock()

	var going []*place[D]
	for i, at := range places {
		if goesOn(memories[i]) {
			going = append(going, at)
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range going {
		at.endUnplaced()
		for _, d := range at.waiting {
			if d.rank = min(d.rank, First); at.passes {
				d.rank = Passing
			}
		}
	}
	if len(going) > 0 {
		l.advance()
	}
}

// Reread puts the Unplaced rooms that have no owner into one read. Nothing else tells this node that a roommate has got in through another.
func (l *Line[D]) Reread(context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.rereadAt) < restsPerReread*l.window.reads.took {
		return
	}
	for _, at := range l.rooms {
		if !at.busy && !at.passes && at.Record.Owner == "" && at.isUnplaced() {
			l.rereadAt = time.Now()
			for _, d := range at.waiting {
				d.rank = Unread
			}
		}
	}
	l.advance()
}

func inOrder[D any](places []*place[D]) []*place[D] {
	slices.SortFunc(places, func(a, b *place[D]) int { return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.room, b.room)) })
	return places
}

// advance begins the calls that may begin.
func (l *Line[D]) advance() {
	mayPass := l.passers > 0 && l.passing < passingCalls
	if !l.window.open(true) && !l.window.open(false) && !mayPass {
		return
	}
	// A room that waits for its write is Unread too once another dial has come, since its lesson may have begun elsewhere.
	var ready [Unplaced + 1][]*place[D]
	for key, at := range l.rooms {
		if at.lapsed() {
			delete(l.rooms, key)
		} else if !at.busy && len(at.waiting) > 0 {
			rank, unread := Unplaced, false
			for _, d := range at.waiting {
				if d.rank == Unread {
					unread = true
				} else {
					rank = min(rank, d.rank)
				}
			}
			if ready[rank] = append(ready[rank], at); unread {
				ready[Unread] = append(ready[Unread], at)
			}
		}
	}
	if len(ready[Passing]) > 0 && mayPass {
		l.passing++
		l.begin(ready[Passing], false, func(Outcome, time.Duration) { l.passing-- })
	}
	for _, reads := range []bool{l.wrote, !l.wrote} {
		if !l.window.open(reads) {
			continue
		}
		places := ready[Unread]
		if !reads {
			places = slices.Concat(inOrder(ready[Running]), inOrder(ready[Owned]), inOrder(ready[First]))
		}
		switch places = slices.DeleteFunc(places, func(at *place[D]) bool { return at.busy }); {
		case len(places) == 0:
		case reads:
			l.wrote = false
			l.begin(places, true, l.window.enterRead())
		default:
			l.wrote, places = true, places[:min(len(places), l.window.size)]
			l.begin(places, false, l.window.enter(len(places)))
		}
	}
}

func (l *Line[D]) begin(places []*place[D], reads bool, end func(Outcome, time.Duration)) {
	var parties []*Party[D]
	timer := &callTimer{began: time.Now(), awaited: len(places)/2 + 1}
	for _, at := range places {
		if !reads { // a lesson goes on waiting for space while it is reread
			at.endUnplaced()
		}
		p := &Party[D]{Room: at.room, Passes: at.passes, Reads: reads, Memory: at.Memory, line: l, timer: timer, place: at, dials: at.waiting}
		for _, d := range p.dials {
			p.Dials = append(p.Dials, d.value)
		}
		parties, at.waiting, at.busy = append(parties, p), nil, true
	}
	go func() {
		outcome := l.call(parties)
		l.mu.Lock()
		defer l.mu.Unlock()
		end(outcome, cmp.Or(timer.took, time.Since(timer.began)))
		l.advance()
	}()
}
