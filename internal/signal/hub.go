// Package signal serves participants' WebSockets. For each room that this relay
// owns or stands by for, it keeps the roster, negotiates the sessions, and makes
// the packet path follow the room's stored record.
package signal

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/token"
	"github.com/brightbay/brightrelay/internal/wallclock"
)

// Config is what a Hub needs.
type Config struct {
	Relay  string // this node's name
	Engine *shard.Engine
	Tokens *token.Keyring
	Clock  *wallclock.Clock
	// ICEServers, unless nil, returns the TURN servers for one member.
	ICEServers func(user string) []protocol.ICEServer
	// ObserveLink takes each periodic sample of a link.
	ObserveLink    func(media.PeerStats)
	MaxConnections int
	Log            *slog.Logger
}

// Hub holds this relay's lessons. It is safe for concurrent use.
type Hub struct {
	config Config
	turns  turns

	connections atomic.Int64 // open WebSockets
	sessions    atomic.Int64

	// mu is never held while a lesson's lock is taken.
	mu       sync.Mutex
	lessons  map[string]*lesson
	active   map[*session]struct{} // those that carry media
	counters map[string]uint64
}

// NewHub returns a Hub without lessons.
func NewHub(config Config) *Hub {
	// An alert on a counter's rise misses the first event, unless the counter starts at zero.
	counters := map[string]uint64{"sessions_opened": 0, "bad_handshakes": 0, "complaints_of_strays": 0}
	for _, code := range protocol.Codes {
		counters["refused_"+string(code)], counters["ended_"+string(code)] = 0, 0
	}
	return &Hub{
		config: config, turns: make(turns, turnsPerCore*shard.Cores()),
		lessons: map[string]*lesson{}, active: map[*session]struct{}{}, counters: counters,
	}
}

// Apply makes a room's sessions and media follow its record, unless a later one
// has been applied. On return, no packet leaves that the record forbids.
func (h *Hub) Apply(record room.Room, route protocol.Route) {
	h.with(record.ID, func(l *lesson) { l.apply(record, route) })
}

// Drop ends a room's sessions, because it no longer named this relay at the revision.
func (h *Hub) Drop(roomID string, revision int64) {
	h.with(roomID, func(l *lesson) { l.drop(revision) })
}

// Presence returns who is, or was, connected to a room on this relay.
func (h *Hub) Presence(roomID string) (p Presence) {
	h.with(roomID, func(l *lesson) { p = l.presence() })
	return p
}

// Sessions counts the sessions, and those of them that carry media.
func (h *Hub) Sessions() (all, people int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int(h.sessions.Load()), len(h.active)
}

// Counters returns counts since the start, under a fixed set of names.
func (h *Hub) Counters() map[string]uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.counters)
}

// Close ends every session. Clients then look for another relay.
func (h *Hub) Close() {
	h.mu.Lock()
	ids := slices.Collect(maps.Keys(h.lessons))
	h.mu.Unlock()
	for _, id := range ids {
		h.with(id, func(l *lesson) { l.endAll(protocol.NewError(protocol.CodeUnavailable, "the relay is stopping")) })
	}
}

func (h *Hub) setActive(s *session, active bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if active {
		h.active[s] = struct{}{}
	} else {
		delete(h.active, s)
	}
}

func (h *Hub) count(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counters[name]++
}

// with runs do on a room's locked lesson, if there is one.
func (h *Hub) with(roomID string, do func(*lesson)) {
	h.mu.Lock()
	l := h.lessons[roomID]
	h.mu.Unlock()
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		do(l)
	}
}

// open returns a room's lesson, locked, and makes it if need be.
func (h *Hub) open(roomID string) *lesson {
	for {
		h.mu.Lock()
		l := h.lessons[roomID]
		if l == nil {
			l = newLesson(h, roomID)
			h.lessons[roomID] = l
		}
		h.mu.Unlock()
		l.mu.Lock()
		if !l.forgotten {
			return l
		}
		l.mu.Unlock()
	}
}

// forget removes a locked lesson that has nothing left to do.
func (h *Hub) forget(l *lesson) {
	l.forgotten = true
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.lessons, l.id)
}
