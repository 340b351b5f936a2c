package repair

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// upstreamRepeat is how often a lossy publisher is asked again. A browser
	// resends once a round trip at most, so asking more often only makes up for
	// lost NACKs.
	upstreamRepeat = 10 * ms
	// repeatPerMissing slows that for a large gap, whose resends take time to leave the publisher.
	repeatPerMissing = 1 * ms
	// QuietAfter is longer than audio's interval. An uplink that loses over quietLoss is
	// then taken to be in a burst, and after quietUntil to be muted or down.
	QuietAfter = 26 * ms
	quietLoss  = 0.04
	quietUntil = 200 * ms
	// The resends that are under way may fill the round trip, and windowQueue of the link's buffer.
	windowQueue = 25 * ms
	leastWindow = 3
	usualPacket = 1100
	// Behind congestedQueue, it is asked again only for a packet that is worth waiting congestedRepeat for.
	congestedQueue, congestedRepeat = 120 * ms, 400 * ms
	// Behind a burst of over crowdedPackets, as after an outage, a second copy would be asked for before the first is through.
	crowdedPackets = 16
	// MaxNACKed keeps one stream's NACK within half a packet.
	MaxNACKed = 128
	// smallOverdue is just over a small encoding's frame interval. After smallQuietUntil it is taken to be off.
	smallOverdue    = 80 * ms
	smallQuietUntil = 400 * ms
)

// Publisher is what is known of the link of someone who is asked for packets.
type Publisher struct {
	MaxAge, RTT time.Duration
	Queue       time.Duration // at the link's bottleneck
	LastWait    time.Duration // of the newest packet there, which shows a burst that has yet to count as a queue
	Loss        float64       // in the worse direction
	Rate        unit.Rate     // the link's own
	Video       bool
	Vital       bool // the stream is a restless link's cover, whose few resends are worth any queue
	Unwelcome   bool // resends would push other packets out of the link, or the relay's socket
	Overloaded  bool // the way to it is, and requests add to that
	KnowsRTT    bool // a report has let it measure its round trip
}

// repeat is the time between two NACKs for one of so many missing packets.
func (p Publisher) repeat(missing int) time.Duration {
	if p.Queue > congestedQueue {
		return min(p.MaxAge, congestedRepeat) // More resends would only lengthen the queue that lost them.
	}
	repeat := p.RTT + upstreamRepeat
	if p.Loss > meter.Lossy {
		repeat = min(repeat, upstreamRepeat+time.Duration(missing)*repeatPerMissing)
	}
	if p.Rate.BytesIn(p.LastWait) > crowdedPackets*usualPacket {
		repeat = max(repeat, 2*p.LastWait)
	}
	if !p.KnowsRTT || p.Overloaded { // Without its round trip, it would answer every repeat, and hold up its keyframe with the copies.
		repeat = max(repeat, blindSpacing)
	}
	return repeat
}

// window is how many missing packets, from the oldest, are asked for at a time. A browser resends at
// more than twice its limit, so asking for more than the link holds would only lose them again.
func (p Publisher) window() int {
	if p.Unwelcome {
		return 0
	}
	if !p.Video {
		return MaxNACKed
	}
	return max(leastWindow, int(p.Rate.BytesIn(max(0, p.RTT-p.Queue)+windowQueue)/usualPacket))
}

// Gaps is the packets of one stream that its publisher is asked for. The zero Gaps has none.
type Gaps struct {
	missing    int
	gaps       []gap // in rising order, and some may have come since
	askedAhead int64 // numbers below this were asked for before they came
}

type gap struct {
	seq    int64
	askAge time.Duration // when next to ask, in whole milliseconds
}

// Add takes the numbers from first up to end, which have been found Missing.
func (g *Gaps) Add(first, end int64) {
	if g.missing == 0 {
		g.gaps = g.gaps[:0]
	}
	for seq := first; seq < end; seq++ {
		g.gaps = append(g.gaps, gap{seq: seq})
	}
	g.missing += int(end - first)
}

// Missing is how many packets are being asked for.
func (g *Gaps) Missing() int { return g.missing }

// MissingBytes is about their size.
func (g *Gaps) MissingBytes() int { return g.missing * usualPacket }

// Oldest is a number no later than any that is being asked for. Some must be Missing.
func (g *Gaps) Oldest() int64 { return g.gaps[0].seq }

// Fill takes the arrival of a packet that was Missing.
func (g *Gaps) Fill() { g.missing-- }

// Clear forgets the missing packets, and returns how many there were.
func (g *Gaps) Clear() (missing int) {
	missing, g.missing = g.missing, 0
	return missing
}

// Abandon stops asking for the numbers below end, and returns the newest number that it gave up, or zero.
func (g *Gaps) Abandon(packets *history.Log, end int64) (newest int64) {
	for _, gap := range g.gaps {
		if g.missing > 0 && gap.seq < end && isMissing(packets, gap.seq) {
			packets.Abandon(gap.seq)
			newest = gap.seq
			g.missing--
		}
	}
	return newest
}

func isMissing(packets *history.Log, seq int64) bool {
	return packets.Has(seq) && packets.At(seq).State() == history.Missing
}

// Requests is what to ask of a publisher.
type Requests struct {
	Seqs   []uint16
	NextAt time.Duration // when to look again
}

// Due appends the numbers to ask for now to seqs. It passes those that are past the age limit to giveUp.
func (g *Gaps) Due(now time.Duration, packets *history.Log, from Publisher, seqs []uint16, giveUp func(now time.Duration, seq int64)) Requests {
	r := Requests{Seqs: seqs, NextAt: unit.Never}
	if g.missing == 0 {
		return r
	}
	window := min(from.window(), MaxNACKed)
	repeat, open := from.repeat(min(g.missing, window)), g.gaps[:0]
	for _, gap := range g.gaps {
		if !isMissing(packets, gap.seq) {
			continue
		}
		born := packets.At(gap.seq).Born()
		age := now - born
		if age > from.MaxAge+from.RTT {
			giveUp(now, gap.seq)
			continue
		}
		if age < from.MaxAge {
			if window--; window >= 0 && age >= gap.askAge {
				r.Seqs = append(r.Seqs, uint16(gap.seq))
				gap.askAge = (age + repeat).Truncate(ms)
			}
		}
		r.NextAt = min(r.NextAt, born+gap.askAge, now+unit.Upkeep/2)
		open = append(open, gap)
	}
	g.gaps, g.missing = open, len(open)
	return r
}

// Bursty reports whether an uplink with this loss is asked for its Tail.
func Bursty(loss float64) bool { return loss >= quietLoss }

// Cadence is how a stream's packets come, by which a quiet shows some to be overdue.
type Cadence struct {
	after, until time.Duration // the quiet that is a burst of loss. After a longer one, the stream is taken to be off.
	perSecond    float64
	spare        int64 // packets that are asked for beyond those
}

// SmallCadence is a small encoding's, counted from its own newest packet. It has about one packet
// in a frame, so a gap would show only a frame later, and one burst of loss can take two frames.
var SmallCadence = Cadence{after: smallOverdue, until: smallQuietUntil, perSecond: float64(time.Second) / float64(smallOverdue), spare: 1}

// CadenceAt is that of any other video, counted from when its publisher was last heard.
func CadenceAt(rate unit.Rate) Cadence {
	return Cadence{after: QuietAfter, until: quietUntil, perSecond: rate.BytesIn(time.Second) / usualPacket}
}

// Tail appends to seqs the numbers from end on that would have come by now, on a Bursty uplink that has
// been quiet since quietAt. Waiting for the gap would add the burst's length to the repair.
func (g *Gaps) Tail(now, quietAt time.Duration, end int64, c Cadence, seqs []uint16) Requests {
	quiet := now - quietAt
	if quiet > c.until {
		return Requests{Seqs: seqs, NextAt: unit.Never}
	} else if quiet < c.after {
		return Requests{Seqs: seqs, NextAt: quietAt + c.after}
	}
	for i := range min(c.spare+int64(c.perSecond*quiet.Seconds()), MaxNACKed) {
		seqs = append(seqs, uint16(end+i))
		g.askedAhead = max(g.askedAhead, end+i+1)
	}
	return Requests{Seqs: seqs, NextAt: now + upstreamRepeat}
}

// AskedAhead reports whether Tail has asked for a number, so that its packet may be a repeat.
func (g *Gaps) AskedAhead(seq int64) bool { return seq < g.askedAhead }
