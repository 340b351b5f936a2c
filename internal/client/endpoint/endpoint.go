// Package endpoint is the client's side of one RTP connection. It paces, resends,
// asks and reports as Chromium does, and no better, so that what is measured with
// it holds for browsers.
//
// It has no socket, clock, lock or goroutine, and does not allocate once its
// buffers have grown. Times are durations since any fixed origin, above zero.
package endpoint

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

const never = time.Duration(math.MaxInt64)

// Output is the connection. A packet is valid only during the call.
type Output interface {
	// SendRTP encrypts under the given SRTP index. An index that repeats comes
	// with the same bytes.
	SendRTP(packet []byte, index uint64)
	SendRTCP(packet []byte)
}

// Encoder is the source of the published videos.
type Encoder interface {
	RequestKeyframe(now time.Duration, stream Stream)
	// SetTarget gives the rate of payload for all of a video's encodings, in bits a second.
	SetTarget(video track.Source, bps int)
}

// Config describes an Endpoint.
type Config struct {
	Tracks  []track.Track
	Output  Output
	Encoder Encoder // may be nil if no video is published
	// The full rates of the videos' payloads, which set the pace.
	CameraBps, ScreenBps int
	// Browser follows Chromium in what a stock client need not: it sends most frames
	// as one burst, and reports on a muted video only once a second.
	Browser bool
	// ReportsOnRequest says that the relay may ask for reports, as it may of Chromium.
	ReportsOnRequest bool
	// ProbesTail is for a source that does not repeat a still picture, as a browser does.
	ProbesTail bool
	// StampsSound sends sound with send times, as video is. A browser cannot, since it would change them in a resend.
	StampsSound bool
	// Records says that nobody waits for the frames, so sound may take seconds to be dated.
	Records bool
	// AudioWait, unless zero, is how long assembled sound waits behind a gap.
	AudioWait time.Duration
	// Adapts lowers the rate on REMB and on reported loss.
	Adapts bool
	// FirstSeq, if set, starts the numbering of each stream.
	FirstSeq *uint16
	Quirks   Quirks
	Seed     uint64
}

// Packet is a subscribed packet as its publisher sent it, delivered once.
type Packet struct {
	wire.RTP
	Bytes   []byte // the whole packet, valid only during the call
	Payload []byte // part of Bytes
	Stream  Stream
	Resent  bool // it came as RTX
	// MissedAt is when a later packet showed this one to be missing, or zero.
	MissedAt time.Duration
	RTT      time.Duration // of the connection, for sizing a jitter buffer
}

// Stats counts from the start of the connection.
type Stats struct {
	RTT time.Duration

	PacketsResent               uint64
	NACKedTooOld, NACKedTooSoon uint64 // numbers that were asked for and not resent
	QueueOverflows              uint64 // packets dropped because the pacer was far behind

	Duplicates             uint64
	NACKsSent, PLIsSent    uint64 // NACKsSent counts numbers
	Malformed, UnknownSSRC uint64
}

// Endpoint publishes one person's tracks and receives those of others.
type Endpoint struct {
	config Config
	rand   *rand.Rand
	stats  Stats
	rttAt  time.Duration

	name      wire.Name
	published []*outgoing
	videos    []*outgoing // those of them that are paced
	pacer     pacer
	rate      rateControl

	streams  []*incoming
	arrivals arrivals
	sendRTT  time.Duration // from receiver reports alone, as Chromium's senders have it
	delayed  []delayedNACK

	nackDue, feedbackDue, reportDue, timersDue time.Duration

	packet  Packet
	seqs    []uint16
	blocks  [8]codec.Block
	scratch [wire.MaxPacket]byte
}

// New returns an Endpoint that has sent nothing yet.
func New(config Config) *Endpoint {
	e := &Endpoint{config: config, rand: rand.New(rand.NewPCG(config.Seed, 1)), name: wire.NameOf(config.Tracks)}
	for _, t := range config.Tracks {
		e.publish(t)
	}
	e.rate.init(config.CameraBps, config.ScreenBps)
	return e
}

// Successor returns the Endpoint for the connection's next epoch. It has nothing queued, kept or
// learnt, but its streams go on from these numbers, since their key and their SSRCs are the same.
func (e *Endpoint) Successor() *Endpoint {
	next := New(e.config)
	for i, o := range next.published {
		last := e.published[i]
		o.oldest, o.unsent, o.next, o.rtxIndex = last.unsent, last.unsent, last.unsent, last.rtxIndex
	}
	return next
}

// randomSeq leaves SRTP half of the numbers before the first wrap, as Chromium does.
func (e *Endpoint) randomSeq() int64 { return 1 + e.rand.Int64N(math.MaxInt16) }

func (e *Endpoint) firstSeq() int64 {
	if e.config.FirstSeq != nil {
		return int64(*e.config.FirstSeq)
	}
	return e.randomSeq()
}

// Tick sends what is due, and returns when more will be. Any other call may bring
// that time forward, so tick again after it. A Tick with nothing due is cheap.
func (e *Endpoint) Tick(now time.Duration) time.Duration {
	if now >= e.timersDue {
		e.runTimers(now)
	}
	return min(e.timersDue, e.pace(now))
}

func (e *Endpoint) runTimers(now time.Duration) {
	if e.nackDue == 0 {
		e.nackDue = now + e.within(nackInterval)
		e.feedbackDue = now + e.within(feedbackInterval)
		e.reportDue = now + e.around(reportInterval/2)
	}
	if now >= e.nackDue {
		e.nackDue = following(e.nackDue, now, nackInterval)
		e.repeatRequests(now)
		for _, o := range e.published {
			e.sendSenderReport(now, o)
			e.probeTail(now, o)
		}
		e.adapt(now)
	}
	if now >= e.feedbackDue {
		e.feedbackDue = following(e.feedbackDue, now, feedbackInterval)
		e.sendFeedback()
	}
	if now >= e.reportDue {
		e.reportDue = now + e.around(reportInterval)
		e.sendReceiverReport(now)
	}
	e.timersDue = min(e.nackDue, e.feedbackDue, e.reportDue, e.sendDelayedNACKs(now))
}

// following keeps a timer's phase, and skips the beats that were missed.
func following(due, now, interval time.Duration) time.Duration {
	return now + interval - (now-due)%interval
}

func (e *Endpoint) within(d time.Duration) time.Duration {
	return time.Duration(e.rand.Int64N(int64(d)))
}

// around spreads reports over half to one and a half intervals (RFC 3550).
func (e *Endpoint) around(interval time.Duration) time.Duration {
	return interval/2 + e.within(interval)
}

// ReceiveRTCP takes a decrypted compound or reduced-size RTCP packet.
func (e *Endpoint) ReceiveRTCP(now time.Duration, compound []byte) {
	for len(compound) > 0 {
		p, rest, ok := wire.NextRTCP(compound)
		if !ok {
			e.stats.Malformed++
			return
		}
		compound = rest
		switch p.Kind {
		case wire.KindNACK:
			e.onNACK(now, p)
		case wire.KindKeyframeRequest:
			for ssrc := range p.KeyframeSSRCs {
				if o := e.outgoingUnder(ssrc); o != nil && o.video() && e.config.Encoder != nil {
					e.config.Encoder.RequestKeyframe(now, o.stream)
				}
			}
		case wire.KindREMB:
			e.rate.remb = float64(p.REMB())
			e.adapt(now)
		case wire.KindSenderReport, wire.KindReceiverReport:
			e.onReport(now, p)
		case wire.KindExtendedReport:
			if echo, ok := p.ReferenceEcho(e.ssrc()); ok {
				e.onEcho(now, echo)
			}
		case wire.KindOther, wire.KindTransportFeedback:
		}
	}
}

// ssrc is the sender of this endpoint's requests and reports.
func (e *Endpoint) ssrc() uint32 {
	switch {
	case len(e.videos) > 0:
		return e.videos[0].SSRC
	case len(e.published) > 0:
		return e.published[0].SSRC
	}
	return 1
}

// Stats returns the counts so far.
func (e *Endpoint) Stats() Stats { return e.stats }
