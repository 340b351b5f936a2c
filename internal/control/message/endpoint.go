package message

import (
	"cmp"
	"slices"
	"time"
)

// Uplink takes a client's values to one relay. Two are equal if they are the same connection.
type Uplink interface {
	// Send keeps the value. It reports false, and takes nothing, while too much waits.
	Send(value []byte) bool
}

// Endpoint is a client's part. Call Flush after each other method, and every 100 ms or so.
type Endpoint struct {
	// OnMessage gets each message once. Its Data is part of the value that Receive was given.
	OnMessage func(from string, content Content)
	// Read, if set, is how many of them have reached the reader to whom OnMessage passes them on. No other is confirmed.
	Read func() uint64
	// Began is no later than the client's first dial.
	Began time.Duration

	pending      []pending // by seq
	pendingBytes int
	seq          uint64
	uplink       Uplink
	posted       uint64 // the last seq that the uplink has taken
	resumed      bool   // it has taken the value of resume
	again        bool   // an uplink has done so before
	audience     []byte // as a relay last gave it

	epoch    uint64             // the highest heard of
	received map[stream]arrival // the last
	read     uint64             // how many deliveries come before unread
	unread   []unread           // oldest first
	receipt  []due              // oldest first
	sentBy   Uplink             // to which they are due
	nudge    uint64             // the one of them that asks for the client's own age, or zero
}

type pending struct {
	seq     uint64
	body    []byte
	size    int
	expires time.Duration
	done    func(*Error)
}

// stream is one client of one member. Each numbers its own messages.
type stream struct {
	member string
	client uint64
}

type arrival struct {
	seq uint64
	at  time.Duration
}

// unread is a delivery, with the seq of its stream's one before.
type unread struct {
	from   stream
	before uint64
}

// due is a value's number, which may be confirmed once so many deliveries have been read.
type due struct{ number, after uint64 }

// Send queues a message for the members in to, or for the room if that is nil. It calls done once: with nil if all have it.
func (e *Endpoint) Send(now time.Duration, to []string, content Content, done func(*Error)) {
	switch err := content.Check(to); {
	case err != nil:
		done(err)
	case to != nil && len(to) == 0:
		done(nil)
	case len(e.pending) >= MaxPending || e.pendingBytes+len(content.Data) > MaxPendingBytes:
		done(&Error{Code: CodeBacklog})
	default:
		e.seq++
		e.pending = append(e.pending, pending{e.seq, writer{}.list(to).content(content), len(content.Data), now + Lifetime, done})
		e.pendingBytes += len(content.Data)
	}
}

// Flush sends what is due. The owner is the uplink to the relay that carries the lesson, or nil.
func (e *Endpoint) Flush(now time.Duration, owner Uplink) {
	e.expire(now)
	if e.nudge != 0 && e.sentBy.Send(e.ownAge(now)) {
		e.nudge = 0
	}
	if e.countRead(); e.nudge == 0 {
		e.confirm()
	}
	if owner != e.uplink {
		e.uplink, e.posted, e.resumed = owner, 0, false
	}
	if e.resumed = owner != nil && (e.resumed || e.resume(now)); !e.resumed {
		return
	}
	for i, _ := e.find(e.posted + 1); i < len(e.pending); i++ {
		var after uint64
		if i > 0 {
			after = e.pending[i-1].seq
		}
		if !owner.Send(append(writer{kindPost}.number(e.pending[i].seq).number(after), e.pending[i].body...)) {
			return
		}
		e.posted = e.pending[i].seq
	}
}

func (e *Endpoint) countRead() {
	count := uint64(len(e.unread))
	if e.Read != nil {
		count = e.Read() - e.read
	}
	e.read, e.unread = e.read+count, e.unread[count:]
}

func (e *Endpoint) confirm() {
	var numbers []uint64
	for _, d := range e.receipt {
		if d.after <= e.read {
			numbers = append(numbers, d.number)
		}
	}
	if slices.Reverse(numbers); numbers != nil && e.sentBy.Send(writer{kindReceipt}.number(e.epoch).numbers(numbers)) {
		e.receipt = e.receipt[len(numbers):]
	}
}

// resume tells the uplink's relay whom the pending messages are for, how old they are, and which of the others' it need not send again.
func (e *Endpoint) resume(now time.Duration) (done bool) {
	var has writer
	for from, last := range e.received {
		if i := slices.IndexFunc(e.unread, func(u unread) bool { return u.from == from }); i >= 0 {
			last.seq = e.unread[i].before
		}
		if now-last.at < Lifetime && last.seq != 0 {
			has = has.text(from.member).number(from.client).number(last.seq)
		}
	}
	if len(e.pending) == 0 {
		e.audience = nil
	}
	done = (e.epoch == 0 || e.uplink.Send(append(writer{kindResume}.bytes(e.audience), has...))) &&
		(!e.again || e.seq == 0 || e.uplink.Send(e.ages(now)))
	e.again = e.again || done
	return done
}

// Receive takes a value from any relay. The epoch is the highest in any route that the client has read.
func (e *Endpoint) Receive(now time.Duration, from Uplink, epoch uint64, value []byte) {
	r := reader{rest: value}
	var sender stream
	kind := r.number()
	if kind == kindDelivery {
		sender.member = r.text()
	}
	sentAt, number := r.number(), r.number()
	var take func()
	switch kind {
	case kindDelivery:
		sender.client = r.number()
		seq, content := r.number(), r.content()
		take = func() { e.deliver(now, sender, seq, content) }
	case kindOutcome:
		seq, failure := r.number(), &Error{Code(r.text()), r.list()}
		if failure.Code == "" {
			failure = nil
		}
		if take = func() { e.settle(seq, failure) }; seq == 0 {
			take = func() { e.nudge = number }
		}
	case kindRepost:
		if take = func() { e.posted, e.resumed = 0, false }; len(r.rest) > 0 && r.number() == 1 {
			take = func() { e.resumed = false }
		}
	case kindAudience:
		audience := r.bytes()
		take = func() { e.audience = slices.Clone(audience) }
	}
	// A former owner may not have heard of a removal.
	if take == nil || r.short || sentAt < max(epoch, e.epoch) {
		return
	}
	if sentAt != e.epoch || number != 0 && from != e.sentBy {
		e.receipt, e.nudge = nil, 0
	}
	e.epoch = sentAt
	e.expire(now)
	if take(); number != 0 {
		e.receipt, e.sentBy = append(e.receipt, due{number, e.read + uint64(len(e.unread))}), from
	}
}

// Close fails all that has had no outcome.
func (e *Endpoint) Close() {
	for len(e.pending) > 0 {
		e.settle(e.pending[0].seq, &Error{Code: CodeEnded})
	}
}

func (e *Endpoint) deliver(now time.Duration, sender stream, seq uint64, content Content) {
	if seq <= e.received[sender].seq {
		return
	}
	if e.received == nil {
		e.received = map[stream]arrival{}
	}
	e.unread = append(e.unread, unread{sender, e.received[sender].seq})
	e.received[sender] = arrival{seq, now}
	e.OnMessage(sender.member, content)
}

func (e *Endpoint) expire(now time.Duration) {
	for len(e.pending) > 0 && e.pending[0].expires <= now {
		e.settle(e.pending[0].seq, &Error{Code: CodeTimeout})
	}
}

func (e *Endpoint) settle(seq uint64, failure *Error) {
	i, found := e.find(seq)
	if !found {
		return
	}
	p := e.pending[i]
	e.pending, e.pendingBytes = deleteEarly(e.pending, i), e.pendingBytes-p.size
	p.done(failure)
}

func (e *Endpoint) find(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(e.pending, seq, func(p pending, seq uint64) int { return cmp.Compare(p.seq, seq) })
}

// deleteEarly is slices.Delete for an element near the front of a long queue.
func deleteEarly[T any](queue []T, i int) []T {
	copy(queue[1:], queue[:i])
	clear(queue[:1])
	return queue[1:]
}
