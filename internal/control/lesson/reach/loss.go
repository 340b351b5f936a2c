package reach

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// A link that flaps fast freezes the picture, and yet makes no silence that is long enough to report. So an owner that loses many of
// its probes to a client probes at every turn, and gives its counts to the first standby, which probes as often. The client's own
// link treats both alike. So if the standby gets far more replies than chance explains, that is a complaint.

const (
	// The owner's shortfall is the replies that it lacks of healthyShare. It probes from when that is runsFrom until none is left.
	// With mostShortfall, that takes half a second on a link that has recovered.
	healthyShare, runsFrom, mostShortfall = 0.65, 1, 4
	// A short gap hides between two reports, and sets off no probe. So the owner also starts when
	// most of the packets that it sent within sampleFor are unconfirmed, and then probes for about as long.
	sampleFor, leastSample, sampledShortfall = 8 * UnheardEvery, 10, 2
	// The standby compares every span of so many reports up to the latest. A shorter one may be a single silence.
	leastTurns, mostTurns = 25, 100
	// lossyShare is the most that the owner may have had answered, and clearShare the least for the standby.
	lossyShare, clearShare = 0.6, 0.65
	// provingContrast comes by chance in one span of six million.
	provingContrast = 26
	// ProbeSpread is how much later than its turn a probe may leave. At a fixed time, it could meet the same phase of a flap again and again.
	ProbeSpread = UnheardEvery
	// runLasts spans the silences within a run, of which the owner tells in another way.
	runLasts = 2 * unheardAfter
)

// Count is all of a session's probes and replies so far.
type Count struct {
	Probes  int `json:"probes"`
	Replies int `json:"replies"`
}

func (c Count) since(earlier Count) Count {
	probes := c.Probes - earlier.Probes
	return Count{probes, min(c.Replies-earlier.Replies, probes)}
}

func (c Count) share() float64 { return float64(c.Replies) / float64(max(c.Probes, 1)) }

// likelihood is the logarithm of how likely these replies are, at their own share.
func (c Count) likelihood() float64 {
	if c.Replies == 0 || c.Replies == c.Probes {
		return 0
	}
	return float64(c.Replies)*math.Log(c.share()) + float64(c.Probes-c.Replies)*math.Log(1-c.share())
}

// contrast is the G-test of whether two counts come from links that lose alike.
func contrast(a, b Count) float64 {
	return 2 * (a.likelihood() + b.likelihood() - Count{a.Probes + b.Probes, a.Replies + b.Replies}.likelihood())
}

// lossWatch is an owner's view of how many of its probes one client answers.
type lossWatch struct {
	count     Count
	shortfall float64
	running   bool
	media     mediaWatch
	budget    probeBudget
}

// listen follows Monitor.listen, which may have asked for a probe. It says whether a run of probes is on, and returns the count before this turn's.
func (f *lossWatch) listen(now time.Time, contact Contact, probed, mayProbe bool) (count Count, running bool) {
	f.shortfall = min(max(f.shortfall-float64(int(contact.Replies)-f.count.Replies), 0), mostShortfall)
	f.count.Replies = int(contact.Replies)
	if f.media.lost {
		f.shortfall, f.media.lost = max(f.shortfall, sampledShortfall), false
	}
	f.running = mayProbe && !f.budget.rests(now) && contact.SinceAny < runLasts && (f.shortfall >= runsFrom || f.running && f.shortfall > 0)
	if f.running && !probed {
		f.budget.spend(now)
	}
	if count = f.count; f.running || probed {
		f.count.Probes++
		f.shortfall += healthyShare
	}
	return count, f.running
}

// mediaWatch gives only a reason to probe. A queue that is counted in bytes drops media and no probes, whichever relay sends them.
type mediaWatch struct {
	askedAt time.Time
	sampled media.Delivery
	lost    bool
}

// due reports whether take should have another sample.
func (w *mediaWatch) due(now time.Time) bool {
	if now.Sub(w.askedAt) < sampleFor-UnheardEvery/2 {
		return false
	}
	w.askedAt = now
	return true
}

func (w *mediaWatch) take(d media.Delivery) {
	switch reported := d.Reported - w.sampled.Reported; {
	case reported >= leastSample:
		w.lost = d.Confirmed-w.sampled.Confirmed <= reported/2
		w.sampled = d
	case reported < 0: // its media has started afresh
		w.sampled = d
	}
}

// Losses is a standby's view of such a run.
type Losses struct {
	probes     int // all that this standby has sent the client
	turns      []turnCounts
	reportedAt time.Time
}

type turnCounts struct{ owner, own Count }

// Probed counts a probe that this standby has sent the client, for any reason.
func (c *Losses) Probed() { c.probes++ }

// IsCopy reports whether a report of the owner's comes too soon after the last to be another.
func (c *Losses) IsCopy(now time.Time) bool { return now.Sub(c.reportedAt) < CopyWithin }

// Proves takes the owner's count, given this standby's own contact with the client.
func (c *Losses) Proves(now time.Time, contact Contact, owner Count) bool {
	// The owner's count starts afresh with a new session.
	if now.Sub(c.reportedAt) > runLasts || len(c.turns) > 0 && owner.Probes < c.turns[len(c.turns)-1].owner.Probes {
		c.turns = nil
	}
	latest := turnCounts{owner, Count{c.probes, int(contact.Replies)}}
	c.reportedAt, c.turns = now, append(slices.Delete(c.turns, 0, max(0, len(c.turns)-mostTurns)), latest)
	return slices.ContainsFunc(c.turns[:max(0, len(c.turns)-leastTurns)], func(first turnCounts) bool {
		theirs, ours := latest.owner.since(first.owner), latest.own.since(first.own)
		return theirs.share() <= lossyShare && ours.share() >= clearShare && contrast(theirs, ours) >= provingContrast
	})
}
