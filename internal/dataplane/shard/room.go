package shard

import (
	"crypto/rand"
	"slices"
	"sync"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Room is one lesson on this relay.
type Room struct {
	shard *shard
	// events come from the thread. Each room has its own, so one that is slow to take them delays no other.
	events mailbox.Mailbox

	// mu guards the fields below it. It is held while commands
	// are sent, which keeps them in order; the shard's thread never takes it.
	mu       sync.Mutex
	members  int
	watchers int
	standby  bool
	behind   string
	closed   bool
	sessions []*Session
	weight   weight // as last added to the shard's

	// The rest belongs to the shard's thread.
	budget  media.Budget
	media   *media.Room // nil on standby
	open    []*Session
	peers   int
	streams int // as last added to the shard's
	turn    int // its place among the active rooms, while it has peers
}

func newRoom(s *shard, config RoomConfig) *Room {
	r := &Room{shard: s, members: config.Members, watchers: config.Watchers, standby: config.Standby, behind: config.Behind, budget: config.Budget}
	r.events.RunOnDemand()
	r.reweigh()
	s.shared.rooms.Add(1)
	if !config.Standby {
		s.commands.Defer(r.activate)
	}
	return r
}

// reweigh brings the shard's load up to date.
func (r *Room) reweigh() {
	var w weight
	if seated, watchers := r.headcount(); !r.closed {
		w = weight{cohortOf(r.standby, r.behind), seated, watchers}
	}
	r.shard.engine.placement.replace(r.shard.index, r.weight, w)
	r.weight = w
}

// Activate makes a standby room carry media, for each session once it is connected.
func (r *Room) Activate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.standby && !r.closed {
		r.standby = false
		r.reweigh()
		r.shard.call(r.activate)
	}
}

func (r *Room) activate() {
	r.media = r.shard.core.NewRoom(r.budget)
	for _, session := range slices.Clone(r.open) {
		session.leaveLine()
		session.join()
	}
}

// Deactivate makes the room a standby again, behind those relays. Its sessions stay connected, and no
// media leaves for them afterwards. One that has a path through TURN loses it.
func (r *Room) Deactivate(behind string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.standby && !r.closed {
		r.standby, r.behind = true, behind
		r.reweigh()
		r.shard.call(r.deactivate)
	}
}

func (r *Room) deactivate() {
	r.deliver()
	for _, session := range r.open {
		if session.peer != nil {
			session.numbering = session.peer.Numbering()
		}
	}
	for _, session := range r.open {
		session.cutLegs()
		if session.peer != nil {
			r.addPeers(-1)
		}
		session.peer, session.epoch = nil, 0
		session.fedBack.Store(0)
	}
	r.media.Close()
	r.media = nil
}

// SetBudget binds before it returns.
func (r *Room) SetBudget(b media.Budget) {
	r.shard.call(func() {
		if r.budget = b; r.media != nil {
			r.media.SetBudget(b)
		}
		for _, session := range r.open {
			session.voidWaiting()
		}
	})
}

// Close closes the room and its sessions.
func (r *Room) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return
	}
	for _, session := range r.sessions {
		session.ended.Store(true)
	}
	r.closed, r.sessions = true, nil
	r.reweigh()
	r.shard.shared.rooms.Add(-1)
	r.shard.call(func() {
		for len(r.open) > 0 {
			r.open[0].close()
		}
		if r.media != nil {
			r.media.Close()
			r.media = nil
		}
	})
}

// OpenSession adds a connection. Close the member's old one first.
func (r *Room) OpenSession(config SessionConfig) (*Session, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &Session{shard: r.shard, room: r, config: config, ice: transport.NewCredentials(), opened: udp.Now(), weightless: config.Prepared}
	_, _ = rand.Read(s.probeKey[:]) // it never fails
	// Nothing can reach the session before its offer, so this need not wait.
	if r.closed || !r.shard.commands.Defer(s.open) {
		return nil, ErrClosed
	}
	r.sessions = slices.DeleteFunc(r.sessions, func(s *Session) bool { return s.ended.Load() })
	r.sessions = append(r.sessions, s)
	r.shard.engine.joins.Charge(SessionPrice)
	r.reweigh()
	return s, nil
}

// addPeers keeps count of the sessions that carry media. Only a room that has
// some is ticked.
func (r *Room) addPeers(n int) {
	s, before := r.shard, r.peers
	r.peers += n
	r.countStreams()
	if before == 0 {
		r.turn, s.active = len(s.active), append(s.active, turn{Room: r, media: r.media})
	} else if r.peers == 0 {
		s.active = slices.Delete(s.active, r.turn, r.turn+1)
		for i := r.turn; i < len(s.active); i++ {
			s.active[i].turn = i
		}
	}
}

func remove[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
