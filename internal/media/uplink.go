package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/wire"
)

// uplink takes in one publisher's media and repairs it.
type uplink struct {
	dueAt        time.Duration // of the next NACK or keyframe request
	heardAt      time.Duration
	peer         *Peer
	core         *Core
	streams      []*stream
	audio, video *stream // nil if not published
	estimator    bwe.Uplink
	loss         meter.Loss
	rateLimit    meter.Allowance
}

func (u *uplink) init(p *Peer) {
	u.peer, u.core = p, p.room.core
	u.estimator = bwe.NewUplink()
	if ssrc := p.config.Tracks.Audio; ssrc != 0 {
		u.audio = u.publish(ssrc, false)
	}
	if ssrc := p.config.Tracks.Video; ssrc != 0 {
		u.video = u.publish(ssrc, true)
	}
}

func (u *uplink) publish(ssrc uint32, video bool) *stream {
	s := &stream{
		up: u, ssrc: ssrc, video: video,
		packets: u.peer.room.history.NewLog(), source: allocate.NewSource(video, u.peer.config.Tutor),
	}
	u.streams = append(u.streams, s)
	return s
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
	if u.heardAt = now; repair.Bursty(u.loss.Expected()) {
		u.dueAt = min(u.dueAt, now+repair.QuietAfter)
	}
	tracks := &u.peer.config.Tracks
	size, keep := wire.LinkSize(len(bytes)), u.rateLimit.Admit(now, len(bytes), maxPublishRate)
	switch {
	case u.video != nil && h.SSRC == tracks.Video && h.PayloadType == wire.PayloadTypeVP8:
		u.video.receive(now, bytes, h, keep, false)
	case u.audio != nil && h.SSRC == tracks.Audio && h.PayloadType == wire.PayloadTypeOpus:
		newest := u.audio.packets.End()
		u.audio.receive(now, bytes, h, keep, false)
		if u.audio.packets.End() == newest {
			return // A plain resend may repeat its first send time.
		}
	case u.video != nil && h.SSRC == tracks.VideoRTX && h.PayloadType == wire.PayloadTypeRTX:
		if original, h, ok := wire.UnwrapRTX(bytes, h, tracks.Video); ok {
			u.video.receive(now, original, h, keep, true)
		}
	default:
		u.core.count(counter.DroppedUnknownStream)
		return
	}
	if extensions.HasAbsSendTime {
		u.estimator.OnPacket(now, extensions.AbsSendTime, size)
	}
}

func (u *uplink) upkeep(now time.Duration) {
	for _, s := range u.streams {
		s.upkeep(now)
	}
	u.loss.Roll()
	u.estimator.Upkeep(now, u.loss.Recent())
}

// limit is the most that the publisher should send: what its uplink carries, and its viewers can take.
func (u *uplink) limit() unit.Rate {
	if u.video == nil {
		return u.estimator.Estimate()
	}
	shares := make([]unit.Rate, 0, 8) // a full class stays on the stack
	for _, sub := range u.video.subscriptions {
		shares = append(shares, sub.claim.Share())
	}
	return min(u.estimator.Estimate(), u.video.source.Limit(shares))
}
