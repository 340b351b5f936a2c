package channel

import "slices"

const (
	// The window runs from the first unconfirmed fragment. It bounds what a receiver holds out of order.
	windowFragments = 256
	windowBytes     = 64 << 10

	maxBacklog = 256 << 10
	// fragmentCost is about a fragment's own memory, so that empty values are bounded too.
	fragmentCost = 64

	// After so many sends a fragment waits its turn among the repeats, so a peer that calls everything lost draws little.
	maxUrgentSends = 8
)

// A fragment's flags.
const (
	continues = 1 // the next fragment belongs to the same value
	withdrawn = 2 // its value was replaced, and only its number is left
)

// piece is a fragment as both ends see it.
type piece struct {
	flags byte
	data  []byte
}

type fragment struct {
	piece
	key       string
	value     []byte // the whole of it
	size      int    // as it was queued, since the peer may hold that copy
	offset    int    // the outbox's, when it last left
	sends     int
	begins    bool
	confirmed bool
}

// outbox holds values until the peer has confirmed them.
type outbox struct {
	queue     []fragment // from the first that is unconfirmed
	first     uint16     // the number of queue[0]
	sent      int        // how many have left at least once
	turn      int        // the next to repeat
	sentBytes int
	backlog   int
	offset    int // all bytes that have left
	echoed    int // the highest offset that the peer has seen
}

func (o *outbox) add(key string, value []byte) error {
	if len(value) > MaxValue {
		return ErrTooLarge
	}
	from, to := o.unsent(key)
	count := max(1, (len(value)+maxFragment-1)/maxFragment)
	backlog := o.backlog + len(value) + count*fragmentCost
	for _, f := range o.queue[from:to] {
		backlog -= f.size + fragmentCost
	}
	if backlog > maxBacklog {
		return ErrBacklog
	}
	o.withdraw(key)
	// A value takes the place of the one that it replaces. At the end of the line, a busy key might never leave.
	o.queue, o.backlog = slices.Delete(o.queue, from, to), backlog
	whole := value
	for i := range count {
		f := fragment{key: key, value: whole, begins: i == 0, size: min(len(value), maxFragment)}
		if f.data, value = value[:f.size], value[f.size:]; i < count-1 {
			f.flags = continues
		}
		o.queue = slices.Insert(o.queue, from+i, f)
	}
	return nil
}

// unsent finds the key's value that has not begun to leave, or else the end of the queue.
func (o *outbox) unsent(key string) (from, to int) {
	for from = o.sent; key != "" && from < len(o.queue); from++ {
		if f := &o.queue[from]; f.key == key && f.begins {
			return from, from + 1 + slices.IndexFunc(o.queue[from:], func(f fragment) bool { return f.flags&continues == 0 })
		}
	}
	return len(o.queue), len(o.queue)
}

// withdraw empties a key's values that have left. One of several fragments is finished, or a busy key might never arrive.
func (o *outbox) withdraw(key string) {
	for i := range o.sent {
		if f := &o.queue[i]; key != "" && f.key == key && f.begins && f.flags == 0 {
			f.piece = piece{flags: withdrawn}
		}
	}
}

func (o *outbox) hasNew() bool {
	return o.sent < min(len(o.queue), windowFragments) && o.sentBytes+o.queue[o.sent].size <= windowBytes
}

// flight is the bytes that have been neither seen by the peer nor overtaken.
func (o *outbox) flight() int { return o.offset - o.echoed }

// isLost reports whether the peer has seen a later frame, and still lacks a fragment that has left.
func (o *outbox) isLost(f fragment) bool {
	return !f.confirmed && f.offset <= o.echoed && f.sends < maxUrgentSends
}

func (o *outbox) hasUrgent() bool {
	return o.hasNew() || slices.ContainsFunc(o.queue[:o.sent], o.isLost)
}

// appendFragments appends the lost ones, then the new, and then any repeats, until dst would pass the limit.
func (o *outbox) appendFragments(dst []byte, limit int, repeats bool) []byte {
	before := o.offset
	put := func(i int) bool {
		f := &o.queue[i]
		size := fragmentHeaderSize + len(f.data)
		if len(dst)+size > limit {
			return false
		}
		dst = be.AppendUint16(be.AppendUint16(append(dst, f.flags), o.first+uint16(i)), uint16(len(f.data)))
		dst, o.offset = append(dst, f.data...), o.offset+size
		f.offset, f.sends = o.offset, f.sends+1
		return true
	}
	for i, f := range o.queue[:o.sent] {
		if o.isLost(f) && !put(i) {
			return dst
		}
	}
	for ; o.hasNew() && put(o.sent); o.sent++ {
		o.sentBytes += o.queue[o.sent].size
	}
	// Repeats take turns, so that the last need not wait for the first's receipt.
	for i := 0; repeats && i < o.sent; i, o.turn = i+1, o.turn+1 {
		o.turn %= o.sent
		if f := &o.queue[o.turn]; !f.confirmed && f.offset <= before && !put(o.turn) {
			break
		}
	}
	return dst
}

// confirm takes a receipt: the peer has seen the frame at echo, and has all fragments before next and those of the bitmap.
func (o *outbox) confirm(echo, next uint16, bitmap []byte) error {
	done := int(int16(next - o.first))
	if done < 0 {
		return nil // a later receipt has overtaken it
	}
	if done > o.sent {
		return ErrViolation
	}
	if ahead := int(echo - uint16(o.echoed)); ahead <= o.flight() {
		o.echoed += ahead
	}
	for _, f := range o.queue[:done] {
		o.sentBytes -= f.size
		o.backlog -= f.size + fragmentCost
	}
	o.queue = slices.Delete(o.queue, 0, done)
	o.first, o.sent, o.turn = next, o.sent-done, max(0, o.turn-done)
	for bit := range min(8*len(bitmap), o.sent-1) {
		if bitmap[bit/8]&(1<<(bit%8)) != 0 {
			o.queue[1+bit].confirmed = true
		}
	}
	return nil
}
