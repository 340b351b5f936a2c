// Package feedback reads one subscriber's transport-wide reports. Sends and reports
// go in. Out come the fate of each send, and the path's round trip, loss and silences.
package feedback

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/media/window"
)

const (
	ms = time.Millisecond

	// LongestRoundTrip is more than any route takes. A report that comes later has met a queue.
	LongestRoundTrip = 1200 * ms
	// longestWait is how long a sent packet waits for its report: longer than the deepest buffers hold it.
	longestWait = 10 * time.Second
	// reportedSpan is how long it is kept after all, for word of a late arrival.
	reportedSpan = 400 * ms

	// MaxReportGap is the longest reporting interval of a browser, and usualReportGap its usual one.
	MaxReportGap      = 250 * ms
	usualReportGap    = 62 * ms
	reportJitterSlack = 6 * ms
)

// Kind is what a send carried.
type Kind uint8

// The kinds.
const (
	First  Kind = iota
	Resend      // as RTX, under a transport-wide number of its own
	// Repeated marks a first send that was sent again under the same number, so
	// that its arrival time says nothing of the delay.
	Repeated
	Padding
)

// Flags describe how a send left.
type Flags uint8

// The flags.
const (
	Rushed Flags = 1 << iota // close behind others
	Probe                    // as part of a probe
	Asks                     // for a report at once
	suspected
	arrived
	missed // and counted as lost
)

// Send is one packet under a transport-wide number. A full relay holds a million, so it is small and has no pointer.
type Send struct {
	At     time.Duration
	Seq    uint16   // the stream's own
	Size   uint16   // on the link
	Stream StreamID // zero for padding
	Kind   Kind
	Copy   uint8 // which of the packet's, as the Stream counts them
	Flags  Flags
}

// Is reports whether the send has a flag.
func (s *Send) Is(flag Flags) bool { return s.Flags&flag != 0 }

// Path is what is known of the way to one subscriber and back.
type Path struct {
	meter.Link
	// Overflows says that what is lost now is the sender's own doing, and so no part of the link's loss.
	Overflows bool
	// Ordered says that the path is a TCP connection. It loses nothing, and reports that are late are only waiting their turn.
	Ordered bool
	// Spread says that several of them take turns. A packet that is overtaken has been lost once, and TCP may repeat it too late.
	Spread bool
	// Windowed says that only sound and small video are sent beyond a window. They go on through any silence, which on such a link holds packets and loses few.
	Windowed bool
	// FirstNumber is the transport-wide number of the first send.
	FirstNumber uint16
	streams     []Stream // by StreamID
	// unreported is the first number after all that reports have covered.
	unreported int64
	probeEnd   int64         // the first number after the last probe
	reportedAt time.Duration // zero while the subscriber is taken to send no reports
	reportGap  time.Duration
	// LostAt is when a report last missed or skipped a packet, or zero.
	LostAt time.Duration
	// The newest round trip and the least, as single samples. The mean starts from a guess, which on a far link is below any real one.
	lastRTT, leastRTT time.Duration
	silence           silence

	suspicions meter.Average
	reordering reordering
	asking     asking

	farLead     time.Duration // roughly, of the subscriber's clock
	confirmedAt time.Duration
	lastArrived bool // the fate of the last packet reported

	sends window.Window[Send] // by transport-wide number
}

// NewPath returns the path of a subscriber who has been sent nothing.
func NewPath() Path {
	return Path{Link: meter.NewLink(), streams: []Stream{noStream{}}, reportGap: usualReportGap}
}

// NextNumber is the transport-wide number that the next Enter takes.
func (p *Path) NextNumber() uint16 { return p.FirstNumber + uint16(p.sends.End()) }

// Enter records a send.
func (p *Path) Enter(s Send) {
	if p.sends.Push(s); s.Is(Probe) {
		p.probeEnd = p.sends.End()
	}
}

// Repeat records that a number was sent again.
func (p *Path) Repeat(number uint16) {
	if n := p.extend(number); p.sends.Has(n) {
		p.sends.At(n).Kind = Repeated
	}
}

func (p *Path) extend(number uint16) int64 { return wire.Extend(p.sends.End()-1, number-p.FirstNumber) }

// Reports says whether the subscriber sends reports. One that has stopped doing so no longer counts.
func (p *Path) Reports() bool { return p.reportedAt != 0 }

// EverReported says whether it has done so at any time. What those reports showed of the link still holds.
func (p *Path) EverReported() bool { return p.unreported > 0 }

// RoundTrips are the newest and the least, or zero.
func (p *Path) RoundTrips() (last, least time.Duration) { return p.lastRTT, p.leastRTT }

// ConfirmedAt is the arrival of the last report that confirmed a packet, or zero.
func (p *Path) ConfirmedAt() time.Duration { return p.confirmedAt }

// Patience is how long word of a packet takes when no report is lost.
func (p *Path) Patience() time.Duration { return p.RTT() + p.reportGap + reportJitterSlack }

// AllReported says whether reports have covered every send.
func (p *Path) AllReported() bool { return p.unreported == p.sends.End() }

// ReportableAt is about the soonest that a report can come on a send that none has covered. It is unit.Never if there is no such send.
func (p *Path) ReportableAt() time.Duration {
	switch {
	case p.AllReported():
		return unit.Never
	case p.unreported < p.sends.First():
		return 0
	}
	return p.sends.At(p.unreported).At + p.RTT()
}

// ProbeUnreported says whether reports have yet to cover the last probe. On a far link they may not have reached its start.
func (p *Path) ProbeUnreported() bool { return p.unreported < p.probeEnd }

// Upkeep forgets old sends, and rolls the meters.
func (p *Path) Upkeep(now time.Duration) {
	p.Roll()
	for ; !p.sends.Empty(); p.sends.Pop() {
		oldest := p.sends.At(p.sends.First())
		if age := now - oldest.At; age < reportedSpan || age < longestWait && p.sends.First() >= p.unreported {
			return
		}
	}
}

// overdue is how much longer than patience the oldest unreported packet has waited.
func (p *Path) overdue(now time.Duration) time.Duration {
	if now-p.reportedAt < p.reportGap || p.unreported >= p.sends.End() {
		return 0
	}
	if p.unreported < p.sends.First() {
		return now - p.reportedAt
	}
	return min(now-p.sends.At(p.unreported).At-p.RTT(), now-p.reportedAt) - p.reportGap - reportJitterSlack
}

// learnTiming learns the round trip from a report whose newest packet left at sentAt.
// whole says that no report was lost before it.
func (p *Path) learnTiming(now, sentAt time.Duration, whole bool) {
	p.AddRTT(max(now-sentAt, ms))
	p.lastRTT = max(now-sentAt, ms)
	p.leastRTT = min(p.lastRTT, cmp.Or(p.leastRTT, p.lastRTT))
	if whole && p.reportedAt != 0 {
		p.reportGap += (min(now-p.reportedAt, 2*p.reportGap+reportJitterSlack, MaxReportGap) - p.reportGap) / 8
	}
	p.reportedAt = now
}

// Rare is the first field that most ticks do not read. It is only for prefetch.AddBefore.
func (p *Path) Rare() *Send { return p.sends.Tail() }

// WarmUnreported prepares the cache for Read.
func (p *Path) WarmUnreported() {
	const mostWarmed = 128 // a report of a full class
	prefetch.Slice(p.streams)
	p.sends.Warm(max(p.unreported, p.sends.End()-mostWarmed))
}

// WarmOldest prepares it for Upkeep.
func (p *Path) WarmOldest() { p.sends.WarmOldest() }
