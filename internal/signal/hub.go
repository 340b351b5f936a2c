// Package signal serves participants' WebSockets. For each room that this relay
// owns or stands by for, it keeps the roster, negotiates the sessions, and makes
// the packet path follow the room's stored record.
package signal

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// JudgesTokens, unless nil, reports whether those keys are the cluster's.
	JudgesTokens func() bool
	Clock        *wallclock.Clock
	// ICEServers, unless nil, returns the TURN servers for one session. RevokeTURN is then called at its end, and must not wait.
	ICEServers func(session string) []protocol.ICEServer
	RevokeTURN func(session string)
	// ObserveLink takes each periodic sample of a link.
	ObserveLink    func(media.PeerStats)
	MaxConnections int
	Log            *slog.Logger
}

// Directory is what a Hub needs of the cluster.
type Directory interface {
	// Admit returns the room as the store has it now, after passing it to
	// Hub.Apply. If this relay is the owner, the client is stored in it.
	// A *protocol.Error goes to the client as it is.
	Admit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error)
	// Complained says that a room's Presence has a complaint.
	Complained(roomID string)
	// Searched says that it has a member who is searching.
	Searched(roomID string)
	// Left has a client's word stored, once the delay has passed. It does not wait.
	Left(d room.Departure, delay time.Duration)
	// Mirror passes a Mirror to a standby's Hub.Host.
	Mirror(ctx context.Context, standby string, m Mirror) (Hosted, error)
	// AskOwner has the room's owner call Hub.Remirror. It does not wait.
	AskOwner(roomID string)
}

// Hub holds this relay's lessons. It is safe for concurrent use.
type Hub struct {
	// Directory must be set before any other use.
	Directory Directory

	config Config
	door   door
	turns  turns

	connections atomic.Int64 // open WebSockets that have not been refused
	sessions    atomic.Int64
	mirrors     atomic.Uint64 // sent so far
	closed      atomic.Bool
	signalled   moment
	run         uint64 // tells this process from earlier ones

	// mu is never held while a lesson's lock is taken.
	mu       sync.Mutex
	lessons  map[string]*lesson
	active   map[*session]struct{} // those that carry media
	counters map[string]uint64
}

// NewHub returns a Hub without lessons.
func NewHub(config Config) *Hub {
	// An alert on a counter's rise misses the first event, unless the counter starts at zero.
	counters := map[string]uint64{"sessions_opened": 0, "sessions_kept": 0, "bad_handshakes": 0, "gave_up_waiting": 0, "sockets_stalled": 0, "mirrors_failed": 0, "guests_failed": 0, "owner_unsignalled": 0, "unsignalled_stays": 0}
	for _, code := range protocol.Codes {
		counters["refused_"+string(code)], counters["ended_"+string(code)] = 0, 0
	}
	h := &Hub{
		config: config, run: rand.Uint64(), turns: turns{make(chan struct{}, turnsPerCore*shard.Cores()), config.Engine.Crowded},
		door:    door{newLessons: config.Engine.Joins(), running: config.Engine.NewPacer(shard.DialPrice), leaving: config.Engine.NewPacer(shard.DialPrice)},
		lessons: map[string]*lesson{}, active: map[*session]struct{}{}, counters: counters,
	}
	h.signalled.mark()
	return h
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
func (h *Hub) Presence(roomID string) (p room.Presence) {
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

// Close ends every session.
func (h *Hub) Close() {
	h.closed.Store(true) // the standbys must keep their sessions
	for _, id := range h.lessonIDs() {
		h.with(id, func(l *lesson) { l.endAll(protocol.NewError(protocol.CodeUnavailable, "the relay is stopping")) })
	}
}

func (h *Hub) lessonIDs() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.lessons))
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
