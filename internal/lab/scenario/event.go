package scenario

import (
	"strconv"
	"time"
)

// Kind is the key that says what an event does.
type Kind string

// Events on links. link.Network plays them by itself.
const (
	Outage        Kind = "outage"
	SetLink       Kind = "set_link"
	CrossTraffic  Kind = "cross_traffic"
	CompetingFlow Kind = "competing_flow" // loss-based flows, downstream
)

// Events on rooms and their people.
const (
	Rebind           Kind = "rebind"
	SetBudget        Kind = "set_budget"
	RemoveMember     Kind = "remove_member"
	SecondConnection Kind = "second_connection" // they join again on the same token
	MuteStudents     Kind = "mute"              // they turn camera and microphone off
)

// Events on relays.
const (
	Kill   Kind = "kill"
	Pause  Kind = "pause"
	CutOff Kind = "cut_off"
	Starve Kind = "starve"
	Drain  Kind = "drain"
)

// OnLink says whether the event's Target is a link or a shared link.
func (k Kind) OnLink() bool {
	return k == Outage || k == SetLink || k == CrossTraffic || k == CompetingFlow
}

// OnRelay says whether the event's Target is a relay.
func (k Kind) OnRelay() bool {
	return k == Kill || k == Pause || k == CutOff || k == Starve || k == Drain
}

// Names for a relay, beside its index.
const (
	Busiest     = "busiest"
	StoreLeader = "store-leader"
	Standby     = "standby" // the one that stands by for most of the busiest relay's rooms
)

// RelayIndex returns the index of a relay that is named by one.
func RelayIndex(name string) (index int, ok bool) {
	index, err := strconv.Atoi(name)
	return index, err == nil
}

// What a relay can be cut off from, beside one other relay.
const (
	FromAll     = "all"
	FromCluster = "cluster"
	FromClients = "clients"
)

// Direction is the traffic that a cut loses, as the relay that is cut off sees it.
type Direction string

// The directions.
const (
	Both Direction = "both"
	In   Direction = "in"
	Out  Direction = "out"
)

// Disk is what a killed node restarts with.
type Disk string

// The disks.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Event is one entry of `events`. The comments say which kinds use a field.
type Event struct {
	Index  int           // in the file
	At     time.Duration // from the start of the measured time
	Kind   Kind
	Target string        // the name of a link, a shared link, some rooms or a relay
	For    time.Duration // zero: to the end

	ChangeLink   func(Link) Link // SetLink
	Rate         Rate            // CrossTraffic
	Control      Control         // CompetingFlow; empty for Reno
	Flows        int             // CompetingFlow
	RTT          time.Duration   // CompetingFlow, without the queue
	Share        float64         // Rebind, RemoveMember, SecondConnection, MuteStudents: see Scenario.Chosen
	Budget       BudgetChange    // SetBudget
	Over         time.Duration   // SetBudget: bench spreads its calls evenly over this
	Restarts     bool            // Kill
	RestartAfter time.Duration   // Kill
	Disk         Disk            // Kill
	From         string          // CutOff: FromAll, FromCluster, FromClients or a relay
	Direction    Direction       // CutOff
	CPU          float64         // Starve: the share of the time in which the node may run
}

// Control is a download's congestion control.
type Control string

// The controls.
const (
	Reno  Control = "reno"
	Cubic Control = "cubic"
	BBR   Control = "bbr"
)
