package media

import (
	"cmp"
	"time"
)

const (
	// A receiver that has had no packet of a stream takes SRTP's rollover count for
	// zero, so a stream must not start just before its numbers wrap: if the first
	// packets were lost, none of the rest would decrypt. Each margin is half a
	// second of the usual media, and a slower stream waits maxWrapWait at most.
	videoWrapMargin = 80
	audioWrapMargin = 25
	maxWrapWait     = time.Second
	// keepInStep is the most numbers that a stopped stream skips. A receiver loses
	// the rollover count after 32,768, so this gives eight tries.
	keepInStep = 4000
	// widestGap is the most that a receiver follows, less room to lose the first packets after it.
	widestGap = 1<<15 - keepInStep
	// unheardReports is how many reports in a row may miss every packet of a stream
	// whose rollover count is in doubt: about two seconds.
	unheardReports = 30
	// unheardRequests is the same for a receiver that sends no reports, in requests for a keyframe.
	unheardRequests = 3
	// A receiver that decrypts nothing sends no transport-wide report, and none covers audio without numbers. Its receiver
	// reports may then leave a stream out for so long. A browser's reports on audio are up to 7.5 s apart.
	unnamedFor, unnumberedUnnamedFor = 2 * time.Second, 10 * time.Second
)

// indexes are the SRTP indexes of one stream on one connection. Two packets under one
// index give away the key, so they must last as long as both the stream and the connection.
type indexes struct {
	base              int64 // the number whose index is zero
	lastSent          int64 // zero before the first
	lastConfirmed     int64 // the newest to arrive under the stream's own SSRC
	unheard, requests int
	risky             bool          // the first packet came just before the wrap
	named             bool          // by a NACK or a receiver report, so some packet was decrypted
	unnamedSince      time.Duration // the first receiver report that left it in doubt
	rtx               uint64        // the next
}

func (x *indexes) started() bool { return x.lastSent != 0 }

// startAt makes seq's rollover count zero, unless a packet has been sent.
func (x *indexes) startAt(seq int64) {
	if !x.started() {
		x.base, x.risky = seq&^0xffff, nearWrap(seq, true)
	}
}

func (x *indexes) of(seq int64) uint64 { return uint64(seq - x.base) }

func (x *indexes) onSent(seq int64) { x.lastSent = max(x.lastSent, seq) }

func (x *indexes) onConfirmed(seq int64) { x.lastConfirmed, x.unheard = max(x.lastConfirmed, seq), 0 }

// behind reports whether a stopped stream must send its newest packet to keep the receiver in step.
func (x *indexes) behind(newest int64) bool { return x.started() && newest-x.lastSent >= keepInStep }

// reach reports whether the receiver will find seq's index, which it takes to be the nearest to its last.
// It has missed whole cycles unawares, so they are left out. Any index so reached is above all earlier ones.
func (x *indexes) reach(seq int64) bool {
	if !x.started() || seq-x.lastSent < widestGap {
		return true
	}
	cycles := (seq - x.lastSent - 1) &^ 0xffff
	if seq-x.lastSent-cycles >= widestGap {
		return false
	}
	x.base, x.lastSent = x.base+cycles, x.lastSent+cycles
	if x.lastConfirmed != 0 {
		x.lastConfirmed += cycles
	}
	return true
}

// lostAfterReport follows a report on a flowing stream, and reports whether the
// receiver must be taken to have lost the rollover count.
func (x *indexes) lostAfterReport() bool {
	inStep := x.lastSent-x.lastConfirmed < 1<<15
	if x.lastConfirmed == 0 {
		inStep = x.lastSent-x.base < 1<<16
	}
	if inStep {
		return false
	}
	x.unheard++
	return x.unheard > unheardReports
}

func (x *indexes) onNamed() { x.named = x.started() }

// wrappedUnseen reports that the numbers have wrapped, with no sign that the receiver has decrypted any packet.
// If an outage took all that came before the wrap, it never will.
func (x *indexes) wrappedUnseen() bool {
	return x.lastConfirmed == 0 && !x.named && x.lastSent-x.base >= 1<<16
}

// lostAfterReceiverReport is lostAfterReport for a sender or receiver report.
func (x *indexes) lostAfterReceiverReport(now time.Duration, numbered bool) bool {
	if !x.wrappedUnseen() {
		return false
	}
	x.unnamedSince = cmp.Or(x.unnamedSince, now)
	if numbered {
		return now-x.unnamedSince > unnamedFor
	}
	return now-x.unnamedSince > unnumberedUnnamedFor
}

// lostAfterRequest is lostAfterReport for a request for a keyframe.
func (x *indexes) lostAfterRequest() bool {
	if !x.risky || !x.wrappedUnseen() {
		return false
	}
	x.requests++
	return x.requests >= unheardRequests
}

func nearWrap(seq int64, video bool) bool {
	margin := int64(audioWrapMargin)
	if video {
		margin = videoWrapMargin
	}
	return seq&0xffff >= 1<<16-margin
}
