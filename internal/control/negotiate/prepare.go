package negotiate

// Prepare returns a party that is in no room yet, so it is offered nobody's tracks, and nobody is offered its own.
func (r *Room) Prepare(config Config) *Party { return (&Room{allowed: r.allowed}).Join(config) }

// Adopt is Join for a party from Prepare, before its first answer.
func (r *Room) Adopt(p *Party) { p.room, r.parties = r, append(r.parties, p) }

// AwaitsFirstAnswer reports whether the party has answered no offer, and its last has this version.
func (p *Party) AwaitsFirstAnswer(version int) bool {
	return p.first == nil && p.last.Version == version
}

// AssumeAccepted does not wait for the client to accept the last offer's streams, which saves a round trip: see track.View.Early. It is only for
// one whose m-lines were all idle. That drops what comes too soon, where another might play it as somebody else's.
func (p *Party) AssumeAccepted() { p.accepted, p.assumed = p.named(), true }
