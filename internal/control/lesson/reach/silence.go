package reach

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// An owner that loses touch with a client cannot tell its own fault from the client's outage.
// So it tells the standby, and both probe the client in step, over UDP. An outage silences
// both. If only the standby gets replies, that is a complaint against the owner.
//
// Silences that follow each other closely add up. For that, both go on probing between them, for as long as their budget allows.
const (
	// UnheardEvery is the time between a Monitor's turns, and so between an owner's reports.
	UnheardEvery = 40 * time.Millisecond
	// CopyWithin tells a copy of a report from the next.
	CopyWithin = UnheardEvery / 4
	// probeAfter is longer than a browser's usual gap between reports. One that gets no media sends none.
	probeAfter = 120 * time.Millisecond
	// unheardAfter is longer than a burst of loss.
	unheardAfter = 250 * time.Millisecond
	// provingReplies to the standby alone make a complaint. At 15% loss each way, chance
	// loses the owner as many in a row, and those before them, about once in a million times.
	provingReplies = 7
	// spellLasts spans two late reports. An owner that hears a client again is quiet for longer.
	spellLasts = 4 * UnheardEvery
	// shakyFor is how long after one silence the next adds to it. A picture recovers in a longer gap.
	shakyFor = time.Second
	// unheardAgainAfter replaces unheardAfter meanwhile. It is over spellLasts, so that a standby can tell the spells apart.
	unheardAgainAfter = spellLasts + UnheardEvery/2
	// stillHeard allows for one lost probe. A standby that waits longer shares the owner's trouble, which may then be the client's own.
	stillHeard = 5 * UnheardEvery / 2
	// reportsWithin is the longest that a browser which gets no media takes to show its new address, less unheardAfter.
	reportsWithin = 1300 * time.Millisecond
	// DialLasts spans a client's three tries at the owner.
	DialLasts = 6 * time.Second
	// givesUpAfter is the shortest spell in which a client closes the owner's connection, and keeps the standbys'.
	givesUpAfter = 3 * time.Second
	// slowAfter is when a spell has had time for several proofs. From then on all relays probe only once in
	// probeAfter, since the probes may be what fills a queue. They keep one pace, so the odds of a false proof stay the same.
	slowAfter = time.Second
	// leastRepeat is TCP's first pause, on a long path.
	leastRepeat = 400 * time.Millisecond
)

// Monitor is an owner's view of one client's media path.
type Monitor struct {
	probedAt, unheardAt time.Time
	budget              probeBudget
	loss                lossWatch
}

// Turn is what an owner should do about one client now.
type Turn struct {
	// Probe asks for one probe. With Spread, it should leave at a random time within ProbeSpread.
	Probe, Spread bool
	// Unheard says to tell the standbys of a silence. Lossy says to give the first one Count.
	Unheard, Lossy bool
	Count          Count
	// Sample asks for a call of Delivered.
	Sample bool
}

// Turn must be called every UnheardEvery.
func (m *Monitor) Turn(now time.Time, contact Contact, keepsUp bool) Turn {
	probe, unheard := m.listen(now, contact, keepsUp)
	count, lossy := m.loss.listen(now, contact, probe, keepsUp && !contact.Tunnelled && !m.budget.rests(now))
	return Turn{
		Probe: probe || lossy, Spread: lossy && !unheard,
		Unheard: unheard, Lossy: lossy && !unheard, Count: count, Sample: m.loss.media.due(now),
	}
}

// Delivered takes the fate of the media that has been sent to the client so far.
func (m *Monitor) Delivered(d media.Delivery) { m.loss.media.take(d) }

// listen says whether to probe the client, and whether to report it. Silences add up only on a relay that keeps up with its sockets.
func (m *Monitor) listen(now time.Time, contact Contact, keepsUp bool) (probe, unheard bool) {
	probe = contact.SinceFeedback >= probeAfter && isSlowProbeDue(now, m.probedAt)
	switch {
	case contact.SinceAny >= restingUnheardAfter+slowAfter: // never before the standbys
		unheard = true
	case m.budget.rests(now):
		unheard = contact.SinceAny >= restingUnheardAfter
		probe = probe || unheard
	case keepsUp && now.Sub(m.unheardAt) < shakyFor:
		if probe, unheard = true, contact.SinceAny >= unheardAgainAfter; !unheard {
			m.budget.spend(now)
		}
	default:
		probe, unheard = probe || contact.SinceAny >= probeAfter, contact.SinceAny >= unheardAfter
	}
	if probe {
		m.probedAt = now
	}
	if unheard {
		m.unheardAt = now
	}
	return probe, unheard
}

func isSlowProbeDue(now, last time.Time) bool { return now.Sub(last) >= probeAfter-UnheardEvery/2 }

// Silences is a standby's view of the spells in which the owner does not hear a client.
type Silences struct {
	began, reportedAt time.Time // of the latest
	replies           uint64    // all so far
	// Proof counts those that came during the latest spell, and sum those of all since this standby last missed the client too.
	proof, sum int
	budget     probeBudget
	// Nothing is proven until heldUntil, since the owner may have yet to hear what this standby has.
	heldUntil time.Time
	darkSince time.Time // the last reply, or the start of these spells
	probedAt  time.Time
	isSlow    bool // until the spell ends
}

// Probes says whether a standby should answer the owner's report with a probe. It comes before Proves.
func (d *Silences) Probes(now time.Time, contact Contact) bool {
	gap := now.Sub(d.reportedAt)
	isLong := gap <= spellLasts && (d.isSlow || now.Sub(d.began) >= slowAfter)
	isDark := gap <= shakyFor+unheardAfter && min(now.Sub(d.darkSince), contact.SinceAny) >= slowAfter // lost reports split a spell
	if d.isSlow = isLong || isDark; d.isSlow && !isSlowProbeDue(now, d.probedAt) {
		return false
	}
	d.probedAt = now
	return true
}

// Proves takes the owner's report, given this standby's own contact with the client.
func (d *Silences) Proves(now time.Time, contact Contact) bool {
	switch gap, fresh := now.Sub(d.reportedAt), int(contact.Replies-d.replies); {
	case gap <= spellLasts:
		d.proof, d.sum = d.proof+fresh, d.sum+fresh
	case gap > shakyFor+unheardAfter:
		d.began, d.darkSince, d.proof, d.sum = now, now, 0, 0
	default: // Its last replies came while the owner was already without any.
		d.began, d.proof, d.sum = now, 0, d.sum+int((stillHeard-contact.SinceAny)/UnheardEvery)
	}
	if contact.Replies != d.replies {
		d.noteReply(now, contact)
	}
	d.reportedAt, d.replies = now, contact.Replies
	if d.Between(now, contact); now.Before(d.heldUntil) {
		d.sum = 0 // a spell that ends meanwhile was the client's own outage
		return false
	}
	return max(d.proof, d.sum) >= provingReplies
}

// noteReply takes one. If this standby had missed the client too, the client's own link has just come back,
// and the owner may hear of that later by as long as it was down: TCP's pauses double, both to TURN and in a new dial.
func (d *Silences) noteReply(now time.Time, contact Contact) {
	missed := now.Sub(d.darkSince) // an owner's reports can be late, so that one outage makes several spells
	isFirst := !d.darkSince.After(d.began) && now.After(d.began)
	if d.darkSince = now; missed >= givesUpAfter || contact.Tunnelled && (isFirst || missed >= unheardAfter) {
		d.heldUntil = now.Add(min(missed+unheardAfter+leastRepeat, DialLasts))
	}
}

// Between says whether a standby should probe by itself, between two spells, and whether another may yet add to them.
func (d *Silences) Between(now time.Time, contact Contact) (probe, shaky bool) {
	rests := d.budget.rests(now)
	if contact.SinceAny > stillHeard || rests {
		d.sum = 0
	}
	gap := now.Sub(d.reportedAt)
	shaky = gap < shakyFor && !rests
	if probe = shaky && gap > UnheardEvery+UnheardEvery/4; probe {
		d.budget.spend(now)
	}
	return probe, shaky
}

// Held reports whether the client's own link has only just come back, so that nothing is proven.
func (d *Silences) Held(now time.Time) bool { return now.Before(d.heldUntil) }

// AwaitsOwner takes a report in place of Proves, if a spell is so far explained by a new address of the client, which this standby followed first.
func (d *Silences) AwaitsOwner(now time.Time, sinceMove time.Duration) bool {
	lasted := now.Sub(d.began)
	awaits := now.Sub(d.reportedAt) <= spellLasts && lasted < reportsWithin && sinceMove < lasted+unheardAfter
	if awaits {
		d.reportedAt = now
	}
	return awaits
}
