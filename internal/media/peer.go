package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// newcomerFor is the time in which a viewer's pictures must appear, if it is to resume in time.
	newcomerFor = 3 * time.Second
	// signOfLifeAfter keeps a quiet connection from looking like a dead relay to a
	// client that checks every 100 ms.
	signOfLifeAfter = 90 * ms

	// What one peer may send. A browser's keyframes and resends stay well inside.
	maxPublishRate  = 8 * unit.Mbps
	maxFeedbackRate = 2 * unit.Mbps
)

// Output is one peer's connection. The slices are valid only during the call,
// which must not call back into the Room.
type Output interface {
	// SendRTP encrypts header and payload under the given SRTP index. A resend
	// has a non-zero expires, after which it must not leave the socket.
	SendRTP(header, payload []byte, index uint64, expires time.Duration)
	SendRTCP(packet []byte)
	// VideoPaused says that every encoding of a track stopped, or that one started again, for lack of bandwidth or under a VideoLimit.
	// A pause also ends when the track is no longer viewed.
	VideoPaused(from *Peer, id track.Source, paused bool)
	// NeedsChanged gives the peer's own encodings that anybody needs. It need not send the rest.
	NeedsChanged(needs track.Needs)
	// SmallOffsetChanged gives the RTP timestamp of the peer's small camera encoding less that of the large one, for one instant.
	SmallOffsetChanged(offset uint32)
	// Desynced says that only a new connection can make this peer's media flow again.
	Desynced()
}

// PeerConfig describes someone who joins.
type PeerConfig struct {
	ID     string
	Tutor  bool // a tutor's video is the last to be paused
	Tracks []track.Track
	// Records is set for a recorder. It can use what waits in its socket while it does not run.
	Records bool
	// Offered is how others' offers name the tracks, if not as Tracks does. It may have more
	// of them, and other RTX SSRCs.
	Offered []track.Track
	Output  Output
	// UplinkBps, unless zero, is the limit that the last relay had found for what the peer sends.
	UplinkBps int
	// Downlink is what it had found of the way to the peer.
	Downlink Downlink
	// Numbering is where the connection's last peer left off, if it has had one. All that this one views must go on from theirs.
	Numbering Numbering
	// Epoch, unless zero, is announced to the peer.
	Epoch uint64
	// UnreportedAudio is set if the peer's answer declined transport-wide feedback for audio.
	UnreportedAudio bool
	// ReportsOnRequest is set if it accepted transport-wide-cc-02 beside the usual numbers.
	ReportsOnRequest bool
	// PlaysAV1 is set if it accepted that codec, which a video may have in place of its track's own.
	PlaysAV1 bool
	// LacksRED is set if it is offered no redundant audio.
	LacksRED bool
	// CompoundRTCP is set if it declined reduced-size RTCP.
	CompoundRTCP bool
}

// Peer is one person's connection to a Room.
type Peer struct {
	room       *Room // nil once it has left
	upkeepAt   time.Duration
	announceAt time.Duration // zero for never
	desynced   desyncState
	config     PeerConfig
	joinedAt   time.Duration

	hearing       hearing
	feedbackLimit meter.Allowance
	tenure        budget.Tenure
	sendingSince  time.Duration

	up       uplink
	down     downlink // packets and ticks read nothing from its estimator on
	reports  reports
	reporter bottleneck.Reporter

	access      Access
	unhiddenAt  map[string]time.Duration // by publisher: see noteUnhidden
	switchedOff track.SourceSet
}

type desyncState uint8

const (
	inSync desyncState = iota
	desyncFound
	desyncReported
)

func newPeer(now time.Duration, r *Room, config PeerConfig) *Peer {
	if config.Offered == nil {
		config.Offered = config.Tracks
	}
	p := &Peer{room: r, config: config, joinedAt: now, upkeepAt: now + time.Duration(r.core.random.Int64N(int64(unit.Upkeep)))}
	p.up.init(p)
	p.down.init(p)
	p.obeyVideoLimit(now)
	p.inherit(now)
	if config.Epoch != 0 {
		p.announceAt = now
	}
	return p
}

// ID is the PeerConfig's.
func (p *Peer) ID() string { return p.config.ID }

// SetTutor changes the PeerConfig's.
func (p *Peer) SetTutor(tutor bool) {
	p.config.Tutor = tutor
	for _, s := range p.up.streams {
		s.source.SetTutor(tutor)
	}
}

// Leave ends the peer's streams and subscriptions. Later calls on it do nothing.
func (p *Peer) Leave() {
	if p.room == nil {
		return
	}
	for _, c := range p.down.claims {
		c.end()
	}
	p.down.claims, p.room.peers = nil, without(p.room.peers, p)
	for _, other := range p.room.peers {
		other.down.forgetTracksOf(p)
	}
	p.room = nil
}

// Buffer returns memory for the next call of ReceiveRTP, in which a packet of up to that size needs no copy. It may be nil.
func (p *Peer) Buffer(size int) []byte {
	if p.room == nil {
		return nil
	}
	return p.room.history.Next(size)
}

// ReceiveRTP takes a decrypted packet, with the time that it reached the kernel.
// The packet is copied, and may be overwritten.
func (p *Peer) ReceiveRTP(arrival time.Duration, packet []byte) {
	if p.room != nil {
		p.hearing.heardAt = arrival
		p.tenure.Heard(arrival)
		p.up.receive(arrival, packet)
	}
}

// ReceiveRTCP is ReceiveRTP for a compound or reduced-size RTCP packet.
func (p *Peer) ReceiveRTCP(arrival time.Duration, compound []byte) {
	if p.room == nil {
		return
	}
	if !p.feedbackLimit.Admit(arrival, len(compound), maxFeedbackRate) {
		p.room.core.count(counter.DroppedOverRate)
		return
	}
	p.down.path.Heard(arrival)
	p.up.estimator.OnFeedback(wire.LinkSize(len(compound)))
	p.hearing.heardAt = arrival
	p.tenure.Heard(arrival)
	for len(compound) > 0 {
		packet, rest, ok := wire.NextRTCP(compound)
		if !ok {
			p.room.core.count(counter.DroppedMalformed)
			return
		}
		compound = rest
		switch packet.Kind {
		case wire.KindTransportFeedback:
			p.tenure.Reported(arrival)
			p.down.onFeedback(arrival, packet)
		case wire.KindNACK:
			p.tenure.Reported(arrival)
			p.down.onNACK(arrival, packet)
		case wire.KindKeyframeRequest:
			for ssrc := range packet.KeyframeSSRCs {
				p.down.onKeyframeRequest(arrival, ssrc)
			}
		case wire.KindSenderReport:
			p.onSenderReport(arrival, packet.SenderReport())
			p.down.onReceptions(arrival, packet)
		case wire.KindReceiverReport:
			p.down.onReceptions(arrival, packet)
		case wire.KindExtendedReport:
			p.onExtendedReport(arrival, packet)
		case wire.KindREMB, wire.KindOther:
		}
	}
}

// LastFeedback is the arrival time of the last transport-wide report that confirmed a
// packet, or zero. It proves that the path works both ways. A peer that is sent no media reports nothing.
func (p *Peer) LastFeedback() time.Duration { return p.down.path.ConfirmedAt() }

// Unsent takes back the tokens of a first send that never left the socket. An
// Output may call it at any time.
func (p *Peer) Unsent(udpBytes int) { p.down.bucket.Unearn(udpBytes) }

// SendingSince is, during Output.SendRTP, when that packet's LongestHold began.
func (p *Peer) SendingSince() time.Duration { return p.sendingSince }

func (p *Peer) tick(now time.Duration) {
	if p.announceAt != 0 && now >= p.announceAt {
		p.announce(now)
	}
	p.tenure.Limit(now, p.room.budget, &p.down.bucket)
	if now >= p.upkeepAt {
		p.upkeep(now)
	}
	p.down.tick(now)
	if now >= p.up.dueAt {
		p.up.sendRequests(now)
	}
	if p.needsSignOfLife(now) {
		p.sendRTCP(now, p.beginCompound(nil))
	}
}

func (p *Peer) upkeep(now time.Duration) {
	p.upkeepAt = max(p.upkeepAt+unit.Upkeep, now)
	p.obeyVideoLimit(now)
	p.watchHearing(now)
	p.up.upkeep(now)
	p.down.upkeep(now)
	p.sendReports(now)
	if p.desynced == desyncFound {
		p.desynced = desyncReported
		p.room.core.count(counter.Desyncs)
		p.config.Output.Desynced()
	}
}

func (p *Peer) desync() { p.desynced = max(p.desynced, desyncFound) }

// sendRTCP charges the pacer, but does not wait for it: requests are small and urgent.
func (p *Peer) sendRTCP(now time.Duration, packet []byte) {
	p.down.charge(now, counter.SentFeedback, len(packet)+srtp.RTCPOverhead)
	p.config.Output.SendRTCP(packet)
}

func (p *Peer) newcomer(now time.Duration) bool { return now-p.joinedAt < newcomerFor }
