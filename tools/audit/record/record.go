// Package record holds what the audit saw, with no opinion on it.
package record

import (
	"encoding/gob"
	"errors"
	"os"
	"slices"
	"time"
)

// Time counts from the start of the run. Zero means never.
type Time = time.Duration

// Record is everything that one run observed.
type Record struct {
	Began time.Time
	// Measured runs from when everyone had joined until they began to leave.
	Measured Span
	Stays    []Stay
	// Transit is the longest round trip on the real network. When it is zero the
	// network is private, and what a socket sent has certainly arrived.
	Transit time.Duration
	// Overlap says that faults made by others overlapped, so only safety and recovery are promised.
	Overlap  bool
	Sessions []*Session
	Routes   []Route
	Refusals []Refusal
	Pings    []Ping
	Replays  []Replay
	// Attaches are tries to reach a connection again after a final error, whenever its cause was acknowledged.
	Attaches []Replay
	Writes   []Write
	Reads    []Read
	Held     []Held
	Faults   []Fault
	// NoQuorum is when most of the store was certainly down, and Drains when a node was certainly told to drain.
	NoQuorum []Span
	Drains   []Spell
	// Outdated is when a relay was left running on a store that had been replaced, and could not yet know.
	// Awaited is the part of those for which the restore was pending, and waited for the relays of the earlier store.
	Outdated, Awaited []Spell
	// Races are pairs of one member's devices that began too close together for a relay to tell the younger.
	Races   [][2]Person
	Scrapes []Scrape
	// Stalls are when the audit did not run, and Crowded when its cores, which the nodes share, had no time to spare.
	Crowded []Span
	Stalls  []Span
	Mishaps []Mishap
	// EventsDue says that every lesson has been ended, so that Events must be whole. Each of the Rebuilds runs from the start of its backup to that of its restore.
	Events    []Event
	EventsDue bool
	Rebuilds  []Span
	// MessagesDue says that the cluster's version has lessons' messages.
	Correspondents []Correspondent
	MessagesDue    bool
	// Captures were made on the relays' machines, and are added when the record is judged again.
	Captures [][]Sighting
}

// Span is a stretch of time.
type Span struct{ From, To Time }

// Overlaps reports whether the spans share an instant.
func (s Span) Overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Holds reports whether o lies within s.
func (s Span) Holds(o Span) bool { return s.From <= o.From && o.To <= s.To }

// Spell is a time in which something held for one node.
type Spell struct {
	Span
	Node, URL string
}

// Person is one device of a member of a room.
type Person struct {
	Room, Member string
	// Since is when it got its token. That tells it from others under the same ids.
	Since Time
}

func (p Person) String() string { return p.Room + "/" + p.Member }

// Stay is the time for which someone should have had sound and pictures: until they left, or their removal began.
// Only those on links for which resuming is promised have one.
type Stay struct {
	Person
	Span
	// Late says that they joined in mid-round. They are timed from the first thing that they played.
	Late bool
	// Muted are the kinds that they do not send.
	Muted []Kind
	// Shares says that they send a screen's sound, and Plain that they are offered none.
	Shares, Plain bool
	// Loss and Delay are those of their link, each way.
	Loss  float64
	Delay time.Duration
}

// Session is one PeerConnection to one relay.
type Session struct {
	Person
	Relay    string
	Opened   Time
	Sent     []Packet
	Received []Packet
	Played   []Play
}

// Kind tells what a packet carries.
type Kind uint8

// The kinds of packet.
const (
	Audio Kind = iota
	Video
	Probe
	Garbled // It did not decrypt or parse.
	Unnamed // It is RTX that no offer to this client ever named, so its ID lacks the SSRC.
	// ScreenAudio is only of a Play. Its packets are Audio, and those that are sent are Shared.
	ScreenAudio
)

// ID names a packet. The timestamp tells one lap of the sequence numbers from the next.
type ID struct {
	SSRC, Timestamp uint32
	Seq             uint16
}

// Packet is one RTP packet at the relay's end of a link.
type Packet struct {
	ID
	// At is the kernel's time of arrival for a received packet. For a sent one it is
	// when the system call returned, or zero if the link lost it. So a stall of
	// the audit can make a resend look younger, but never older.
	At Time
	// Began is when the system call for a sent packet began.
	Began Time
	// Content is a hash of the packet without its SSRC and what a hop adds, and Wire of the datagram.
	Content, Wire uint64
	Size          uint16
	// Unseen counts the transport-wide numbers that were skipped before this packet.
	Unseen         uint16
	Kind           Kind
	RTX, StartsKey bool
	Shared         bool
}

// Play is an audio packet, or a decodable video frame, reaching the application.
type Play struct {
	At   Time
	SSRC uint32
	Kind Kind
}

// Route is a relay's word on who owns a room.
type Route struct {
	// Since is a time at which the room that this is about existed. Its id may have been used before, or again.
	At, Since   Time
	Room, Owner string
	Epoch       int64
}

// Refusal is a final error given to a client.
type Refusal struct {
	Person
	At   Time
	Code string
}

// Ping is a relay's WebSocket ping, which a device has answered. That is all that it takes to replace an older one.
type Ping struct {
	Person
	At Time
}

// Replay is a try of a token after its member's removal was acknowledged.
type Replay struct {
	Person
	At       Time
	URL      string
	Welcomed bool
}

// NamePrefix starts every display name, so that logs and disks can be searched for them.
const NamePrefix = "Pupil No. "

// DefaultBudget is that of a new room. Pictures are promised to resume under it.
var DefaultBudget = Budget{Ratio: 0.6, Burst: 512 << 10, MaxAgeMS: 400}

// BudgetKey is the Key of a room's budget. Every other key is a member's id, or that with LimitsSuffix.
const BudgetKey = "(budget)"

// LimitsSuffix makes a member's id the Key of their Limits.
const LimitsSuffix = " (limits)"

// Limits are what a member may not do. An Assistant has NoVideo and NoScreen by its role.
type Limits struct{ NoAudio, NoVideo, NoScreen, Waiting, Assistant bool }

// Budget is a room's repair budget.
type Budget struct {
	Ratio    float64 `json:"ratio"`
	Burst    int     `json:"burst_bytes"`
	MaxAgeMS int     `json:"max_age_ms"`
}

// Value is a budget, or a member's name or limits. The zero Value is an absent member, or the budget of an absent room.
type Value struct {
	Name   string
	Budget Budget
	Limits Limits
}

// Write is one change, repeated until it was acknowledged. Writes of one key never overlap.
type Write struct {
	Room, Key    string
	Value        Value
	Began, Acked Time
	// Abandoned counts the tries that got no answer.
	Abandoned int
	// GivenUp says that it was not repeated: its one try had passed its deadline, or it was a deletion that was pending.
	GivenUp bool
}

// Held is a change without a deadline, sent to a node that was paused or cut off.
type Held struct {
	// Span runs from when the request had been written until the fault began to end.
	Span
	Room string
	Cut  bool
	// Status is zero if there was no answer. Stored says that a later read showed the change.
	Status int
	Stored bool
}

// Read is an answered read of a room. A room that was not found has no values.
type Read struct {
	Span
	Room, URL, Owner string
	Values           map[string]Value
}

// Fault lasts from its first blow until the cluster is whole again, or until the next begins.
type Fault struct {
	Span
	Blows []Blow
	// Nodes are those that it hit. All others are sound.
	Nodes []string
	// Culprit is the one of them that was party to every blow, if there is just one.
	Culprit string
	// Overlap is when it stopped being one node's fault, if it did. From then on resuming has no time limit.
	Overlap Time
	// Cured is when the last blow had been undone, and Ready when every node then said that it was ready.
	Cured, Ready Time
	// Hurried says that it did not wait for clients to connect to their standbys.
	Hurried bool
	// Torn are the rooms whose people were cut from more than the one node, or could not move their room.
	Torn []string
}

// Hit reports whether a blow struck this node.
func (f Fault) Hit(node string) bool { return slices.Contains(f.Nodes, node) }

// Alone reports whether a room met only one fault.
func (f Fault) Alone(room string) bool { return f.Overlap == 0 && !slices.Contains(f.Torn, room) }

// Blow is a step of a script that broke something.
type Blow struct {
	At   Time
	Step string
}

// Scrape is one reading of a relay's counters.
type Scrape struct {
	Span
	Relay            string
	LateNACKs, InGap float64
	Filtered         bool // its kernel drops late packets, so it has no excuse for one
}

// Mishap is a broken promise that needs no analysis, such as a node that exited by itself.
type Mishap struct {
	At   Time
	What string
	// Waited is for how long the audit had waited in vain, if that is the mishap.
	Waited time.Duration
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var r Record
	return &r, gob.NewDecoder(file).Decode(&r)
}
