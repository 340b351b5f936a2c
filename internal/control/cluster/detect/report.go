package detect

import "time"

// SeldomAway is the Away below which a relay keeps time.
const SeldomAway = 0.2

// Report is what a relay says about itself in each pong.
type Report struct {
	// Stall is how long its slowest shard has made no progress.
	Stall time.Duration `json:"stall,omitempty"`
	// Storeless is how long it has gone without an answer from the store.
	Storeless time.Duration `json:"storeless,omitempty"`
	Draining  bool          `json:"draining,omitempty"`
	// Unfit says why it cannot carry lessons. It is then Draining.
	Unfit string `json:"unfit,omitempty"`
	// Missed says that clients who reach other relays have not reached it. It is then Shunned.
	Missed bool `json:"missed,omitempty"`
	// Unsignalled says that what they have missed is its signalling.
	Unsignalled bool `json:"unsignalled,omitempty"`
	// Trial, unless zero, asks each neighbour to have one room's clients try it again, as a standby. It differs from one trial to the next.
	Trial int `json:"trial,omitempty"`
	// TokenKeys are its token.KeyIDs.
	TokenKeys string `json:"token_keys,omitempty"`
	// Stopping says that it will exit soon, whether or not its rooms have gone.
	Stopping bool `json:"stopping,omitempty"`
	// Starved says that something else keeps it from running often enough to carry its calls.
	// A relay that is only short of CPU for its own load is not: it sheds video in place.
	Starved bool `json:"starved,omitempty"`
	// Saturated says that it has just been past its full load.
	Saturated bool `json:"saturated,omitempty"`
	// Lagging says that it has just been too slow to hear all of its clients.
	Lagging bool `json:"lagging,omitempty"`
	// Congested says that its network is full: most of its clients' media waits in a queue.
	Congested bool `json:"congested,omitempty"`
	// Queued says that it knows that queue to be its own, and still there.
	Queued bool `json:"queued,omitempty"`
	// Excess is the streams that should leave it, for that queue to drain.
	Excess int `json:"excess,omitempty"`
	// Strain is how often its own delay has halved the pace at which it takes new lessons.
	Strain float64 `json:"strain,omitempty"`
	// Dropped says that it has lost heartbeats within the last minute, as it would behind a full network.
	Dropped bool `json:"dropped,omitempty"`
	// Wary says that it wants no lesson from a peer just now.
	Wary bool `json:"wary,omitempty"`
	// Jammed says that newcomers queue for its processors.
	Jammed bool `json:"jammed,omitempty"`
	// Halting says that it has lately waited for a processor, as when other work fills its machine.
	Halting bool `json:"halting,omitempty"`
	// Away is the share of the last moments in which it stood still.
	Away float64 `json:"away,omitempty"`
	// Deaf says that it has lost touch with most of its clients.
	Deaf bool `json:"deaf,omitempty"`
	// Shunned says that it was lately starved, or could not be reached by clients.
	Shunned bool `json:"shunned,omitempty"`
	// Lossy says that it loses many heartbeats to every other zone. It is then Shunned.
	Lossy bool `json:"lossy,omitempty"`
	// StaysLossy says that this has lasted for seconds, so that its rooms should go.
	StaysLossy bool `json:"stays_lossy,omitempty"`
	// Delivers says that it sends webhooks, and has not lately failed to connect to their receiver.
	Delivers bool `json:"delivers,omitempty"`
	// NextRegion is the nearest to its own that takes lessons.
	NextRegion string `json:"next_region,omitempty"`
	// Crowded names a room that it would give away, to relieve a shard that sheds video or is far busier than its others.
	Crowded string `json:"crowded,omitempty"`

	// Reserved counts the streams that its running rooms would have with every member present,
	// and Largest those of the largest. It can carry Capacity, and takes new lessons up to Limit.
	Reserved int `json:"reserved"`
	Largest  int `json:"largest,omitempty"`
	Limit    int `json:"limit"`
	Capacity int `json:"capacity,omitempty"`
	// Seats counts those rooms' people, and SeatLimit is to it what Limit is to Reserved. Zero is no limit.
	Seats     int `json:"seats,omitempty"`
	SeatLimit int `json:"seat_limit,omitempty"`
	// StandbyFull says that it has no connections left for the clients of other relays' rooms.
	StandbyFull bool `json:"standby_full,omitempty"`
	// Fill is the share of one relay that its lessons take, with no slack kept.
	Fill float64 `json:"fill,omitempty"`
	// Exposed counts its running rooms that have been without a live standby for seconds.
	Exposed int `json:"exposed,omitempty"`
	// Cores is its due share of the cluster's load.
	Cores float64 `json:"cores,omitempty"`

	Rooms        int `json:"rooms"`
	StandbyRooms int `json:"standby_rooms"`
	People       int `json:"people"`
	Streams      int `json:"streams"`
}
