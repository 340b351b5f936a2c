// Package lesson is one room on one relay, as a pure state machine. It admits clients, keeps the roster,
// negotiates the sessions, mirrors them to the standbys, and makes the packet path follow the room's stored record.
//
// It has no socket, clock, lock or goroutine, so the same code runs in a relay and in a simulator. Its caller takes turns:
//
//  1. SetTime.
//  2. One event, which is an exported method, such as Apply, Join, Receive or Tick.
//  3. Arrange for a Tick at the Deadline.
//
// What the event causes comes out as Actions. Only the packet path is called directly, through
// Media, since its answers are needed at once and a change must be in force when Apply returns.
package lesson

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Config is what a Lesson needs. Nothing in it may call the Lesson back within an event.
type Config struct {
	Room, Relay string // their names
	// Emit takes each Action as soon as it is decided, so that no message waits for a slow packet path.
	Emit        func(Action)
	OpenMedia   func(MediaConfig) Media
	Credentials Credentials
	Random      *rand.Rand
	// TimeOfDay returns the cluster's.
	TimeOfDay func() time.Time
	// Version, unless nil, returns the cluster's.
	Version func() compat.Version
	// MediaLifetime is how long a relay may go on sending a publisher's packets after the publisher has left it.
	MediaLifetime time.Duration
}

// Credentials makes the secrets that clients are given.
type Credentials interface {
	// SessionID returns one that nobody can guess.
	SessionID() string
	ICEServers(sessionID string) []protocol.ICEServer
	// Renew returns a new token if the client's is about to expire, or is outdated, as by an old key. Otherwise the token is empty.
	Renew(claims token.Claims, outdated bool) (string, token.Claims)
}

// Lesson is one room on this relay.
type Lesson struct {
	config Config
	began  time.Time
	now    time.Time
	timers []timer // the earliest first

	record room.Room // the latest applied
	route  protocol.Route

	joining  []*Channel // those that ask for a new session
	sessions []*Session // at most one for each member
	prepared []*Session // the oldest first
	media    Media      // open while there are sessions
	offers   negotiate.Room
	pings    uint64 // sent so far

	joins      map[string]time.Time   // by member and incarnation: see limitJoins
	departures map[string][]departure // by client
	left       map[string]time.Time   // likewise, for as long as a dial may be under way
	// These are by member.
	devices      map[string]room.Device // those that the record may lack
	complaints   map[string]complaint
	histories    map[string]*quality.History
	pathless     map[string]bool // their last connection here failed
	unconnected  map[string]bool // it never came up
	misfits      misfits
	heeded       map[string]*heed
	reservations map[string]reservation
	dropouts     map[string]dropout
	tutors       supervision

	expectedTutors map[string]string // see expectTutors

	exchange  *message.Exchange           // nil until a member sends a message
	audiences map[string]message.Audience // the owner's, on a standby
	comings   map[string]coming           // by member

	mirroring              mirroring // on the owner
	hosting                hosting   // on a standby
	hearing                hearing
	withoutRED, withoutAV1 formatBar
	vp8                    vp8Demand
	announcement           announcement
	deafness               deafness
	steppedDown            uint64 // the epoch for which this relay last did
	isolatedAt             time.Time
	shutAt                 time.Time // when the room was last outside its hours
	busyAt, keepaliveAt    time.Time
	forgotten              bool
}

type timer struct {
	at time.Time
	do func()
}

// New returns a lesson that has no record yet.
func New(config Config, now time.Time) *Lesson {
	l := &Lesson{
		config: config, began: now, now: now, busyAt: now, keepaliveAt: now,
		joins:        map[string]time.Time{},
		departures:   map[string][]departure{},
		left:         map[string]time.Time{},
		comings:      map[string]coming{},
		devices:      map[string]room.Device{},
		complaints:   map[string]complaint{},
		histories:    map[string]*quality.History{},
		pathless:     map[string]bool{},
		reservations: map[string]reservation{},
		dropouts:     map[string]dropout{},
		unconnected:  map[string]bool{},
		misfits:      misfits{},
		heeded:       map[string]*heed{},
		mirroring:    mirroring{run: config.Random.Uint64()},
	}
	l.after(upkeepEvery, l.upkeep)
	return l
}

// SetTime gives the time of the next event, by a clock that never goes back.
func (l *Lesson) SetTime(now time.Time) { l.now = now }

// Deadline is when Tick is next due, or zero if it never is.
func (l *Lesson) Deadline() time.Time {
	if len(l.timers) == 0 {
		return time.Time{}
	}
	return l.timers[0].at
}

// Tick does what has become due.
func (l *Lesson) Tick() {
	for len(l.timers) > 0 && !l.timers[0].at.After(l.now) {
		do := l.timers[0].do
		l.timers = slices.Delete(l.timers, 0, 1)
		do()
	}
}

// after has a later Tick call do. No timer is ever stopped, so do must check that it still applies.
func (l *Lesson) after(delay time.Duration, do func()) {
	at, i := l.now.Add(delay), len(l.timers)
	for i > 0 && l.timers[i-1].at.After(at) {
		i--
	}
	l.timers = slices.Insert(l.timers, i, timer{at, do})
}

func (l *Lesson) since(then time.Time) time.Duration { return l.now.Sub(then) }

func (l *Lesson) jitter(most time.Duration) time.Duration {
	return time.Duration(l.config.Random.Int64N(int64(most)))
}

func (l *Lesson) emit(a Action) { l.config.Emit(a) }

func (l *Lesson) owned() bool { return l.record.Owner == l.config.Relay }

// StandsBy reports whether this relay is one of the room's standbys.
func (l *Lesson) StandsBy() bool { return slices.Contains(l.record.Standbys(), l.config.Relay) }
