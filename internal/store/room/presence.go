package room

// Presence is what a relay knows of a room's clients, beside the record.
type Presence struct {
	Epoch uint64
	// Withheld says that the owner's book has late time that Hearing lacks.
	Withheld bool
	// Clients are connected or being admitted. They are sorted.
	Clients []string
	// Unlisted are those of them that an owner has let in without the store.
	Unlisted []string
	// Devices are those that the owner has confirmed, or seen leave, by member.
	Devices map[string]Device
	// Ready are those of them that have a media path and, on a standby, have answered the offer of every stream.
	Ready []string
	// Unreached are those that have tried to connect and have no media path, or whose path has fallen silent.
	Unreached []string
	// Unproven says that a client has not just answered, so that an idle path may have failed unseen.
	Unproven bool
	// LeftBelow gives, for a client, the epoch below which no relay holds its media any more.
	LeftBelow map[string]uint64
	// Complaining lists the members who reach this relay now, and not the owner of Epoch.
	Complaining []string
	// Searching lists those who have lost the room, and reach this standby. Their own outage may be why.
	Searching []string
	// Cold lists the standbys to which some client of this owner is not connected.
	Cold []string
	// Links has each member's, if one is lossy or the owner has asked.
	Links map[string]Link
	// Shard carries the room's media, if it has any.
	Shard int
	// Hearing has only its Life unless this relay is the owner.
	Hearing Hearing
}
