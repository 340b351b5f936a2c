package message

import (
	"hash/crc32"
	"slices"
	"time"
)

// Downlink takes a relay's values to one client. Two are equal if they are the same connection.
type Downlink interface {
	Send(value []byte)
	// Cancel sends no more of the values that begin with the prefix. The client may get them cut short. It binds on return.
	Cancel(prefix []byte)
}

// Party is a member who is in the lesson, or was and has not said "leave".
type Party struct {
	Member, Client string
	// Link is nil while they are not connected. Their messages wait.
	Link Downlink
	// Gone says that they have been away for too long to be waited for.
	Gone bool
	// Listed says that the others see them on the roster, and so must be told what they miss while Gone.
	Listed bool
	// Heard says that their packets are arriving, and so should their receipts.
	Heard bool
	Came  Coming
}

// Rules says who may send what now. Call Update after any change.
type Rules interface {
	// Refusal is empty if the member may send messages.
	Refusal(member string) Code
	MayReach(from, to string) bool
}

// Exchange is a relay's part, for one room at one epoch.
type Exchange struct {
	Epoch uint64
	// Began is when this relay took the room.
	Began time.Time
	Rules Rules
	// Count gets each message's outcome. The code is empty if it was delivered.
	Count func(Code)
	// Undecided, unless nil, reports that the Rules let one member reach another only for now. Such messages wait.
	Undecided func(from, to string) bool
	// Suspended, unless nil, reports that the Rules keep one from another only for now. Messages from before wait for suspendedFor.
	Suspended func(from, to string) bool
	// MayFollow, unless nil, reports that one who is Gone may be on their way from where the sender has just been. Such messages wait.
	MayFollow func(from, to string) bool
	// Isolated says that the room may have moved without this relay's knowing.
	Isolated bool
	// Audiences are by the sending Party.Client. Start it with the last owner's.
	Audiences map[string]Audience

	now       time.Time
	mailboxes []*mailbox
	numbered  uint64 // values so far, over all mailboxes, so that no receipt can be taken for another's
}

// post is a message that has had no outcome yet, or else is settled and empty.
type post struct {
	Content
	from    *mailbox
	seq     uint64
	expires time.Time
	named   bool // its sender chose the recipients
	noted   bool // an earlier relay noted its audience
	awaited int  // recipients
	refusal Code
	missed  []string // recipients who may not have it
	settled bool
}

// Update takes the parties as they are now. On return nothing more is sent that the Rules forbid. Call it every second too.
func (x *Exchange) Update(now time.Time, parties []Party) {
	x.now = now
	before, audiences := x.mailboxes, x.Audiences
	x.mailboxes, x.Audiences = nil, map[string]Audience{}
	for _, party := range parties {
		box := &mailbox{client: uint64(crc32.ChecksumIEEE([]byte(party.Client))), untold: map[string]int{}}
		if i := slices.IndexFunc(before, func(b *mailbox) bool { return b.Client == party.Client }); i >= 0 {
			box, before = before[i], slices.Delete(slices.Clone(before), i, i+1)
		}
		// A client that was awaited by the record alone tells its age only when it dials.
		isDated := box.Link == nil && party.Came.Latest.After(box.Came.Latest)
		if box.follow(party, now); isDated {
			x.withhold(box, nil)
		}
		if audience, fixed := audiences[party.Client]; fixed {
			x.Audiences[party.Client] = audience
		}
		x.mailboxes = append(x.mailboxes, box)
	}
	for _, left := range before {
		left.doubts, left.undated = nil, nil
		left.drop(func(*post) bool { return true }, func(p *post) { x.bequeath(p, left.Member) })
	}
	for _, box := range x.mailboxes {
		x.review(box)
		x.reviewAudience(box)
	}
	x.flush()
}

// bequeath ends the wait for a client that has gone. The member's next one may have been at another relay when the message was sent.
func (x *Exchange) bequeath(p *post, member string) {
	next, taken := x.mailboxOf(member), p.expires.Add(-Lifetime)
	switch {
	case next == nil || next.Came.Latest.IsZero() || p.noted || !taken.After(next.Came.Earliest) || p.sentBefore(next.Came.Earliest):
		x.pass(p, member, p.named)
	case taken.Before(next.Came.Latest):
		x.pass(p, member, true)
	case !p.settled:
		x.address(p, next)
		x.pass(p, member, false)
	}
}

// review gives up what a mailbox may no longer get, or has waited too long for.
func (x *Exchange) review(box *mailbox) {
	box.drop(func(p *post) bool { return p.settled || !x.now.Before(p.expires) }, x.abandon)
	box.expireOutcomes(x.now)
	for _, q := range box.queues {
		from := q.from
		if from == outcomes {
			continue
		}
		q.held = x.undecided(from, box.Member)
		refusal, reaches := x.Rules.Refusal(from), x.Rules.MayReach(from, box.Member)
		if refusal == "" && x.suspended(from, box.Member) {
			box.suspend(q)
			box.drop(func(p *post) bool { return p.from.Member == from && p.expires.Sub(x.now) < Lifetime-suspendedFor }, func(p *post) { x.pass(p, box.Member, true) })
			continue
		}
		awaited := refusal == "" && reaches && !x.gone(from, box) && !box.deaf()
		if awaited && !box.overdue() {
			continue
		}
		box.cancel(from)
		box.drop(func(p *post) bool { return p.from.Member == from && (!awaited || box.inFlight(p)) }, func(p *post) {
			p.refusal = refusal
			x.pass(p, box.Member, refusal == "" && (p.named || reaches))
		})
	}
	if box.unsure && box.Link != nil && box.askedBy != box.Link {
		box.askedBy, box.nudgeDue = box.Link, true
		box.Link.Send(Repost(x.Epoch)) // which draws a resume
	}
}

func (x *Exchange) gone(from string, to *mailbox) bool {
	return to.Gone && (x.MayFollow == nil || !x.MayFollow(from, to.Member))
}

func (x *Exchange) undecided(from, to string) bool {
	return x.Undecided != nil && x.Undecided(from, to)
}

func (x *Exchange) suspended(from, to string) bool {
	return x.Suspended != nil && x.Suspended(from, to)
}

// Close sends no more.
func (x *Exchange) Close() {
	for _, box := range x.mailboxes {
		if len(box.flight) > 0 {
			box.Link.Cancel(writer{kindDelivery})
		}
	}
}

// Receive takes a value from a member's present link, and may keep it. An error says that the client has broken the protocol.
func (x *Exchange) Receive(now time.Time, member string, value []byte) error {
	x.now = now
	box, r := x.mailboxOf(member), reader{rest: value}
	if box == nil {
		return nil
	}
	switch r.number() {
	case kindPost:
		seq, after, to, content := r.number(), r.number(), r.list(), r.content()
		if r.short || len(r.rest) > 0 {
			return errMalformed
		}
		if err := content.Check(to); err != nil {
			return err
		}
		// The outcome of a repeat is on its way. After a gap, a Repost is.
		if seq > box.accepted && after <= box.accepted {
			x.accept(&post{Content: content, from: box, seq: seq, expires: now.Add(Lifetime), named: to != nil}, to)
		} else if seq <= box.accepted && !box.tellsAges {
			box.endAsking() // its ages would have come first, so its messages count from their arrival
		}
	case kindReceipt:
		if epoch, numbers := r.number(), r.numbers(window/valueCost+1); epoch == x.Epoch && numbers != nil {
			hadAnswered := box.hasAnswered
			if box.confirm(numbers, now, func(it *item) { x.confirmed(box, it) }); box.hasAnswered != hadAnswered {
				x.settleWithheld(box)
			}
		}
	case kindResume:
		x.resume(box, &r)
	case kindAges:
		x.takeAges(box, &r)
	case kindOwnAge:
		x.takeOwnAge(box, &r)
	}
	x.flush()
	return nil
}

// resume takes what a client knows from earlier relays. Repeats would hold up new messages for seconds on a thin link.
func (x *Exchange) resume(box *mailbox, r *reader) {
	noted := reader{rest: r.bytes()}
	if audience := noted.audience(); !noted.short {
		x.Audiences[box.Client] = x.Audiences[box.Client].Narrow(audience)
	}
	box.has, box.unsure = map[stream]uint64{}, false
	for len(r.rest) > 0 {
		from, seq := stream{r.text(), r.number()}, r.number()
		if sender := x.mailboxOf(from.member); sender != nil && sender.client == from.client {
			box.has[from] = seq
		}
	}
	box.each(func(it *item) {
		if it.post != nil && box.hasHad(it.post) {
			x.confirmed(box, it)
		}
	})
}

func (x *Exchange) confirmed(box *mailbox, it *item) {
	p, missed := it.post, box.mayLack(it)
	it.post = nil
	x.pass(p, box.Member, missed)
}

func (x *Exchange) accept(p *post, to []string) {
	from := p.from
	if x.audienceGrows(from) {
		x.reviewAudience(from)
	}
	from.accepted, from.posts, from.postBytes = p.seq, append(from.posts, p), from.postBytes+len(p.Data)
	// A sender that keeps to the limits has given these up.
	for len(from.posts) > MaxPending || from.postBytes > MaxPendingBytes {
		x.abandon(from.posts[0])
	}
	p.awaited = 1 // until all recipients are known
	defer x.pass(p, "", false)
	if p.refusal = x.Rules.Refusal(from.Member); p.refusal != "" {
		return
	}
	slices.Sort(to)
	to = slices.Compact(to)
	audience := x.Audiences[from.Client]
	p.noted = p.seq <= audience.Through
	for _, box := range x.mailboxes {
		i, isNamed := slices.BinarySearch(to, box.Member)
		if box != from {
			cameLater := p.seq <= audience.after(box.client) || p.sentBefore(box.Came.Earliest)
			reaches := x.Rules.MayReach(from.Member, box.Member) || p.noted && x.suspended(from.Member, box.Member)
			if isNamed != p.named || !box.Listed && x.gone(from.Member, box) || !reaches || cameLater {
				continue
			}
			x.address(p, box)
		}
		if isNamed {
			to = slices.Delete(to, i, i+1)
		}
	}
	for _, absent := range to {
		p.miss(absent)
	}
}

func (x *Exchange) address(p *post, box *mailbox) {
	switch from := p.from.Member; {
	case box.hasHad(p):
	case x.gone(from, box), box.deaf(), p.mayPredate(box) && (p.named || box.hasAnswered):
		p.miss(box.Member)
	default:
		p.awaited++
		x.awaitDate(p, box)
		box.add(from, &item{post: p, withheld: p.mayPredate(box)}).held = x.undecided(from, box.Member) || x.suspended(from, box.Member)
	}
}

func (p *post) miss(recipient string) {
	p.missed = append(p.missed, recipient)
	p.from.untold[recipient]++
}

// pass ends the wait for one recipient. Missed says that the sender must be told that they may not have the message.
func (x *Exchange) pass(p *post, recipient string, missed bool) {
	if p.settled {
		return
	}
	if missed {
		p.miss(recipient)
	}
	if p.awaited--; p.awaited > 0 {
		return
	}
	outcome := Error{Code: p.refusal}
	if p.refusal == "" && p.missed != nil {
		outcome = Error{CodeUndelivered, p.missed}
	}
	p.from.tell(p.seq, outcome, x.now)
	x.settle(p, outcome.Code)
}

// abandon sends no outcome, since the sender's own time for the message has run out before.
func (x *Exchange) abandon(p *post) {
	if !p.settled {
		x.settle(p, CodeTimeout)
	}
}

func (x *Exchange) settle(p *post, code Code) {
	p.from.posts = deleteEarly(p.from.posts, slices.Index(p.from.posts, p))
	p.from.postBytes -= len(p.Data)
	for _, member := range p.missed {
		if p.from.untold[member]--; p.from.untold[member] == 0 {
			delete(p.from.untold, member)
		}
	}
	p.settled, p.Content = true, Content{}
	x.Count(code)
}

func (x *Exchange) flush() {
	for _, box := range x.mailboxes {
		for it := box.next(); it != nil; it = box.next() {
			x.numbered, it.sent = x.numbered+1, x.now
			box.send(it, x.Epoch, x.numbered)
		}
	}
}

func (x *Exchange) mailboxOf(member string) *mailbox {
	for _, box := range x.mailboxes {
		if box.Member == member {
			return box
		}
	}
	return nil
}
