package apiclient

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Room is a lesson as the application sees it.
type Room struct {
	ID      string    `json:"id"`
	Created time.Time `json:"created"`
	Members []Member  `json:"members"`
	Budget  Budget    `json:"budget"`
	Region  string    `json:"region,omitempty"`
	Owner   string    `json:"owner"`
	Standby string    `json:"standby"`
	Epoch   uint64    `json:"epoch"`
	// Opens and Closes are zero if the room has no such bound.
	Opens      time.Time       `json:"opens,omitzero"`
	Closes     time.Time       `json:"closes,omitzero"`
	NeedsTutor bool            `json:"needs_tutor"`
	Record     bool            `json:"record"`
	Video      room.Video      `json:"video"`
	Metadata   json.RawMessage `json:"metadata,omitempty"`
}

// Member is someone who may join a room. In a request, an empty field keeps its value, but a tutor needs their Role.
type Member struct {
	ID   string    `json:"id"`
	Name string    `json:"name"`
	Role room.Role `json:"role,omitempty"`
	// These are as in Permissions.
	MayPublish []track.Source `json:"may_publish,omitzero"`
	Waiting    *bool          `json:"waiting,omitempty"`
	// Version is set in a Room. A write that bears it is refused if it would undo a change made since.
	Version string `json:"version,omitempty"`
	// ClearName, in a request, has an empty Name replace the member's.
	ClearName bool `json:"-"`
}

// MemberChange is a Member as a request has it.
type MemberChange struct {
	ID         string         `json:"id"`
	Name       *string        `json:"name,omitempty"`
	Role       room.Role      `json:"role,omitempty"`
	MayPublish []track.Source `json:"may_publish,omitzero"`
	Waiting    *bool          `json:"waiting,omitempty"`
	Version    string         `json:"version,omitempty"`
}

func (m Member) change() MemberChange {
	change := MemberChange{ID: m.ID, Role: m.Role, MayPublish: m.MayPublish, Waiting: m.Waiting, Version: m.Version}
	if m.Name != "" || m.ClearName || m.Version != "" {
		change.Name = &m.Name
	}
	return change
}

// Permissions changes those of a member's that are not nil.
type Permissions struct {
	// MayPublish lists all that they may send. An empty list allows nothing.
	MayPublish []track.Source `json:"may_publish,omitzero"`
	// Waiting lets them join, but neither send nor receive.
	Waiting *bool `json:"waiting,omitempty"`
}

// Budget holds the limits on repair that are in force.
type Budget struct {
	Ratio      float64 `json:"ratio"`
	BurstBytes int     `json:"burst_bytes"`
	MaxAgeMS   int     `json:"max_age_ms"`
}

// BudgetChange changes the values that are not nil.
type BudgetChange struct {
	Ratio      *float64 `json:"ratio,omitempty"`
	BurstBytes *int     `json:"burst_bytes,omitempty"`
	MaxAgeMS   *int     `json:"max_age_ms,omitempty"`
}

// RoomChange creates a room or changes one. Members, unless nil, is the whole list.
type RoomChange struct {
	Members []Member     `json:"members,omitzero"`
	Budget  BudgetChange `json:"budget,omitzero"`
	// Region, unless nil, is where the room runs from its next start. An empty one leaves that open.
	Region *string `json:"region,omitempty"`
	// Opens and Closes, unless nil, bound the time in which anybody may be in the room. The zero time lifts a bound.
	Opens  *time.Time `json:"opens,omitempty"`
	Closes *time.Time `json:"closes,omitempty"`
	// NeedsTutor, unless nil, says whether students reach each other only while a tutor is in the lesson.
	NeedsTutor *bool `json:"needs_tutor,omitempty"`
	// Record, unless nil, says whether its lessons are recorded.
	Record *bool `json:"record,omitempty"`
	// Video, unless empty, says how many bytes its cameras spend on their pictures.
	Video room.Video `json:"video,omitempty"`
	// Metadata, unless empty, is a JSON object of up to 4 KiB that goes into the room's events. JSON's null removes it.
	Metadata json.RawMessage `json:"metadata,omitempty"`
}

// RoomPage is part of the list of rooms. Next is empty on the last page.
type RoomPage struct {
	Rooms []Room `json:"rooms"`
	Next  string `json:"next,omitempty"`
	// Unreadable holds the IDs of rooms that were left out, because their records cannot be read.
	Unreadable []string `json:"unreadable,omitempty"`
}

// TokenRequest asks for a token. No TTLSeconds means DefaultTokenTTL.
type TokenRequest struct {
	TTLSeconds *int `json:"ttl_seconds,omitempty"`
}

// Token is all that a client needs to join.
type Token struct {
	Token   string    `json:"token"`
	Expires time.Time `json:"expires"`
	// URLs are relays to join through, the best first.
	URLs []string `json:"urls"`
}

// Relay is one node and its load.
type Relay struct {
	Name     string `json:"name"`
	Zone     string `json:"zone"`
	Region   string `json:"region,omitempty"`
	URL      string `json:"url"`
	Alive    bool   `json:"alive"`
	Draining bool   `json:"draining"`
	// Started tells the relay's latest process from its others.
	Started time.Time `json:"started,omitzero"`
	// Unfit says why it cannot carry lessons. It is then draining too.
	Unfit string `json:"unfit,omitempty"`
	// StoreLeader is filled in by the handler.
	StoreLeader  bool `json:"store_leader"`
	Rooms        int  `json:"rooms"`
	StandbyRooms int  `json:"standby_rooms"`
	People       int  `json:"people"`
	// Streams and Capacity count outgoing video streams.
	Streams  int `json:"streams"`
	Capacity int `json:"capacity"`
	// Reserved counts those of its rooms with every member present. It takes new rooms up to Limit.
	Reserved int `json:"reserved"`
	Limit    int `json:"limit"`
	// RoomsWithoutStandby are running, and have had no standby that answers for seconds.
	RoomsWithoutStandby int `json:"rooms_without_standby,omitempty"`
	// NewestVersion is the highest cluster version that its program has.
	NewestVersion compat.Version `json:"newest_version,omitempty"`
}

// VersionChange raises the cluster's version.
type VersionChange struct {
	Version compat.Version `json:"version"`
}

// RelayList holds every relay, by name.
type RelayList struct {
	Relays []Relay `json:"relays"`
	// Version is the cluster's. A node from before cluster versions leaves it out.
	Version compat.Version `json:"version,omitempty"`
	// StoreMembersOut are not in the store's quorum. A forgotten one is not among the Relays.
	StoreMembersOut []string `json:"store_members_out,omitempty"`
	// StoreMajorityZone, unless empty, holds most of the store's members. Its loss would stop every failover.
	StoreMajorityZone string `json:"store_majority_zone,omitempty"`
	// Waits hold up every change after a restore, until they are forgotten.
	Waits []string `json:"waits,omitempty"`
	// Stale says that the store has not confirmed the list. It is the last that this node knew.
	Stale bool `json:"stale,omitempty"`
}

// LessonStats shows how each person's link has been doing.
type LessonStats struct {
	Room   string        `json:"room"`
	Relay  string        `json:"relay"`
	People []PersonStats `json:"people"`
}

// PersonStats holds one member's recent samples, the oldest first.
type PersonStats struct {
	Member
	Connected bool     `json:"connected"`
	Samples   []Sample `json:"samples"`
	// Moved is set if they were in the room when it came to its present relay.
	Moved *Move `json:"moved,omitempty"`
}

// Move is a takeover of a room. Its causes are those of the takeovers' metric.
type Move struct {
	Time  time.Time `json:"time"`
	From  string    `json:"from"`
	Cause string    `json:"cause"`
}

// Sample is the state of one person's link.
type Sample = quality.Sample

// BackupPage is part of a backup, in the stored form. All pages of one backup are
// read at the same instant.
type BackupPage struct {
	// Version is the newest cluster version of the program that made the page. Earlier releases leave it out, and refuse a page that has it.
	Version compat.Version `json:"version,omitempty"`
	Rooms   []room.Room    `json:"rooms"`
	// Backlog has the undelivered events that are in no room's record. It follows the last room.
	Backlog []room.Batch `json:"backlog,omitempty"`
	// Erasures and Archives follow the backlog. They say what must stay erased, and where an erasure must look.
	Erasures []room.Erasure `json:"erasures,omitempty"`
	Archives []room.Archive `json:"archives,omitempty"`
	// Names say which archive is the cluster's.
	Names []room.ArchiveName `json:"archive_names,omitempty"`
	// These are the erasures from cluster version 4 on, and those for whom they wait.
	Jobs    room.Jobs       `json:"jobs,omitempty"`
	Holders []room.Holder   `json:"holders,omitempty"`
	Counter room.JobCounter `json:"counter,omitzero"`
	Next    string          `json:"next,omitempty"`
	// Unreadable names the store's records that were left out.
	Unreadable []string `json:"unreadable,omitempty"`
	// Origin is on every page. It tells a restore which pages are of one backup.
	Origin *room.Origin `json:"origin,omitempty"`
	// Marks are those of the latest backups in the store's past, and last this one's. Only the first page has any.
	Marks []string `json:"marks,omitempty"`
	// EarlierNodesStopped is the operator's promise that no relay of the backup's store runs outside this cluster.
	EarlierNodesStopped bool `json:"-"`
	// Run, if set, names a restore. Its repeats count the rooms that an earlier try stored as restored.
	Run string `json:"-"`
	// Stored says that an earlier try has stored the rooms. This one only waits, and brings back none that was deleted since.
	Stored bool `json:"-"`
	// NoWait has the answer be pending as soon as the rooms are stored.
	NoWait bool `json:"-"`
}

// RawBackupPage has its rooms undecoded, for a caller that only saves them.
type RawBackupPage struct {
	BackupPage
	Rooms []json.RawMessage `json:"rooms"`
}

// Raw encodes the page's rooms.
func (page BackupPage) Raw() (raw RawBackupPage, err error) {
	raw = RawBackupPage{page, make([]json.RawMessage, len(page.Rooms))}
	for i := 0; i < len(page.Rooms) && err == nil; i++ {
		raw.Rooms[i], err = page.Rooms[i].MarshalJSON()
	}
	return raw, err
}

// HasBills reports whether the page has any attendance or event.
func (page BackupPage) HasBills() bool {
	return len(page.Backlog) > 0 || slices.ContainsFunc(page.Rooms, func(r room.Room) bool { return r.BillBytes() > 0 })
}

// Mark is the backup's own, if this page has it.
func (page BackupPage) Mark() string {
	if len(page.Marks) == 0 {
		return ""
	}
	return page.Marks[len(page.Marks)-1]
}

// RestoreResult counts the rooms of a BackupPage that were restored, and those
// that were kept as they are because they exist.
type RestoreResult struct {
	Restored int `json:"restored"`
	Kept     int `json:"kept"`
	// Unreadable holds the IDs of rooms that were not restored, because the store has a record of each that cannot be read.
	Unreadable []string `json:"unreadable,omitempty"`
	// Displaced holds the IDs of rooms that were not restored, because a room that lacks their bills, members or rules has taken the ID.
	Displaced []string `json:"displaced,omitempty"`
}
