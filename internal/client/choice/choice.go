// Package choice chooses between UDP and TURN for the Go client, by the rule of web/sdk/connections/transport.js:
// leave the one in use when it does not deliver and the other shows that it would. See journal/choosing-a-transport.md.
package choice

import "time"

const (
	// Most connections are up by setupDoubt, and so cost no trial.
	setupDoubt = time.Second
	// A silence is looked into after the first, and acted on after the second: by then a takeover has come.
	silenceDoubt, silenceProof = time.Second, 2500 * time.Millisecond
	// A silence is the connection's own once it has lasted deadFlow, and has outlasted a trial's success by outlasts.
	deadFlow, outlasts = 3500 * time.Millisecond, time.Second
	// One dead flow may be a NAT's restart, and one slow handshake a busy relay.
	missesToLeave = 2
	// UDP that has served this long is forgiven its past.
	forgivenAfter = 5 * time.Minute
	// On TURN, UDP is tried this often at first, and later less.
	tryEvery, eagerFor, tryLaterEvery = 4 * time.Second, 2 * time.Minute, 15 * time.Second
	// retryAfter spaces the trials of a node that refuses connections.
	retryAfter = 100 * time.Millisecond
)

// holds is how long UDP is left alone, by how often a working connection has left it.
var holds = [...]time.Duration{0, 0, 10 * time.Second, 30 * time.Second, 90 * time.Second, 270 * time.Second, 15 * time.Minute}

// Verdict is a trial's result.
type Verdict uint8

// The verdicts.
const (
	Outage  Verdict = iota // TCP did not answer promptly either
	Blocked                // a path test failed between two prompt answers by TCP
	Open
)

// Trial is the transport to try beside the lesson.
type Trial uint8

// The trials. One of UDP must end in Tried, and one of TURN in TriedTURN.
const (
	NoTrial Trial = iota
	UDP
	TURN
)

type fault uint8

const (
	none     fault = iota
	blocked        // a path test fails, and so shows when that ends
	unusable       // it passes, but flows are cut, or large packets dropped
)

// Connection is what is known of the one with the owner.
type Connection struct {
	Up bool
	// Silent is how long it has been setting up or, once it is up, how long either direction has carried no media or RTCP.
	Silent time.Duration
	// Narrow says that the path drops packets of a video's size.
	Narrow bool
}

// Chooser has no clock or socket. Its zero value is on UDP.
type Chooser struct {
	fault              fault
	changedAt          time.Duration
	departures, misses int
	turnHeldUntil      time.Duration // since it found no path

	trying, tryingTURN bool
	verdict            Verdict
	triedAt, openAt    time.Duration
}

// TURN reports whether connections should go through TURN.
func (c *Chooser) TURN() bool { return c.fault != none }

// Tick says which trial to begin, and whether to replace the connections though TURN has not changed.
func (c *Chooser) Tick(now time.Duration, owner Connection) (try Trial, reconnect bool) {
	due := c.triedAt + retryAfter
	switch {
	case c.fault == blocked && c.verdict == Open:
		c.change(now, none)
		return NoTrial, false
	case c.fault == blocked && owner.Up:
		every := tryEvery
		if now-c.changedAt > eagerFor {
			every = tryLaterEvery
		}
		due = max(c.triedAt+every, c.changedAt+holds[min(c.departures, len(holds)-1)])
	case c.TURN():
		return NoTrial, false
	case owner.Narrow && !c.tryingTURN && now >= c.turnHeldUntil: // it still carries sound
		c.tryingTURN = true
		return TURN, false
	case owner.Silent < setupDoubt, owner.Up && owner.Silent < silenceDoubt:
		if c.verdict = Outage; now-max(c.changedAt, c.triedAt) > forgivenAfter {
			c.departures, c.misses = 0, 0
		}
		return NoTrial, false
	case c.verdict == Blocked && (!owner.Up || owner.Silent >= silenceProof):
		if owner.Up {
			c.departures++
		}
		c.change(now, blocked)
		return NoTrial, false
	case owner.Up && owner.Silent >= deadFlow && c.longOpen(now):
		c.missed(now)
		return NoTrial, true
	}
	if c.trying || now < due {
		return NoTrial, false
	}
	c.trying = true
	return UDP, false
}

// TriedTURN takes whether TURN answered.
func (c *Chooser) TriedTURN(now time.Duration, answered bool) {
	switch c.tryingTURN = false; {
	case c.TURN():
	case answered:
		c.change(now, unusable)
	default:
		c.holdTURN(now)
	}
}

// Tried takes a trial's verdict.
func (c *Chooser) Tried(now time.Duration, verdict Verdict) {
	if c.verdict != Open {
		c.openAt = now
	}
	c.trying, c.verdict, c.triedAt = false, verdict, now
}

// Stalled takes the end of an owner's connection that never came up.
func (c *Chooser) Stalled(now time.Duration) {
	if c.TURN() || c.longOpen(now) {
		c.missed(now)
	}
}

// Connected takes the start of media on an owner's connection.
func (c *Chooser) Connected() {
	if c.TURN() {
		c.misses = 0
	}
}

func (c *Chooser) longOpen(now time.Duration) bool {
	return c.verdict == Open && now-c.openAt >= outlasts
}

func (c *Chooser) missed(now time.Duration) {
	c.verdict = Outage
	switch c.misses++; {
	case c.misses < missesToLeave:
	case c.TURN():
		c.holdTURN(now)
		c.change(now, none)
	default:
		c.change(now, unusable)
	}
}

// holdTURN stays off a TURN that found no path: a narrow one is better than none.
func (c *Chooser) holdTURN(now time.Duration) {
	c.departures++
	c.turnHeldUntil = now + holds[min(c.departures+2, len(holds)-1)]
}

func (c *Chooser) change(now time.Duration, to fault) {
	c.fault, c.changedAt, c.misses, c.verdict = to, now, 0, Outage
}
