package history

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/window"
)

// FirstCycle is added to a stream's first number, to keep extended numbers positive
// when early packets are reordered.
const FirstCycle = 1 << 16

// State says whether a number's packet has come.
type State uint8

// The states.
const (
	Missing   State = iota // it is being asked for
	Abandoned              // it is not, but is taken if it comes
	Held                   // it came, and no other version will be taken
)

// Packet is what a Log knows of one sequence number.
type Packet struct {
	born       time.Duration
	position   position
	size       uint16
	headerSize uint16
	heldMillis uint16
	state      State
}

// Born is when the packet's age began: at its arrival, or at the arrival that showed it to be missing.
func (p *Packet) Born() time.Duration { return p.born }

// AgedFrom is Born for the age limit, which also counts the time that the kernel held the packet back.
func (p *Packet) AgedFrom() time.Duration {
	return p.born - time.Duration(p.heldMillis)*time.Millisecond
}

// Size is zero until the packet is held.
func (p *Packet) Size() int { return int(p.size) }

// HeaderSize includes the extensions.
func (p *Packet) HeaderSize() int { return int(p.headerSize) }

// State says whether the packet has come.
func (p *Packet) State() State { return p.state }

// Log is the recent sequence numbers of one stream, extended to 64 bits. It knows a
// number for longer than its History holds the bytes.
type Log struct {
	history    *History
	advancedAt time.Duration
	packets    window.Window[Packet]
}

// NewLog returns the log of a stream that has sent nothing. Its End is zero.
func (h *History) NewLog() Log { return Log{history: h} }

// First is the oldest number known. Nothing older is taken.
func (l *Log) First() int64 { return l.packets.First() }

// End is one more than the newest number.
func (l *Log) End() int64 { return l.packets.End() }

// Has reports whether a number is known.
func (l *Log) Has(seq int64) bool { return l.packets.Has(seq) }

// At is valid for a known number, until the next Advance.
func (l *Log) At(seq int64) *Packet { return l.packets.At(seq) }

// AdvancedAt is the time of the last Advance.
func (l *Log) AdvancedAt() time.Duration { return l.advancedAt }

// Place extends the number of a packet that has come. The first one starts the log.
func (l *Log) Place(seq uint16) int64 {
	if l.End() == 0 {
		l.packets.Restart(FirstCycle + int64(seq))
	}
	return wire.Extend(l.End()-1, seq)
}

// Restart forgets every number, and makes seq the next. It must not be below End.
func (l *Log) Restart(seq int64) { l.packets.Restart(seq) }

// Advance makes seq the newest number, and gives those skipped a state. The relay's own
// socket last overflowed at droppedUntil. resent says that this may not be the packet's first copy.
func (l *Log) Advance(now time.Duration, seq int64, skipped State, droppedUntil time.Duration, resent bool) {
	if now < l.advancedAt { // It was read out of turn, as from another connection or processor.
		l.Backdate(l.End()-1, now)
	}
	born := now
	if l.advancedAt != 0 && l.advancedAt <= droppedUntil {
		born = l.advancedAt // The relay itself may have dropped them, at any time since.
		if resent {
			now = born // And this packet's first copy with them.
		}
	}
	for l.End() < seq {
		l.packets.Push(Packet{born: born, state: skipped})
	}
	l.packets.Push(Packet{born: now})
	l.advancedAt = now
}

// Backdate says that a known number may have been in the node since then. No lower one is younger than that.
func (l *Log) Backdate(seq int64, since time.Duration) { l.BackdateRange(l.First(), seq, since) }

// BackdateRange is Backdate for the numbers from first to last alone.
func (l *Log) BackdateRange(first, last int64, since time.Duration) {
	for seq := last; seq >= first && l.Has(seq) && l.At(seq).born > since; seq-- {
		p := l.At(seq)
		p.heldMillis = max(p.heldMillis, uint16(min((p.born-since).Milliseconds()+1, math.MaxUint16)))
	}
}

// Hold copies in the packet of a known number that is not yet Held. Read only the copy afterwards: it may have overwritten the packet.
func (l *Log) Hold(now time.Duration, seq int64, packet []byte, headerSize int) (kept []byte) {
	p := l.At(seq)
	p.state, p.size, p.headerSize = Held, uint16(len(packet)), uint16(headerSize)
	p.position, kept = l.history.add(now, packet)
	return kept
}

// Abandon takes a known number that is not Held.
func (l *Log) Abandon(seq int64) { l.At(seq).state = Abandoned }

// Holds reports whether a packet has come, and its bytes are still there.
func (l *Log) Holds(p *Packet) bool { return p.state == Held && l.history.pageAt(p.position) != nil }

// Bytes returns nil for a packet that is not held, or no longer.
func (l *Log) Bytes(p *Packet) []byte {
	if p.state != Held {
		return nil
	}
	return l.history.read(p.position, int(p.size))
}

// ForgetBefore forgets the numbers that were born earlier, up to the first that is Missing.
func (l *Log) ForgetBefore(t time.Duration) {
	for ; !l.packets.Empty(); l.packets.Pop() {
		if p := l.At(l.First()); p.born >= t || p.state == Missing {
			return
		}
	}
}

// Warm prepares the cache for the numbers from one on.
func (l *Log) Warm(from int64) { l.packets.Warm(from) }

// WarmOldest prepares it for ForgetBefore.
func (l *Log) WarmOldest() { l.packets.WarmOldest() }

// Rare is the first field that most ticks do not read. It is only for prefetch.AddBefore.
func (l *Log) Rare() *Packet { return l.packets.Tail() }
