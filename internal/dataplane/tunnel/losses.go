package tunnel

import "time"

// repeatMemory is in segments: about a second of thin video with its audio.
const repeatMemory = 100

// whole is a share of one, in fixed point.
const whole = 1 << 20

// NoteSegments takes how many segments one of the leg's connections has sent since it last said, and how many of them were repeats.
func (l *Leg) NoteSegments(sent, repeats uint32) {
	// Two connections that say so at once may lose one's sample, which a mean can bear.
	l.repeated.Store((l.repeated.Load()*repeatMemory + uint64(min(repeats, sent))*whole) / (repeatMemory + uint64(sent)))
}

// Repeated is the recent share of the leg's segments that TCP sent again.
func (l *Leg) Repeated() float64 { return float64(l.repeated.Load()) / whole }

// SetSpread says whether the leg's packets are now spread over several connections, and so overtake each other.
func (l *Leg) SetSpread(spread bool) { l.spread.Store(spread) }

// Spread is what SetSpread last said.
func (l *Leg) Spread() bool { return l.spread.Load() }

// NoteStall says that the media has met one. Beyond a proxy, that is the only sign of a loss.
func (l *Leg) NoteStall() { l.stalled.Store(true) }

// TakeStall reports whether there has been one since the last call.
func (l *Leg) TakeStall() bool { return l.stalled.Swap(false) }

// RequestBond says that the client should be asked for more connections.
func (l *Leg) RequestBond() { l.wantsBond.Store(true) }

// TakeBondRequest reports whether there has been one since the last call.
func (l *Leg) TakeBondRequest() bool { return l.wantsBond.Swap(false) }

// NoteReset says that the leg's only connection has ended without the client's close.
func (l *Leg) NoteReset() { l.reset.Store(true) }

// WasReset reports whether NoteReset has been called.
func (l *Leg) WasReset() bool { return l.reset.Load() }

// NoteDropped says that a connection has ended, and that whatever it had received and not passed on is lost.
func (l *Leg) NoteDropped(now time.Duration) { l.droppedUntil.Store(int64(now)) }

// TakeDropped returns what NoteDropped has said since the last call, or zero.
func (l *Leg) TakeDropped() (until time.Duration) {
	if l.droppedUntil.Load() == 0 { // spares each packet a write
		return 0
	}
	return time.Duration(l.droppedUntil.Swap(0))
}

// NoteExpiry says that the node is about to cut one of the leg's connections, to stop a late resend.
func (l *Leg) NoteExpiry(now time.Duration) { l.expiredAt.Store(int64(now)) }

// ExpiredAt is what NoteExpiry last said, or zero.
func (l *Leg) ExpiredAt() time.Duration { return time.Duration(l.expiredAt.Load()) }
