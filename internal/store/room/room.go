// Package room defines the stored record of a lesson: who may join, what may be
// resent to them, and which relay carries it.
package room

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// MaxMembers is the size of the largest class.
	MaxMembers = 8
	// MaxObservers may watch it.
	MaxObservers = 4
	// MaxAssistants may listen and speak.
	MaxAssistants = 2
)

// ErrFull refuses a member beyond those.
var ErrFull = fmt.Errorf("a room has at most %d tutors and students, %d observers and %d assistants", MaxMembers, MaxObservers, MaxAssistants)

// ErrNoMember says that a room has no member with that ID.
var ErrNoMember = errors.New("no such member")

// Role decides what a participant may do, and whose video is the last to be paused.
type Role string

// The roles.
const (
	Tutor     Role = "tutor"
	Student   Role = "student"
	Observer  Role = "observer"
	Assistant Role = "assistant"
	Recorder  Role = "recorder" // of RecorderID alone
)

// Member is someone who may join a room.
type Member struct {
	ID   string `json:"id"`
	Name string `json:"name,omitempty"`
	Role Role   `json:"role"`
	// Incarnation is drawn anew whenever the ID is added, and tokens carry it.
	// So a removed member's token stays dead if the ID is added again.
	Incarnation string `json:"incarnation"`
	// Denied is what they may not publish.
	Denied track.SourceSet `json:"denied,omitempty"`
	// Denials counts how often they have lost or regained each source.
	Denials track.Denials `json:"denials,omitzero"`
	// Unlocked is when they last regained each. A device that a page had switched on before that stays off.
	Unlocked track.Unlocks `json:"unlocked,omitzero"`
	// Waiting lets them join, but neither send nor receive.
	Waiting bool `json:"waiting,omitempty"`
}

// Former is an earlier owner, with the clients that may still publish to it.
type Former struct {
	Relay   string   `json:"relay"`
	Epoch   uint64   `json:"epoch"` // that it served
	Clients []string `json:"clients"`
}

// Room is the stored record.
type Room struct {
	ID      string        `json:"id"`
	Created time.Time     `json:"created"`
	Members []Member      `json:"members,omitempty"`
	Budget  budget.Budget `json:"-"`
	// Region, unless empty, is where its relays should be.
	Region string `json:"region,omitempty"`
	Rules
	// Metadata is the application's own JSON, compacted. It goes into events.
	Metadata     string       `json:"metadata,omitempty"`
	PastMetadata PastMetadata `json:"past_metadata,omitempty"`
	// Ended is the room's revision before the last call that ended its lesson: see EndLesson.
	Ended int64 `json:"ended,omitempty"`

	// Owner carries the media. Standby takes over from it, and then SecondStandby. Any may be empty.
	Owner         string `json:"owner,omitempty"`
	Standby       string `json:"standby,omitempty"`
	SecondStandby string `json:"second_standby,omitempty"`
	// Predecessor, unless empty, is the owner that the stored record still names: see Succeeded. It is never stored.
	Predecessor string `json:"predecessor,omitempty"`
	// Former lists earlier owners that may still carry media. They go on receiving the record, and every
	// change waits for them. An entry goes only on evidence: that relay's own word, or its last client's.
	Former []Former `json:"former,omitempty"`
	// Clients lists all that may be connected to the owner. A client is stored
	// here before it is let in, so a new owner knows whom to wait for.
	Clients []string `json:"clients,omitempty"`
	// Devices holds, by member, the client that they used last.
	Devices map[string]Device `json:"devices,omitempty"`
	// Complained holds when each member's complaint last moved the room.
	Complained map[string]time.Time `json:"complained,omitempty"`
	// Survey may be nil.
	Survey *Survey `json:"survey,omitempty"`
	// Outran is when the room last began again above a route that its store had lost.
	Outran time.Time `json:"outran,omitzero"`
	// Refused is when the lesson last found no space. Every node goes by it, so its members are refused together.
	Refused time.Time `json:"refused,omitzero"`
	// WaitedMS is how long the lesson had waited for space when it was sent to its owner, which goes on counting. It is zero once that has answered.
	WaitedMS int64 `json:"waited_ms,omitempty"`
	// Removed holds when each ID was last removed, for a few minutes. A call from before then must not add it.
	Removed map[string]time.Time `json:"removed,omitempty"`
	// Rulings are by member.
	Rulings map[string]Ruling `json:"rulings,omitempty"`
	// Calls holds the latest calls of the API. A late one must not undo them.
	Calls Calls `json:"calls,omitempty"`
	// Used is when the room was last changed, joined or left.
	Used time.Time `json:"used,omitzero"`
	// Attended is when a client was last known to be in the room. Unlike Used, no call of the API sets it.
	Attended time.Time `json:"attended,omitzero"`
	// Attendance and Outbox follow every change: see Track.
	Attendance Attendance `json:"attendance,omitzero"`
	Outbox     Outbox     `json:"outbox,omitzero"`
	// Take is the running one, or else the last: see TrackTake.
	Take Take `json:"take,omitzero"`
	// Part is set only on the way from a backup to the store, and Restoring only between a room's first part and its last.
	Part      Part      `json:"part,omitzero"`
	Restoring Restoring `json:"restoring,omitzero"`
	// Booked is when the last long-lived token ends. The room is kept until then.
	Booked time.Time `json:"booked,omitzero"`
	// Identity is drawn when the record is made. An ID can be used again, and its epochs then start
	// again, so they are compared only under one identity. It is empty in a record of bcdecc3 or earlier.
	Identity string `json:"identity,omitempty"`
	// Began is when the record took a deleted room's place, or was restored. It is zero for any other: see Life.
	Began Millis `json:"began,omitempty"`
	// Doubted is the last time at which some relay may have heard more than was billed. Like Began,
	// it is outside Attendance because release 0.7 writes back only the unknown fields that lie here.
	Doubted Millis `json:"doubted,omitempty"`
	// Epoch rises whenever the owner changes. It stays below 2^53, for JavaScript.
	Epoch uint64 `json:"epoch"`

	// Closed marks a deleted room, without members, whose record is kept until
	// its relays have applied the deletion.
	Closed bool `json:"closed,omitempty"`

	// Revision is set by the store: it rises with every write, across all rooms.
	// It is zero in a room that is not stored yet.
	Revision int64 `json:"-"`

	unknown *unknownFields
}

// New returns a room with the default budget and no members.
func New(id string, now time.Time) Room {
	return Room{ID: id, Created: now.UTC().Truncate(time.Millisecond), Budget: budget.Default, Identity: newIncarnation(), Epoch: 1}
}

// Clone returns a copy that shares no memory with r.
func (r Room) Clone() Room {
	r.Members, r.Former = slices.Clone(r.Members), slices.Clone(r.Former)
	r.Clients, r.Complained = slices.Clone(r.Clients), maps.Clone(r.Complained)
	r.Removed, r.Calls = maps.Clone(r.Removed), slices.Clone(r.Calls)
	r.Devices, r.Rulings = maps.Clone(r.Devices), maps.Clone(r.Rulings)
	r.Attendance.Stays, r.Outbox.Events = slices.Clone(r.Attendance.Stays), slices.Clone(r.Outbox.Events)
	for i := range r.Former {
		r.Former[i].Clients = slices.Clone(r.Former[i].Clients)
	}
	return r
}

// Relays lists, once each, the owner, the standbys and the former owners.
func (r Room) Relays() []string {
	var names []string
	add := func(name string) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	add(r.Owner)
	add(r.Standby)
	add(r.SecondStandby)
	for _, former := range r.Former {
		add(former.Relay)
	}
	return names
}

// ClientKey names one client of a member in Clients.
func ClientKey(member, client string) string { return member + "/" + client }

// Member finds a member, or the recorder, by ID.
func (r Room) Member(id string) (Member, bool) {
	if id == RecorderID {
		return r.recorder()
	}
	if i := r.indexOf(id); i >= 0 {
		return r.Members[i], true
	}
	return Member{}, false
}

// Admit returns the member that a token names, unless they were removed since it was made.
func (r Room) Admit(id, incarnation string) (Member, bool) {
	if m, ok := r.Member(id); ok && m.Incarnation == incarnation {
		return m, true
	}
	return Member{}, false
}

// SetMember adds a member, or changes the name and role of one who keeps their tokens and permissions.
func (r *Room) SetMember(id, name string, role Role) error {
	m, _ := r.Member(id)
	m.ID, m.Name, m.Role = id, name, role
	changed := Room{Members: slices.Clone(r.Members)}
	if err := changed.PutMember(m); err != nil {
		return err
	}
	if err := changed.CheckSize(); err != nil {
		return err
	}
	r.Members = changed.Members
	return nil
}

// PutMember adds a member, or replaces one who keeps their tokens. CheckSize must follow.
func (r *Room) PutMember(m Member) error {
	if err := m.Validate(); err != nil {
		return err
	}
	if i := r.indexOf(m.ID); i >= 0 {
		m.Incarnation = r.Members[i].Incarnation
		r.Members[i] = m
		return nil
	}
	m.Incarnation = newIncarnation()
	r.Members = append(r.Members, m)
	return nil
}

// RemoveMember does nothing if there is no such member.
func (r *Room) RemoveMember(id string) {
	if i := r.indexOf(id); i >= 0 {
		r.Members = slices.Delete(r.Members, i, i+1)
		delete(r.Devices, id)
	}
}

// Close removes every member and marks the room as deleted.
func (r *Room) Close() { r.Members, r.Closed = nil, true }

func (r Room) indexOf(id string) int {
	return slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id })
}

// newIncarnation has 60 random bits. It need only differ from earlier ones: the
// token's signature is what keeps strangers out.
func newIncarnation() string { return rand.Text()[:12] }
