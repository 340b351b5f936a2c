package reach

import "time"

// Just after a move, a room's members may have no connection with the new standby to reply on. If the owner is then cut
// off from them, they search, and come here. Such a dial stands in for the replies: it shows that the member's
// own link is up. Without it the room waits for three tries at the owner, which take over 10 s. See journal/browser-sdk.md.

// strandedAfter is a dozen of the owner's probes, which a link that has just carried a dial would answer.
const strandedAfter = 12 * UnheardEvery

// Dials is a standby's view of one spell in which the owner hears nobody in a room.
type Dials struct {
	reportedAt time.Time
	dialledAt  time.Time // first, within the spell
}

// Searched notes a member's dial that was told to go to the owner, or their message that they are searching.
func (s *Dials) Searched(now time.Time) {
	if s.dialledAt.IsZero() {
		s.dialledAt = now
	}
}

// Proves takes the owner's report that it hears nobody.
func (s *Dials) Proves(now time.Time) bool {
	if now.Sub(s.reportedAt) > spellLasts {
		s.dialledAt = time.Time{}
	}
	s.reportedAt = now
	return !s.dialledAt.IsZero() && now.Sub(s.dialledAt) >= strandedAfter
}
