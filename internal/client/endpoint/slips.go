package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const (
	// leastSlip is more than the capture times of Web Audio waver by.
	leastSlip = 25 * time.Millisecond
	// mostSlips outlast the wait for a resend or a report.
	mostSlips = 32
	// A publisher that sends capture times repeats them every second, and whenever the timestamps part from them.
	capturesWithin = 2 * time.Second
)

// slips is the time that a sound's timestamps have left out, by its abs-capture-time. A device that stalls loses samples, and a mute may stop them.
// Arrivals show that too, but only after several packets, and they cannot tell it from a queue.
type slips struct {
	total  time.Duration
	recent []slip
	untold untold
	mute   mute

	known  bool
	origin time.Duration // a capture time, less its packet's elapsed
	told   time.Duration // elapsed, at the last capture time
	// sure says that no slip can be missing from total.
	sure bool

	seq     uint16        // of the newest packet
	transit time.Duration // the same
}

type slip struct {
	from uint32
	by   time.Duration
}

func (s *slips) add(from uint32, by time.Duration) {
	s.recent = append(s.recent[max(0, len(s.recent)+1-mostSlips):], slip{from, by})
	s.total += by
}

// at is the time left out before a timestamp.
func (s *slips) at(timestamp uint32) time.Duration {
	total := s.total
	for _, each := range s.recent {
		if int32(timestamp-each.from) < 0 {
			total -= each.by
		}
	}
	return total
}

// missedBy is how much has slipped since a report's pairing was made. The relay moves the last one on to the present, and so past any slip.
// That shows as an origin before that of the capture times, as if sound were sent before it was taken.
func (s *slips) missedBy(origin time.Duration) time.Duration {
	if missed := s.origin - origin; missed > leastSlip && (s.known && missed < plausibleLag || s.mute.unreported) {
		return missed
	}
	return 0
}

// followSlips takes a sound's newest packet, before onPacket. It returns what that will make of elapsed.
func (c *captureClock) followSlips(now time.Duration, p *Packet, captureTime uint64) time.Duration {
	s, elapsed := &c.slips, time.Duration(0)
	if c.rate != 0 {
		elapsed = c.elapsedAt(p.Timestamp)
	}
	// A frame is dated by its first sample, a packet's length before its timestamp.
	from := p.Timestamp - uint32(codec.Opus.ClockRate/50)
	if s.known {
		s.untold.follow(now, now-elapsed, c, p.Seq != s.seq+1 || int32(from-c.timestamp) > 0)
	}
	if captureTime != 0 {
		by := wire.FromNTP(captureTime) - elapsed - s.origin
		switch {
		case !s.known || by < -mostLeap || by > now-elapsed-c.transit.value()+mostLeap: // it is of another clock
			s.known, s.sure, s.origin = true, false, s.origin+by
		case by.Abs() >= leastSlip:
			if rest := s.explain(by); rest != 0 {
				s.add(from, rest)
			}
			elapsed += by
			fallthrough
		default:
			s.sure = true
		}
		s.told, s.untold.breaks = elapsed, s.untold.breaks[:0]
	} else if elapsed-s.told > capturesWithin || p.Seq != s.seq+1 && now-elapsed-s.transit > leastBacklog { // the missing packet may have told of a mute
		s.sure = false
	}
	s.seq, s.transit = p.Seq, now-elapsed
	return elapsed
}
