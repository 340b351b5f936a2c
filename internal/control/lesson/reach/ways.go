package reach

import "time"

// Way is how a client reaches a relay. Ways differ only in pace, since a proof must outlast the client's own repeats on that way.
type Way struct {
	leastTurn    time.Duration // a report that comes sooner is a copy, or another relay's
	lapse        time.Duration // the longest gap between the reports of one failure
	provingTurns float64       // the fewest
	lostTurn     time.Duration // if set, so long a gap is a lost report, which counts too
}

var (
	// Media is a connection that has worked. Its lapse spans lost reports, and an owner that hears a client again is quiet for longer.
	Media = Way{leastTurn: UnheardEvery / 4, lapse: 4 * UnheardEvery, provingTurns: 7}
	// Search is a dial to a standby, by a member who has no connection there to reply on. It stands in for a reply at each later turn.
	Search = Way{leastTurn: Media.leastTurn, lapse: Media.lapse, provingTurns: 12, lostTurn: UnheardEvery}
	// NewConnection is one that has never worked. A proof outlasts a client's first try, and the lapse spans the pause before its next.
	NewConnection = Way{leastTurn: UnreachedEvery / 2, lapse: 3 * time.Second, provingTurns: 10}
	// Signalling is over TCP. After its own outage, a client's dials to two relays may be DialLasts apart.
	Signalling = Way{leastTurn: DialLasts/8 - UnreachedEvery/2, lapse: PongLasts, provingTurns: 8}
)

const (
	// UnheardEvery is the time between a Monitor's turns, and so between an owner's reports on Media.
	UnheardEvery = 40 * time.Millisecond
	// UnreachedEvery is the time between a relay's reports on the other ways.
	UnreachedEvery = 250 * time.Millisecond
	// UnreachedAfter spares an ordinary join such a report.
	UnreachedAfter = 2 * UnreachedEvery
	// DialLasts spans a client's three tries at the owner.
	DialLasts = 6 * time.Second

	// PongLasts spans several pings, or a new dial. Once all of a room's channels have been idle for so long, one is pinged, since they can die without closing.
	PongLasts = 2 * time.Second
	// PingQuietEvery paces the pings of one channel.
	PingQuietEvery = 2 * UnreachedEvery
	// UnsignalledAfter leaves time for the first ping, and for one to each of the others.
	UnsignalledAfter = PongLasts + 2*PingQuietEvery
	// LoneWitnessAfter outlasts TCP's back-off on a lossy link.
	LoneWitnessAfter = 20 * time.Second
)
