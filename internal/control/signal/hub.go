// Package signal runs this relay's lessons. It gives package lesson what that lacks: the clock, timers, a lock for each
// room, the packet path and the clients' channels. It also holds the limits on how fast clients may join and speak.
package signal

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// MediaLifetime is how long a relay may go on sending a publisher's packets after the publisher has left
	// it. It is the only timer that an acknowledgement rests on, and that relay's socket enforces it.
	MediaLifetime = longestUplink + shard.PacketLifetime
	// longestUplink is a full queue on the publisher's link.
	longestUplink = time.Second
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
	// Rewrite, unless nil, points the addresses in a message at its member's emulated link.
	Rewrite func(room, member string, m protocol.Message) (protocol.Message, error)
	// Report takes each sample and event for the lessons' reports. It must not wait.
	Report func(quality.Entry)
	// ReadRoom asks the store.
	ReadRoom func(ctx context.Context, id string) (room.Room, error)
	// Version, unless nil, returns the cluster's.
	Version func() compat.Version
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
	// Readmit is Admit for a client that has its session, and so need not be stored again.
	Readmit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error)
	// Holds reports whether a dial does better to wait here than to try another node.
	Holds(roomID string, join protocol.Join) bool
	// SendsOn reports whether a newcomer to a room will most likely get no session here for now, and so need not wait until there is time to open one.
	SendsOn(roomID string) bool
	// Locate guesses where a room's lesson is running, if that is on another relay and the token is valid there. It changes nothing.
	Locate(ctx context.Context, claims token.Claims, client string) protocol.Route
	// Complained says that a room's Presence has a complaint.
	Complained(roomID string)
	// Searched says that it has a member who is searching.
	Searched(roomID string)
	// Left has a client's departure stored, once the delay has passed. It does not wait.
	Left(d room.Departure, delay time.Duration)
	// Mirror passes a Mirror to a standby's Hub.Host.
	Mirror(ctx context.Context, standby string, m lesson.Mirror) (lesson.Hosted, error)
	// AskOwner has the room's owner call Hub.Remirror. It does not wait.
	AskOwner(roomID string)
}

// Hub holds this relay's lessons. It is safe for concurrent use.
type Hub struct {
	// Directory must be set before any other use.
	Directory Directory

	config Config
	door   door
	// A client that is failing over waits for no newcomer's turn.
	turns, resumeTurns turns

	newBonds, leaves *perkey.Limiter[dialler]

	connections  atomic.Int64 // open channels that have not been refused
	closed       atomic.Bool
	signalled    moment
	congestion   reach.Congestion // belongs to Unheard
	crowds       reach.Crowds     // likewise
	congested    atomic.Bool
	confined     atomic.Bool
	brief        atomic.Bool
	queuedPlaces atomic.Uint64
	queue        atomic.Int64

	// mu is never held while a runner's lock is taken.
	mu       sync.Mutex
	runners  map[string]*runner // by room
	active   map[*peer]struct{} // those that carry media
	bonds    map[bondKey]*bond
	standbys int // sessions
	counters map[string]uint64
}

// NewHub returns a Hub without lessons.
func NewHub(config Config) *Hub {
	// An alert on a counter's rise misses the first event, unless the counter starts at zero.
	counters := map[string]uint64{
		"sessions_opened": 0, "sessions_kept": 0, "bad_handshakes": 0, "gave_up_waiting": 0, "dials_queued": 0, "mirrors_failed": 0,
		"dials": 0, "dials_by_channel": 0, "dials_by_ticket": 0, "ticket_requests": 0, "channel_values_dropped": 0, "checks": 0, "leaves_refused": 0,
	}
	for _, name := range lesson.Counts {
		counters[string(name)] = 0
	}
	for _, code := range protocol.Codes {
		counters["refused_"+string(code)], counters["ended_"+string(code)] = 0, 0
	}
	h := &Hub{
		config: config, turns: newTurns(config.Engine), resumeTurns: newTurns(config.Engine),
		door: door{
			newLessons: config.Engine.Joins(), running: config.Engine.NewPacer(shard.DialPrice), resuming: config.Engine.NewPacer(shard.DialPrice),
			sentOn: config.Engine.NewPacer(shard.DialPrice), refused: config.Engine.NewPacer(shard.DialPrice), leaving: config.Engine.NewPacer(shard.DialPrice),
		},
		runners: map[string]*runner{}, active: map[*peer]struct{}{}, bonds: map[bondKey]*bond{}, counters: counters,
		newBonds: newMemberLimiter(), leaves: newMemberLimiter(),
	}
	h.signalled.mark()
	return h
}

// Apply makes a room's sessions and media follow its record, unless a later one
// has been applied. On return, no packet leaves that the record forbids.
func (h *Hub) Apply(record room.Room, route protocol.Route) {
	h.with(record.ID, func(l *lesson.Lesson) { l.Apply(record, route) })
}

// Drop ends a room's sessions, because it no longer named this relay at the revision.
func (h *Hub) Drop(roomID string, revision int64) {
	h.with(roomID, func(l *lesson.Lesson) { l.Drop(revision) })
}

// Presence returns who is, or was, connected to a room on this relay.
func (h *Hub) Presence(roomID string) (p room.Presence) {
	h.with(roomID, func(l *lesson.Lesson) { p = l.Presence() })
	return p
}

// Heard returns this relay's evidence of a room's attendance, even if it only stands by.
func (h *Hub) Heard(roomID string) (heard room.Hearing) {
	h.with(roomID, func(l *lesson.Lesson) { heard = l.Heard() })
	return heard
}

// Recording says what keeps a room's lesson from being recorded.
func (h *Hub) Recording(roomID string) (r lesson.Recording) {
	h.with(roomID, func(l *lesson.Lesson) { r = l.Recording() })
	return r
}

// Prove has a standby probe a room's clients. Their replies show in its Presence.
func (h *Hub) Prove(roomID string) { h.with(roomID, (*lesson.Lesson).Prove) }

// Remirror tells a room's standbys of its clients again, if this relay owns it.
func (h *Hub) Remirror(roomID string) { h.with(roomID, (*lesson.Lesson).Remirror) }

// Host keeps sessions for an owner's clients. If the lesson lacks their record, it first calls apply, which must pass the room to Apply.
func (h *Hub) Host(m lesson.Mirror, apply func() error) (hosted lesson.Hosted, err error) {
	var behind bool
	r := h.open(m.Room, func(l *lesson.Lesson) {
		if behind = l.Expect() < m.Revision; !behind {
			hosted, err = l.Host(m)
		}
	})
	if !behind {
		return hosted, err
	}
	if err := apply(); err != nil {
		return hosted, err
	}
	r.step(func(l *lesson.Lesson) { hosted, err = l.Host(m) })
	return hosted, err
}

// HoldsDepartures reports whether a client's departure that matters is neither stored nor with the Directory.
func (h *Hub) HoldsDepartures() (holds bool) {
	h.each(func(l *lesson.Lesson) { holds = holds || l.HoldsDepartures() })
	return holds
}

// LeavesToCopy returns, once, each "leave" that a crash of this relay would lose, and that a room waits for.
func (h *Hub) LeavesToCopy() (leaves []room.Departure) {
	h.each(func(l *lesson.Lesson) { leaves = append(leaves, l.LeavesToCopy()...) })
	return leaves
}

// Stats returns the recent samples of a room's members.
func (h *Hub) Stats(roomID string) (people []api.PersonStats) {
	h.with(roomID, func(l *lesson.Lesson) {
		for _, link := range l.Links() {
			people = append(people, api.PersonStats{Member: api.Member{ID: link.Member}, Connected: link.Connected, Samples: link.Samples})
		}
	})
	return people
}

// Sessions counts the sessions that a drain must wait for, and those of them that carry media.
func (h *Hub) Sessions() (all, people int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.standbys + len(h.active), len(h.active)
}

// Counters returns counts since the start, under a fixed set of names.
func (h *Hub) Counters() map[string]uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.counters)
}

// Close ends every session.
func (h *Hub) Close() {
	h.closed.Store(true)
	h.each(func(l *lesson.Lesson) { l.EndAll(protocol.NewError(protocol.CodeUnavailable, "the relay is stopping")) })
}

func (h *Hub) count(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counters[name]++
}

// tally keeps the counts of sessions.
func (h *Hub) tally(change lesson.RoleChanged) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch change.From {
	case lesson.NoRole:
		h.counters["sessions_opened"]++
	case lesson.Standby:
		h.standbys--
	case lesson.Active:
		if delete(h.active, change.Peer.(*peer)); change.To != lesson.NoRole {
			h.counters["sessions_kept"]++
		}
	}
	switch change.To {
	case lesson.Standby:
		h.standbys++
	case lesson.Active:
		h.active[change.Peer.(*peer)] = struct{}{}
	}
	if change.Reason != nil {
		h.counters["ended_"+string(change.Reason.Code)]++
	}
}

// find returns nil if a room has no lesson here.
func (h *Hub) find(roomID string) *runner {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.runners[roomID]
}

func (h *Hub) all() []*runner {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.runners))
}

// with gives an event to a room's lesson, if there is one.
func (h *Hub) with(roomID string, event func(*lesson.Lesson)) {
	if r := h.find(roomID); r != nil {
		r.step(event)
	}
}

func (h *Hub) each(event func(*lesson.Lesson)) {
	for _, r := range h.all() {
		r.step(event)
	}
}

// open is with, but makes the lesson if need be.
func (h *Hub) open(roomID string, event func(*lesson.Lesson)) *runner {
	for {
		h.mu.Lock()
		r := h.runners[roomID]
		if r == nil {
			r = newRunner(h, roomID)
			h.runners[roomID] = r
		}
		h.mu.Unlock()
		forgotten := false
		r.step(func(l *lesson.Lesson) {
			if forgotten = r.forgotten; !forgotten {
				event(l)
			}
		})
		if !forgotten {
			return r
		}
	}
}
