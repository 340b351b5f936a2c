// Package bottleneck finds the people who share a link, on whatever relays, and gives each such group one share.
//
// Relays send a Report on each person to the Keeper of that person's network. A common network only proposes
// a group. Waits or losses that rise and fall together confirm it, as in RFC 8382. Like the rest of the media
// core, this has no socket, clock or lock. journal/shared-links.md has the measurements.
package bottleneck

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// Round is how often reports are due. Relays make them when the time of day is a multiple of it, so that they cover the same time.
	Round = 200 * ms
	// window is how many rounds are compared. Word that is older counts for nothing.
	window = 16
	// census is how many rounds apart everybody is reported, troubled or not.
	census = 2 * window
)

// The directions of a link, which are grouped apart.
const (
	Down = iota
	Up
	directions
)

// Sample is what one direction of a person's link has shown since the last.
type Sample struct {
	Wait       time.Duration // the mean, beyond the link's least delay
	Fell       time.Duration // by how much that least delay has. Earlier waits were so much longer.
	Lost, Sent int           // packets
	Rate       unit.Rate     // of what arrived lately
}

// Share is a group's word to a member. The zero Share is that of someone in no group.
type Share struct {
	Group uint32
	Rate  unit.Rate     // zero while the link has room
	Wait  time.Duration // what the members have in common
	Full  bool          // the link has a queue or overflows, beyond what the group bears
}

// Report is a relay's word of one person.
type Report struct {
	Network, Person uint64
	Samples         [directions]Sample
	// Shares are those in force, from which a new keeper goes on.
	Shares [directions]Share
}

// Verdict answers a Report.
type Verdict struct {
	Shares [directions]Share
	// Company says that somebody else is on the network.
	Company bool
}

// Reporter decides when a person's Report is worth sending. Most people are alone or untroubled, and cost one in a census.
type Reporter struct {
	verdict                 Verdict
	answered                bool
	unanswered, quiet, calm int // rounds
}

// Next takes each round's samples, and returns the Shares to report with them if they are due.
func (r *Reporter) Next(samples [directions]Sample) (shares [directions]Share, due bool) {
	r.quiet, r.calm = r.quiet+1, r.calm+1
	for _, s := range samples {
		if s.troubled() {
			r.calm = 0
		}
	}
	held := r.verdict.Shares != [directions]Share{}
	if due = !r.answered || r.quiet >= census || r.verdict.Company && r.calm < window || held; !due {
		return shares, false
	}
	if r.quiet, r.unanswered = 0, r.unanswered+1; r.unanswered > window {
		r.verdict.Shares = [directions]Share{}
	}
	return r.verdict.Shares, true
}

// OnVerdict takes the keeper's answer.
func (r *Reporter) OnVerdict(v Verdict) { r.verdict, r.answered, r.unanswered = v, true, 0 }

// Shares are those in force.
func (r *Reporter) Shares() [directions]Share { return r.verdict.Shares }

func (s Sample) troubled() bool { return s.Wait > fullWait/2 || s.loss() > fullLoss }

func (s Sample) loss() float64 { return float64(s.Lost) / float64(max(s.Sent, 1)) }
