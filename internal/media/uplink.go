package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// uplink takes in one publisher's media and repairs it.
type uplink struct {
	dueAt      time.Duration // of the next NACK or keyframe request
	heardAt    time.Duration
	peer       *Peer
	core       *Core
	streams    []*stream
	fewStreams [5]*stream // their memory, unless there are further sources
	fewVideos  [3]*stream
	videos     []*stream // those of the streams
	name       wire.Name
	estimator  bwe.Uplink
	link       *meter.Link
	rateLimit  meter.Allowance
	needs      track.Needs
	needsTold  bool
	offset     toldOffset
	jam        jam

	advancedAt time.Duration // when the newest packet of any stream came
	backdating time.Duration // see SetBackdating
	held       Held          // during ReceiveHeldRTP
}

func (u *uplink) init(p *Peer) {
	u.peer, u.core, u.link = p, p.room.core, &p.down.path.Link
	u.estimator, u.streams, u.videos = bwe.NewUplink(&u.core.UpEstimates), u.fewStreams[:0], u.fewVideos[:0]
	u.name = wire.NameOf(p.config.Offered)
	u.addStreams(p.config.Tracks)
}

// AddTracks takes PeerConfig's Tracks and Offered again, once more have been appended to them.
func (p *Peer) AddTracks(now time.Duration, tracks, offered []track.Track) {
	if p.room == nil {
		return
	}
	added := tracks[len(p.config.Tracks):]
	p.config.Tracks, p.config.Offered = tracks, offered
	p.up.addStreams(added)
	p.applyOff(now)
}

func (u *uplink) addStreams(tracks []track.Track) {
	p := u.peer
	for _, t := range tracks {
		offered, _ := track.Find(p.config.Offered, t.Source)
		for i, e := range t.Encodings {
			s := &stream{
				up: u, id: t.Source, video: t.Source.Video(), small: i > 0, screen: t.Source == track.Screen, codec: codec.Named(t.Codec),
				ssrc: e.SSRC, rtx: e.RTX, offeredRTX: offered.Encodings[i].RTX, resumesAt: p.config.Numbering.published[e.SSRC],
				packets: p.room.history.NewLog(), source: allocate.NewSource(t.Source, i > 0, p.config.Tutor),
			}
			s.subscriptions = s.fewSubscriptions[:0]
			if u.streams = append(u.streams, s); s.video {
				u.videos = append(u.videos, s)
			}
		}
	}
}

func (u *uplink) streamOf(ssrc uint32) *stream {
	for _, s := range u.streams {
		if s.ssrc == ssrc {
			return s
		}
	}
	return nil
}

// streamFor returns a packet's stream or nil, and whether the packet is RTX.
func (u *uplink) streamFor(h *wire.RTP) (_ *stream, wrapped bool) {
	for _, s := range u.streams {
		switch {
		case h.SSRC == s.ssrc && s.codecOf(h.PayloadType).Carries(h.PayloadType):
			return s, false
		case h.SSRC == s.rtx && h.PayloadType == s.codecOf(h.PayloadType).RTXPayloadType && s.rtx != 0:
			return s, true
		}
	}
	return nil, false
}

func (u *uplink) receive(now time.Duration, bytes []byte) {
	h, ok := wire.ParseRTP(bytes)
	var extensions wire.Extensions
	if ok {
		extensions, ok = wire.ParseExtensions(bytes[:h.HeaderSize])
	}
	if !ok || len(bytes) > wire.MaxPacket || extensions.HasTransportSeq { // That element is the relay's to add.
		u.core.count(counter.DroppedMalformed)
		return
	}
	if u.heardAt = now; repair.Bursty(u.link.Up.Expected()) {
		u.dueAt = min(u.dueAt, now+repair.QuietAfter)
	}
	size, keep := wire.LinkSize(len(bytes)), u.rateLimit.Admit(now, len(bytes), maxPublishRate)
	s, wrapped := u.streamFor(&h)
	if s == nil {
		u.core.count(counter.DroppedUnknownStream)
		return
	}
	s.usesRequestID = s.usesRequestID || extensions.HasRequest
	if extensions.CaptureTime != 0 {
		s.clock = clockReading{extensions.CaptureTime, h.Timestamp}
	}
	end := s.packets.End()
	switch {
	case wrapped:
		if original, h, ok := wire.UnwrapRTX(bytes, h, s.codecOf(h.PayloadType).PayloadType, s.ssrc); ok {
			s.receive(now, original, &h, keep, true)
		}
	default:
		if !s.video {
			u.estimator.OnBeside(size)
		}
		s.receive(now, bytes, &h, keep, false)
	}
	advance := s.packets.End() - end
	u.peer.room.noteAdvance(advance, keep)
	if !s.video && advance > 0 {
		s.voice.follow(h, h.Payload(bytes), advance)
	}
	// A plain resend may repeat its first send time.
	if extensions.HasAbsSendTime && (s.video || wrapped || advance > 0) {
		u.estimator.OnPacket(now+u.backdating, extensions.AbsSendTime, size)
	} else if !s.video && advance > 0 { // Resent audio is left out of the link's rate, which keeps that room for it.
		u.estimator.OnUntimed(now, size)
	}
}

// hasRoomForReports reports whether the peer's uplink can spare about 40 kbit/s for them.
func (u *uplink) hasRoomForReports() bool {
	const leastLink = 1200 * unit.Kbps
	return u.estimator.Link() >= leastLink && !u.estimator.Overflows()
}

func (u *uplink) sendsVideo() bool {
	return slices.ContainsFunc(u.videos, func(s *stream) bool { return s.source.Sending() })
}

func (u *uplink) upkeep(now time.Duration) {
	for _, s := range u.streams {
		s.upkeep(now)
	}
	u.estimator.Upkeep(now, u.link.RTT())
	u.estimator.WatchPolicer(now, u.link.Up.Total(), u.repairAge(now))
	u.estimator.WatchOverload(now)
	u.watchJam(now)
	u.tellNeeds(now)
	u.tellSmallOffset()
}

// repairAge is how long the oldest missing video packet has been asked for.
func (u *uplink) repairAge(now time.Duration) (age time.Duration) {
	for _, s := range u.videos {
		if s.gaps.Missing() > 0 && s.packets.Has(s.gaps.Oldest()) {
			age = max(age, now-s.packets.At(s.gaps.Oldest()).Born())
		}
	}
	return age
}

// limit is the most that the publisher should send: what its uplink carries, and its viewers can take.
// A publisher takes one limit for all its videos, so one that nobody watches counts as what it sends.
func (u *uplink) limit(now time.Duration) unit.Rate {
	var watched, others, small unit.Rate
	least := allocate.Unlimited
	for _, s := range u.videos {
		limit, voted := s.limit()
		if least = min(least, limit); voted && s.source.Sending() && !s.source.Withheld() {
			watched += limit
		} else {
			others += s.source.Demand()
		}
		if s.small && !s.source.Withheld() {
			small += s.source.Demand()
		}
	}
	limit := watched + others
	if watched == 0 {
		limit = least + small // A vote leaves out the small encoding.
	}
	return min(u.ownLimit(now), u.screenCap(now), limit)
}

// limit is the most that a video's viewers can take, and whether any of them has a say in it.
func (s *stream) limit() (_ unit.Rate, voted bool) {
	votes := make([]allocate.Vote, 0, 8) // a full class stays on the stack
	for _, sub := range s.subscriptions {
		if sub.claim.viewed() && sub.inClass() {
			votes = sub.claim.AppendVote(votes, &s.source)
		}
	}
	return s.source.Elect(votes), len(votes) > 0
}
