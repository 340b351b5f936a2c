package tunnel

import (
	"encoding/binary"
	"sync"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// ledger knows which of the packets that wait in a leg may still leave, and which first sends never did. Its counts wrap.
type ledger struct {
	mu sync.Mutex
	// A resend leaves only under the terms that it was paid for on.
	terms uint32
	// barred has the first terms under which each SSRC may leave, while older parcels may wait.
	barred map[uint32]uint32
	// Bytes of first sends: all, and those that are known to have left or not.
	stamped, accounted uint32
	unsent             int // those that never left, and still have their tokens
}

// reach takes the next parcel. It finds the packets that a full socket dropped, as well as those that were not released.
func (l *ledger) reach(p Parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeOff(p.after) {
		l.terms++
	}
	if p.terms == l.terms {
		l.barred = nil
	}
}

// writeOff reports whether any first send before that count was still to leave.
func (l *ledger) writeOff(upTo uint32) bool {
	lost := l.account(upTo)
	l.unsent += lost
	return lost > 0
}

func (l *ledger) account(upTo uint32) (bytes int) {
	bytes = max(0, int(int32(upTo-l.accounted)))
	l.accounted += uint32(bytes)
	return bytes
}

func (l *ledger) takeUnsent() (unsent int) {
	unsent, l.unsent = l.unsent, 0
	return unsent
}

// Release reports whether a parcel may leave. If so, it counts as sent.
func (l *Leg) Release(p Parcel) bool {
	l.ledger.mu.Lock()
	defer l.ledger.mu.Unlock()
	switch {
	case p.SendBy == 0:
		return true
	case l.ledger.bars(p):
		return false
	case p.Resend:
		return p.terms == l.ledger.terms
	}
	l.ledger.account(p.after + uint32(len(p.Packet)))
	return true
}

func (l *ledger) bars(p Parcel) bool {
	if len(p.Packet) < wire.FixedHeaderSize {
		return false
	}
	from, found := l.barred[binary.BigEndian.Uint32(p.Packet[8:])]
	return found && int32(p.terms-from) < 0
}

// Void stops the resends that have been stamped so far, and the first sends of those streams too.
func (l *Leg) Void(ssrcs ...uint32) {
	l.ledger.mu.Lock()
	defer l.ledger.mu.Unlock()
	if l.ledger.terms++; l.ledger.barred == nil {
		l.ledger.barred = map[uint32]uint32{}
	}
	for _, ssrc := range ssrcs {
		l.ledger.barred[ssrc] = l.ledger.terms
	}
}

// Settle is for a session that leaves the leg. It stops the resends, and returns the bytes of all first sends that have not left.
func (l *Leg) Settle() (unsent int) {
	l.ledger.mu.Lock()
	defer l.ledger.mu.Unlock()
	l.ledger.terms++
	l.ledger.writeOff(l.ledger.stamped)
	return l.ledger.takeUnsent()
}
