// Package repair decides what to resend and when, and what to ask of a publisher again.
// It sends nothing and spends no token: the send loop does, under the budget and the pacer.
//
// A Link is one subscriber, and has a Track for each stream that it gets. A Track
// follows every copy of every packet, from reports and NACKs, and lists the
// packets that are due again. Gaps is the other direction.
package repair

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const ms = time.Millisecond

// Conditions are what the send loop knows of a link, and repair goes by.
type Conditions struct {
	Demand       unit.Rate     // of the streams that are not paused
	PageDemand   unit.Rate     // of their screens, should a page come
	Waited       time.Duration // in the pacer, by the last new video packet
	SendMargin   time.Duration // a resend with less time left is dropped on its way out
	Congested    bool
	Fallen       bool // the link has just shrunk to under half of its rate
	CarriesSmall bool // a small encoding is being sent
	Contested    bool // others keep its queue full
	Short        bool // the link is too small for its media
	Thrifty      bool // the relay or the link has no room for precautions
}

// Link is what the tracks of one subscriber share. It only reads what it is given, but for
// counting, and for telling the path which NACK it believed.
type Link struct {
	Conditions // the send loop keeps them current

	budget *budget.Budget
	bucket *budget.Bucket
	path   *feedback.Path
	counts *counter.Set

	odds          odds
	nackTrust     nackTrust
	resentTrust   nackTrust // see trustFor
	openingTokens int       // kept for a picture that has yet to appear
	keepsAll      bool      // and from sound too, since no small encoding can appear in its place
	pageTokens    int       // kept for a screen that has yet to appear
	mending       bool      // see KeepForMending
	refusals      uint64
}

// NewLink returns the link of a subscriber who has been sent nothing.
func NewLink(b *budget.Budget, bucket *budget.Bucket, path *feedback.Path, counts *counter.Set) Link {
	l := Link{budget: b, bucket: bucket, path: path, counts: counts}
	l.weighOdds(0)
	return l
}

// Upkeep follows the path's. mediaBytes is all that the subscriber has been sent for the first time.
func (l *Link) Upkeep(mediaBytes uint64) {
	l.nackTrust.upkeep()
	l.resentTrust.upkeep()
	l.weighOdds(mediaBytes)
}

// Refusals counts the needed packets that the age limit, the budget or the link ruled out.
func (l *Link) Refusals() uint64 { return l.refusals }

// PlayDeadline is what repair plans for. A higher age limit allows resends after
// it, which keep the chain whole but come too late for their own frame.
func (l *Link) PlayDeadline(born time.Duration) time.Duration {
	const usefulAge = 400 * ms
	return l.budget.Deadline(born) - max(0, l.budget.MaxAge-usefulAge)
}

// insuredUntil is the last time for a copy that is only a precaution. One that is planned into the sender's margin would never leave.
func (l *Link) insuredUntil(born time.Duration) time.Duration {
	const mostOfAge = 4 // a margin takes at most one part in so many
	return min(l.PlayDeadline(born), l.budget.Deadline(born)-min(l.SendMargin, l.budget.MaxAge/mostOfAge))
}
