package message

import (
	"cmp"
	"slices"
	"time"
)

// A message is for those who were there when it was sent. It may have waited in its sender's queue or link since, or at a relay
// that died before it had noted an Audience. So a sender tells each next relay how old its messages are, and any relay that asks.
// That leaves out whoever has come since. An age that is slow on its way makes a message look younger, never older.

const (
	// Of more than mostAges messages, those within one ageStep share an age.
	ageStep  = 20 * time.Millisecond
	mostAges = int(Lifetime/ageStep) + 1
	// mostAsks is how often a relay asks for fresher ages. After that a message counts as having been on its way for so long.
	mostAsks = 3
)

// Coming says when a client could first get messages. The zero Coming rules nothing out.
type Coming struct {
	// What was sent before Earliest is not for the client.
	Earliest time.Time
	// What was sent from then until Latest may be. The client does not get it. The sender is told so, unless the client proves younger.
	Latest time.Time
}

// date says that a sender's messages up to a seq had been sent by a time.
type date struct {
	seq uint64
	by  time.Time
}

// ages returns the value that dates the pending messages.
func (e *Endpoint) ages(now time.Duration) []byte {
	w := writer{kindAges}
	for i, p := range e.pending {
		if len(e.pending) <= mostAges || i+1 == len(e.pending) || e.pending[i+1].expires/ageStep != p.expires/ageStep {
			w = w.number(p.seq).number(uint64(max(0, now+Lifetime-p.expires) / time.Millisecond))
		}
	}
	return w
}

// takeAges asks again if somebody's place in an audience depends on how long they took to come. Only they wait for that.
func (x *Exchange) takeAges(from *mailbox, r *reader) {
	var dates []date
	for len(r.rest) > 0 && len(dates) < mostAges {
		seq, ms := r.number(), min(r.number(), uint64(Lifetime.Milliseconds()))
		by := x.now.Add(-time.Duration(ms) * time.Millisecond)
		if earlier, known := from.sentBy(seq); known && earlier.Before(by) {
			by = earlier
		}
		dates = append(dates, date{seq, by})
	}
	longestTrip := x.now.Sub(cmp.Or(from.asked, x.Began))
	from.dates, from.undated, from.tellsAges = dates, nil, true
	for _, box := range x.mailboxes {
		if box == from || box.Came.Latest.IsZero() {
			continue
		}
		x.withhold(box, from)
		if from.asks < mostAsks && from.Link != nil && slices.ContainsFunc(dates, func(d date) bool {
			lead := d.by.Sub(box.Came.Latest)
			return lead >= 0 && lead < longestTrip
		}) {
			from.undated = append(from.undated, box.Member)
		}
	}
	if from.undated == nil {
		from.endAsking()
	} else {
		x.askAges(from)
	}
}

// awaitDate holds a sender's messages back from a client who may have come while one with no date was on its way.
func (x *Exchange) awaitDate(p *post, box *mailbox) {
	from, came := p.from, box.Came.Latest
	_, dated := from.sentBy(p.seq)
	cameFirst := !came.After(from.datedUntil) || !came.After(from.Came.Earliest) || x.now.Sub(came) > Lifetime
	if dated || p.noted || cameFirst || from.Link == nil || slices.Contains(from.undated, box.Member) {
		return
	}
	if from.undated = append(from.undated, box.Member); from.asks == 0 {
		x.askAges(from)
	}
}

func (x *Exchange) askAges(from *mailbox) {
	from.asks, from.asked = from.asks+1, x.now
	from.Link.Send(agesAsk(x.Epoch))
}

// endAsking takes the last ask for answered.
func (b *mailbox) endAsking() {
	if b.asks > 0 {
		b.datedUntil = b.asked
	}
	b.asks, b.asked, b.undated = 0, time.Time{}, nil
}

// withhold takes back what may be from before a client came: one sender's, or with nil everyone's.
func (x *Exchange) withhold(box, from *mailbox) {
	box.each(func(it *item) {
		if p := it.post; p != nil && (from == nil || p.from == from) && p.mayPredate(box) {
			it.withheld = true
		}
	})
	x.settleWithheld(box)
}

// settleWithheld waits for a client's own age before it names them to a sender. The age in its dial may have been late by any time.
func (x *Exchange) settleWithheld(box *mailbox) {
	box.each(func(it *item) {
		p := it.post
		if p == nil || !it.withheld {
			return
		}
		if earlier := p.sentBefore(box.Came.Earliest); earlier || p.named || box.hasAnswered {
			it.post = nil
			x.pass(p, box.Member, p.named || !earlier)
		}
	})
}

// ownAge returns the value that answers a nudge.
func (e *Endpoint) ownAge(now time.Duration) []byte {
	return writer{kindOwnAge}.number(e.epoch).number(e.nudge).number(uint64(max(0, now-e.Began)/time.Millisecond) + 1)
}

// takeOwnAge counts back from the nudge, so a delay makes the client look older, never younger.
func (x *Exchange) takeOwnAge(box *mailbox, r *reader) {
	epoch, number, ms := r.number(), r.number(), r.number()
	i := slices.IndexFunc(box.flight, func(it *item) bool { return it.nudge && it.number == number })
	if r.short || epoch != x.Epoch || i < 0 || ms > uint64((2*Lifetime).Milliseconds()) {
		return
	}
	box.began = box.flight[i].sent.Add(-time.Duration(ms) * time.Millisecond)
	box.Came = box.Came.notBefore(box.began)
}

// notBefore narrows the doubt, and rules out nothing more.
func (c Coming) notBefore(t time.Time) Coming {
	if t.After(c.Latest) {
		t = c.Latest
	}
	if t.After(c.Earliest) {
		c.Earliest = t
	}
	return c
}

// mayPredate reports whether a message whose audience is not noted may be from before a client came.
func (p *post) mayPredate(box *mailbox) bool {
	return !p.noted && p.sentBefore(box.Came.Latest)
}

func (b *mailbox) sentBy(seq uint64) (by time.Time, known bool) {
	i, _ := slices.BinarySearchFunc(b.dates, seq, func(d date, seq uint64) int { return cmp.Compare(d.seq, seq) })
	if i == len(b.dates) {
		return by, false
	}
	return b.dates[i].by, true
}

func (p *post) sentBefore(t time.Time) bool {
	by, known := p.from.sentBy(p.seq)
	return known && by.Before(t)
}
