package message

import (
	"slices"
	"time"
)

const (
	// window bounds what a link has that its client has not confirmed. The rest waits here, where senders take fair turns.
	window = 32 << 10
	// valueCost is about what a value costs a link beyond its bytes. It also keeps a window within what a WebSocket may queue.
	valueCost = 128
	// outcomes names their queue, and everyone stands for all recipients. No member has that ID.
	outcomes, everyone = "", ""
	// deafAfter is how long a client may be heard and confirm nothing. Waiting on would use up its senders' MaxPending.
	deafAfter = 20 * time.Second
	// largestTakes is added for a message of MaxData, which a thin link carries in about deafAfter. The sum is within Lifetime.
	largestTakes = 6 * time.Second
	// suspendedFor outlasts a reload of the tutor's page.
	suspendedFor = 15 * time.Second
	// longestUpdate is the most that one Update counts towards those, since this relay may have been paused.
	longestUpdate = 3 * time.Second
)

// mailbox is what an Exchange keeps for one client. It outlasts the client's connections.
type mailbox struct {
	Party
	client uint64 // stands for Party.Client, which the others must not learn

	// As a sender.
	accepted  uint64 // the last seq
	posts     []*post
	postBytes int
	// doubts has, by recipient, the last outcome that says that they missed a message. They get no later one until the sender has
	// that outcome. Otherwise the sender might post the message again to the next relay, and they would confirm it as a repeat.
	doubts map[string]*item
	// untold counts, by recipient, the misses whose outcomes still wait for other recipients. They hold back later messages too.
	untold map[string]int
	// reached is the Audience.After of its messages since the last Update.
	reached   map[uint64]uint64
	fixedHere bool     // this relay has added to its Audience
	toldBy    Downlink // which has been given that
	dates     []date   // by seq
	asks      int      // for fresher ages, so far
	undated   []string // the recipients who wait for those
	asked     time.Time
	tellsAges bool
	// datedUntil is when it was last asked and has answered. A message with no date was sent after that.
	datedUntil time.Time

	// As a recipient.
	queues     []*queue
	served     int // that of the queue which last had its turn
	flight     []*item
	flightCost int
	has        map[stream]uint64 // the last seq that it had from earlier relays
	unsure     bool              // has is from before the last suspension that may have left a hole
	askedBy    Downlink          // which has asked for it since
	nudgeDue   bool              // see next
	unanswered time.Duration     // for how long it has been heard while it owed a receipt, up to counted
	counted    time.Time
	// hasAnswered says that it has confirmed a nudge, and so has told its own age if it can. By that, it began no earlier than began.
	hasAnswered bool
	began       time.Time
}

// queue is what waits from one sender.
type queue struct {
	from   string
	items  []*item
	served int  // the cost of its turns so far
	held   bool // see Exchange.Undecided
}

// item is a delivery, or an outcome. One that is dropped in flight is neither, and only takes up the window.
type item struct {
	post    *post
	outcome []byte
	expires time.Time // of an outcome
	number  uint64
	sent    time.Time
	cost    int
	onLink  string // the sender of a delivery that the link may still be sending, even if it is dropped
	nudge   bool
	again   *item // takes the place of one that was suspended in flight
	// holed says that a later delivery was cancelled with this one. If only that arrived, the client takes this one for a repeat.
	holed bool
	// withheld says that it may be from before the client came. Later ones wait until its sender knows whether that is a miss.
	withheld bool
}

func (it *item) sender() string {
	if it.post == nil {
		return outcomes
	}
	return it.post.from.Member
}

func (it *item) live() bool { return it.outcome != nil || it.post != nil && !it.post.settled }

// follow puts back in line what an earlier link may have lost.
func (b *mailbox) follow(party Party, now time.Time) {
	if party.Heard && len(b.flight) > 0 {
		b.unanswered += min(now.Sub(b.counted), longestUpdate)
	}
	b.counted = now
	if party.Link != b.Link {
		for _, q := range b.queues {
			unconfirmed := slices.DeleteFunc(slices.Clone(b.flight), func(it *item) bool { return it.sender() != q.from })
			q.items = append(unconfirmed, q.items...)
		}
		b.flight, b.flightCost, b.unanswered, b.nudgeDue = nil, 0, 0, false
		b.asks, b.asked = 0, time.Time{} // the next link begins with ages
	}
	if party.Gone || len(b.posts) == 0 && !b.tellsAges {
		b.asks, b.asked, b.undated = 0, time.Time{}, nil
	}
	b.Party = party
	b.Came = b.Came.notBefore(b.began)
}

func (b *mailbox) add(from string, it *item) *queue {
	i := slices.IndexFunc(b.queues, func(q *queue) bool { return q.from == from })
	if i < 0 {
		i, b.queues = len(b.queues), append(b.queues, &queue{from: from})
	}
	q := b.queues[i]
	q.items, q.served = append(q.items, it), max(q.served, b.served)
	return q
}

// tell queues the outcome of one of the client's own messages.
func (b *mailbox) tell(seq uint64, outcome Error, now time.Time) {
	it := &item{outcome: writer{}.number(seq).text(string(outcome.Code)).list(outcome.Members), expires: now.Add(Lifetime)}
	b.add(outcomes, it)
	if outcome.Code == "" {
		return
	}
	if b.doubts == nil {
		b.doubts = map[string]*item{}
	}
	if outcome.Members == nil {
		b.doubts[everyone] = it
	}
	for _, member := range outcome.Members {
		b.doubts[member] = it
	}
}

func (b *mailbox) holdsBackFrom(recipient string) bool {
	unconfirmed := func(it *item) bool { return it != nil && it.live() }
	return b.untold[recipient] > 0 || slices.Contains(b.undated, recipient) || unconfirmed(b.doubts[recipient]) || unconfirmed(b.doubts[everyone])
}

// next takes an item of the sender who has had the fewest bytes, so that one who floods delays the others little.
func (b *mailbox) next() *item {
	if b.Link != nil && !b.nudged() && slices.ContainsFunc(b.queues, (*queue).awaitsAge) {
		b.nudgeDue = true
	}
	// Cancelled values draw no receipt. An empty outcome does, and it must not wait for the window that they fill.
	if b.nudgeDue && !b.nudged() {
		b.nudgeDue = false
		return &item{outcome: writer{}.number(0).text("").list(nil), nudge: true}
	}
	if b.Link == nil || b.flightCost >= window {
		return nil
	}
	var best *queue
	for _, q := range b.queues {
		for len(q.items) > 0 && !q.items[0].live() {
			q.items = deleteEarly(q.items, 0)
		}
		if len(q.items) == 0 || q.held || q.awaitsAge() || q.from != outcomes && q.items[0].post.from.holdsBackFrom(b.Member) {
			continue
		}
		if q.items[0].holed && b.nudged() { // the resume must be from before it is sent again
			continue
		}
		if best == nil || q.served < best.served {
			best = q
		}
	}
	if best == nil {
		return nil
	}
	it := best.items[0]
	if it.cost = valueCost + len(it.outcome); it.post != nil {
		it.cost += len(best.from) + len(it.post.Topic) + len(it.post.Data)
	}
	b.served = max(b.served, best.served)
	best.items, best.served = deleteEarly(best.items, 0), best.served+it.cost
	return it
}

func (q *queue) awaitsAge() bool {
	i := slices.IndexFunc(q.items, (*item).live)
	return i >= 0 && q.items[i].withheld
}

func (b *mailbox) nudged() bool {
	return slices.ContainsFunc(b.flight, func(it *item) bool { return it.nudge })
}

func (b *mailbox) send(it *item, epoch, number uint64) {
	it.number, b.flight, b.flightCost = number, append(b.flight, it), b.flightCost+it.cost
	if p := it.post; p != nil {
		it.onLink = p.from.Member
		b.Link.Send(deliveryFrom(p.from.Member, it.cost).number(epoch).number(number).number(p.from.client).number(p.seq).content(p.Content))
	} else {
		b.Link.Send(append(writer{kindOutcome}.number(epoch).number(number), it.outcome...))
	}
}

func deliveryFrom(member string, capacity int) writer {
	return append(make(writer, 0, capacity), kindDelivery).text(member)
}

// confirm takes a receipt for all values up to its first number. Of the cancelled ones, only those that it lists have come whole.
func (b *mailbox) confirm(numbers []uint64, now time.Time, confirmed func(*item)) {
	for len(b.flight) > 0 && b.flight[0].number <= numbers[0] {
		it := b.flight[0]
		b.unanswered, b.counted, b.hasAnswered = 0, now, b.hasAnswered || it.nudge
		b.flight, b.flightCost, it.outcome = deleteEarly(b.flight, 0), b.flightCost-it.cost, nil
		if it.again != nil && slices.Contains(numbers, it.number) {
			it = it.again
			it.holed = false
		}
		if it.post != nil {
			confirmed(it)
		}
	}
}

// mayLack reports whether a later message may have overtaken a delivery that the client has confirmed.
func (b *mailbox) mayLack(it *item) bool {
	return it.holed && (b.unsure || it.post.seq < b.lastHad(it.post.from))
}

// overdue reports whether what is in flight is given up.
func (b *mailbox) overdue() bool { return b.owesBeyond(largestTakes) }

// deaf reports whether all messages miss the client, at once. Its next receipt ends that.
// One whose link was only slow has time to send it, once the large message has been taken back.
func (b *mailbox) deaf() bool { return b.owesBeyond(largestTakes * 3 / 2) }

// owesBeyond reports a receipt that is later than deafAfter, plus a part of extra that goes by the size of the next value.
func (b *mailbox) owesBeyond(extra time.Duration) bool {
	return len(b.flight) > 0 && b.unanswered > deafAfter+extra*time.Duration(b.flight[0].cost)/MaxData
}

func (b *mailbox) inFlight(p *post) bool {
	return slices.ContainsFunc(b.flight, func(it *item) bool { return it.post == p })
}

func (b *mailbox) lastHad(from *mailbox) uint64 { return b.has[stream{from.Member, from.client}] }

func (b *mailbox) hasHad(p *post) bool { return p.seq <= b.lastHad(p.from) }

// cancel takes one sender's messages back from the link.
func (b *mailbox) cancel(from string) {
	sending := false
	for _, it := range b.flight {
		if it.onLink == from {
			it.onLink, sending = "", true
		}
	}
	if sending {
		b.Link.Cancel(deliveryFrom(from, 0))
		b.nudgeDue = true
	}
}

// suspend holds a queue, and puts its unconfirmed messages back in it.
func (b *mailbox) suspend(q *queue) {
	b.cancel(q.from)
	var again []*item
	for _, it := range b.flight {
		if it.sender() == q.from {
			next := &item{post: it.post, holed: it.holed}
			if again, it.post = append(again, next), nil; !it.holed {
				it.again = next
			}
		}
	}
	for i := range len(again) - 1 {
		again[i].holed, b.unsure, b.askedBy = true, true, nil
	}
	q.items, q.held = append(again, q.items...), true
}

func (b *mailbox) each(do func(*item)) {
	for _, it := range b.flight {
		do(it)
	}
	for _, q := range b.queues {
		for _, it := range q.items {
			do(it)
		}
	}
}

// drop gives up the deliveries that match.
func (b *mailbox) drop(matches func(*post) bool, dropped func(*post)) {
	b.each(func(it *item) {
		if p := it.post; p != nil && matches(p) {
			it.post = nil
			dropped(p)
		}
	})
}

// expireOutcomes also frees what has been dropped.
func (b *mailbox) expireOutcomes(now time.Time) {
	b.each(func(it *item) {
		if !now.Before(it.expires) {
			it.outcome = nil
		}
	})
	for _, q := range b.queues {
		q.items = slices.DeleteFunc(q.items, func(it *item) bool { return !it.live() })
	}
	for member, it := range b.doubts {
		if !it.live() {
			delete(b.doubts, member)
		}
	}
}
