package cluster

import (
	"sync"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// joiner is a client that asks to be let into a room.
type joiner struct {
	claims  token.Claims
	client  string
	seen    protocol.Seen
	refusal *protocol.Error // by the record as it was last read
}

// parties lets the joiners of a room who arrive during one call to the store share
// the next. One after another, the last of eight would wait for eight writes.
type parties struct {
	mu   sync.Mutex
	last map[string]*party // by room
}

type party struct {
	joiners []*joiner
	// left is set before the store is read, so nobody is judged by a record older than their arrival.
	left bool
	done chan struct{}
	room room.Room
	err  error
}

// join returns what admit gave for a party with this joiner in it.
func (ps *parties) join(j *joiner, admit func([]*joiner) (room.Room, error)) (room.Room, error) {
	id := j.claims.Room
	ps.mu.Lock()
	before := ps.last[id]
	if before != nil && !before.left {
		before.joiners = append(before.joiners, j)
		ps.mu.Unlock()
		<-before.done
		return before.room, before.err
	}
	p := &party{joiners: []*joiner{j}, done: make(chan struct{})}
	ps.last[id] = p
	ps.mu.Unlock()

	if before != nil {
		<-before.done
	}
	ps.mu.Lock()
	p.left = true
	ps.mu.Unlock()
	p.room, p.err = admit(p.joiners)

	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.last[id] == p {
		delete(ps.last, id)
	}
	close(p.done)
	return p.room, p.err
}
