package reach

import "time"

// A relay whose media works may have no signalling with anybody, as when the proxy in front of it has died. Rosters and offers then
// reach nobody. So it asks the room's other relays as in media.go, and they ping the members' channels in place of their media.

const (
	// PingQuietAfter is how long all of a room's channels may be idle before one is pinged, since they can die without closing.
	PingQuietAfter = 2 * time.Second
	// UnsignalledAfter leaves time for that ping, and for one to each of the others.
	UnsignalledAfter = PingQuietAfter + 4*UnreachedEvery
	// PingQuietEvery paces the pings of one channel.
	PingQuietEvery = 2 * UnreachedEvery
	// PongLasts spans several of them, or a new dial.
	PongLasts = 2 * time.Second
	// ProofTakes is how long a client must answer one relay's channel, and not another's. After its own outage, its dials may be that far apart.
	ProofTakes = DialLasts
	// LoneWitnessAfter outlasts TCP's back-off on a lossy link.
	LoneWitnessAfter = 20 * time.Second
)

// Pongs is a relay's view of a run of another's questions about one client.
type Pongs struct{ askedAt, answersSince time.Time }

// Proves reports whether a client has answered here for as long as its tries at the asking relay take.
func (g *Pongs) Proves(now time.Time, sinceHeard time.Duration) bool {
	if now.Sub(g.askedAt) > PongLasts || sinceHeard > PongLasts {
		g.answersSince = now
	}
	g.askedAt = now
	return now.Sub(g.answersSince) >= ProofTakes
}
