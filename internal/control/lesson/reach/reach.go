// Package reach decides whether a client reaches another relay better than its room's owner. It is pure: times and
// counts go in, and probes and verdicts come out. Comparison is the rule, whatever the fault: see journal/one-reach-rule.md.
package reach

import "time"

// Contact says when a session's path last worked both ways. It has the fields of shard.Contact.
type Contact struct {
	// SinceFeedback is the time since the client's last report. SinceAny also counts the replies to probes.
	SinceFeedback, SinceAny time.Duration
	// SinceMove is the time since its address last changed.
	SinceMove time.Duration
	Replies   uint64
	// RoundTrip is the least of a probe, or zero before the first reply.
	RoundTrip time.Duration
	// Tunnelled says that the path is through TURN, where an outage delays packets and loses none.
	Tunnelled bool
	// Queue is how much later the client's last report came than its path's round trip explains, or zero unless that is much.
	Queue time.Duration
	// Losing says that it has reported a lost packet in the last 2 s.
	Losing bool
}
