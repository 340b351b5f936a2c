// Package check judges the promises from outside the relay. It sees plain RTP
// packets at the relay's end of each link, and shares no code with the media
// core, not even its parser.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
)

// maxMembers is the width of record.sentTo, far above a room's size.
const maxMembers = 64

// Room checks the identical, budget and age promises in one room, as packets
// come. It is for one goroutine at a time, and all its times are on one clock.
type Room struct {
	// OnLate, if set, gets each resend that is over the age limit, and counts the violation itself.
	OnLate func(LateResend)
	// Mark, if set, names the datagram that Sent has been given. The Room then keeps a list of them, for Retime.
	Mark func() uint64

	name     string
	members  []*Member
	sources  []source
	budgets  budgetHistory
	promises report.Promises
}

// Number names a published packet, also when it travels as RTX.
type Number struct {
	SSRC uint32
	Seq  uint16
}

// LateResend is a resend that was too old by the times that the Room was given.
type LateResend struct {
	Number
	Origin      time.Duration // from which its age runs
	Limit       time.Duration
	Description string
}

// source is an SSRC that a member has announced.
type source struct {
	ssrc   uint32
	rtx    bool
	stream *stream
}

// NewRoom starts with the budget that the API reported for the room.
func NewRoom(name string, budget Budget) *Room {
	return &Room{name: name, budgets: newBudgetHistory(budget)}
}

// Promises returns the counts so far.
func (r *Room) Promises() report.Promises { return r.promises }

// BudgetRequested says that a change was asked for. Until its acknowledgement,
// the relay may follow either budget.
func (r *Room) BudgetRequested(at time.Duration, budget Budget) { r.budgets.request(at, budget) }

// BudgetAcknowledged says that a requested change binds from the given time.
// Packets from before that time may still be passed in afterwards.
func (r *Room) BudgetAcknowledged(at time.Duration, budget Budget) { r.budgets.acknowledge(at, budget) }

// Member is one person, over all their connections to any relay.
type Member struct {
	room    *Room
	id      string
	bit     uint64
	account account
	ledger  []entry
	bytes   Bytes
}

// Bytes counts what crossed the relay's end of some links.
type Bytes struct {
	Media, Resent     uint64 // UDP payload, from the relay
	VideoUp, ResentUp uint64 // RTP payload of video, to the relay
}

// Plus returns the sum of two counts.
func (b Bytes) Plus(o Bytes) Bytes {
	return Bytes{b.Media + o.Media, b.Resent + o.Resent, b.VideoUp + o.VideoUp, b.ResentUp + o.ResentUp}
}

// Since returns what was added to an earlier count.
func (b Bytes) Since(o Bytes) Bytes {
	return Bytes{b.Media - o.Media, b.Resent - o.Resent, b.VideoUp - o.VideoUp, b.ResentUp - o.ResentUp}
}

// Member returns the person of that id, and adds them if they are new.
func (r *Room) Member(id string) *Member {
	if i := slices.IndexFunc(r.members, func(m *Member) bool { return m.id == id }); i >= 0 {
		return r.members[i]
	}
	if len(r.members) == maxMembers {
		panic("check: too many members in room " + r.name)
	}
	m := &Member{room: r, id: id, bit: 1 << len(r.members)}
	r.members = append(r.members, m)
	return m
}

// Publishes announces one encoding of the member's, with the SSRC of its resends or zero.
// Call it for each connection. The SSRCs of earlier ones stay known.
func (m *Member) Publishes(ssrc, rtx uint32) {
	if s := m.announce(ssrc); s != nil && rtx != 0 && m.room.source(rtx) == nil {
		s.video = true
		m.room.sources = append(m.room.sources, source{rtx, true, s})
	}
}

func (m *Member) announce(ssrc uint32) *stream {
	if ssrc == 0 {
		return nil
	}
	if known := m.room.source(ssrc); known != nil {
		return known.stream
	}
	s := &stream{ssrc: ssrc, publisher: m}
	m.room.sources = append(m.room.sources, source{ssrc, false, s})
	return s
}

// source looks at the newest first, since those are in use.
func (r *Room) source(ssrc uint32) *source {
	for i := len(r.sources) - 1; i >= 0; i-- {
		if r.sources[i].ssrc == ssrc {
			return &r.sources[i]
		}
	}
	return nil
}

// Arrived takes a plain RTP packet of the member's, original or RTX, with the
// time at which it reaches the relay. Packets that the uplink lost are left out.
// Call it before Sent sees the relay's copy; the order of calls is otherwise free.
// It reports which packet this is, if any.
func (m *Member) Arrived(at time.Duration, plain []byte) (Number, bool) {
	return m.DigestArrived(at, m.Digest(plain))
}

// Digest is all that the checker needs of a published packet. The zero Digest is of one that is none of the member's.
type Digest struct {
	SSRC        uint32 // on the wire
	Seq, Size   uint16 // of the original
	Fingerprint uint64
}

// Digest reads a packet as it is sent, so that it need not be decrypted when it arrives.
func (m *Member) Digest(plain []byte) Digest {
	p, ok := parse(plain)
	from := m.room.source(p.ssrc)
	if !ok || from == nil || from.stream.publisher != m || from.rtx && !p.unwrapRTX(from.stream.ssrc) {
		return Digest{}
	}
	return Digest{from.ssrc, p.seq, uint16(len(p.body)), p.fingerprint()}
}

// DigestArrived is Arrived for a packet that Digest has read.
func (m *Member) DigestArrived(at time.Duration, d Digest) (Number, bool) {
	from := m.room.source(d.SSRC)
	if from == nil {
		return Number{}, false
	}
	if from.rtx {
		m.bytes.ResentUp += uint64(d.Size)
	} else if from.stream.video {
		m.bytes.VideoUp += uint64(d.Size)
	}
	from.stream.arrived(at, d.Seq, d.Fingerprint)
	return Number{from.stream.ssrc, d.Seq}, true
}

// Kind is what a packet from the relay turned out to be.
type Kind int

// The kinds.
const (
	FirstSend Kind = iota
	Resend
	Probe
	Unknown // nothing that is known to have been published
)

// Sent takes a decrypted RTP packet as it leaves the relay for the member, before
// any loss, in the order of the wire. Its size is that of the UDP payload.
func (m *Member) Sent(at time.Duration, plain []byte, size int) Kind {
	p, rec, kind := m.identify(at, plain)
	if kind != FirstSend {
		return kind
	}
	if m.room.Mark != nil {
		m.ledger = append(m.ledger, entry{at, m.room.Mark(), packetID{p.ssrc, rec.number}, size})
	}
	budget := m.account.advance(at, m.room.budgets.periods)
	if rec.sentTo&m.bit == 0 {
		rec.sentTo |= m.bit
		m.bytes.Media += uint64(size)
		m.account.earn(budget.Ratio * float64(size))
		return FirstSend
	}
	m.bytes.Resent += uint64(size)

	promises := &m.room.promises
	m.spend(&m.account, at, p, size, budget)
	count(&promises.Age)
	if age := at - rec.origin; age > budget.MaxAge {
		description := m.describe(at, p, "resent at the age of %v, over %v", age, budget.MaxAge)
		if m.room.OnLate != nil {
			m.room.OnLate(LateResend{Number{p.ssrc, p.seq}, rec.origin, budget.MaxAge, description})
		} else {
			promises.Age.Violate("%s", description)
		}
	}
	return Resend
}

func (m *Member) spend(a *account, at time.Duration, p packet, size int, budget Budget) {
	promise := &m.room.promises.Budget
	count(promise)
	if excess := a.spend(float64(size)); excess > 0 {
		m.violate(promise, at, p, "a resend went %.0f bytes over ratio %g and burst %d", excess, budget.Ratio, budget.BurstBytes)
	}
}

// identify checks a packet against what was published. It gives FirstSend for
// any media packet that has a record.
func (m *Member) identify(at time.Duration, plain []byte) (packet, *record, Kind) {
	identical := &m.room.promises.Identical
	p, ok := parse(plain)
	from := m.room.source(p.ssrc)
	if ok && from != nil && from.rtx && !p.unwrapRTX(from.stream.ssrc) {
		return p, nil, Probe
	}
	count(identical)
	if !ok || from == nil {
		m.violate(identical, at, p, "the packet is malformed, or nobody in the room publishes its SSRC")
		return p, nil, Unknown
	}
	rec := from.stream.find(p.seq)
	if rec == nil && from.stream.forgotten != 0 && from.stream.extend(p.seq) <= from.stream.forgotten {
		identical.Unjudged++
		return p, nil, Unknown
	} else if rec == nil {
		m.violate(identical, at, p, "no such packet reached the relay")
		return p, nil, Unknown
	}
	fingerprint := p.withoutTransportSeq().fingerprint()
	switch {
	case fingerprint == rec.fingerprint || p.fingerprint() == rec.fingerprint:
	case !from.stream.choose(rec, fingerprint):
		m.violate(identical, at, p, "the bytes are not the publisher's")
	case rec.sentTo&m.bit != 0:
		m.violate(identical, at, p, "this is a second version of the packet")
	}
	return p, rec, FirstSend
}

// Bytes returns the member's counts so far.
func (m *Member) Bytes() Bytes { return m.bytes }

// Bytes returns the sum of the members' counts so far.
func (r *Room) Bytes() (sum Bytes) {
	for _, m := range r.members {
		sum = sum.Plus(m.bytes)
	}
	return sum
}

func count(promise *report.Promise) {
	promise.Checked++
	promise.Exercised = true
}

func (m *Member) violate(promise *report.Promise, at time.Duration, p packet, format string, args ...any) {
	promise.Violate("%s", m.describe(at, p, format, args...))
}

func (m *Member) describe(at time.Duration, p packet, format string, args ...any) string {
	return fmt.Sprintf("room %s, to %s, at %v, SSRC %d, number %d: ", m.room.name, m.id, at, p.ssrc, p.seq) + fmt.Sprintf(format, args...)
}
