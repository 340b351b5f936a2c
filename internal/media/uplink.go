package media

import (
	"time"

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
	keyframes    keyframeLimiter
	steering     steering
	loss         lossMeter
	rateLimit    allowance
}

func (u *uplink) init(p *Peer) {
	u.peer, u.core = p, p.room.core
	u.steering.init()
	if ssrc := p.config.Tracks.Audio; ssrc != 0 {
		u.audio = &stream{up: u, ssrc: ssrc}
		u.streams = append(u.streams, u.audio)
	}
	if ssrc := p.config.Tracks.Video; ssrc != 0 {
		u.video = &stream{up: u, ssrc: ssrc, video: true}
		u.streams = append(u.streams, u.video)
	}
}

func (u *uplink) receive(now time.Duration, bytes []byte) {
	h, ok := wire.ParseRTP(bytes)
	var extensions wire.Extensions
	if ok {
		extensions, ok = wire.ParseExtensions(bytes[:h.HeaderSize])
	}
	if !ok || len(bytes) > wire.MaxPacket || extensions.HasTransportSeq { // That element is the relay's to add.
		u.core.count(DroppedMalformed)
		return
	}
	if u.heardAt = now; u.bursty() {
		u.dueAt = min(u.dueAt, now+quietAfter)
	}
	tracks := &u.peer.config.Tracks
	size, keep := linkSize(len(bytes)), u.rateLimit.admit(now, len(bytes), maxPublishRate)
	switch {
	case u.video != nil && h.SSRC == tracks.Video && h.PayloadType == wire.PayloadTypeVP8:
		u.video.receive(now, bytes, h, keep, false)
	case u.audio != nil && h.SSRC == tracks.Audio && h.PayloadType == wire.PayloadTypeOpus:
		newest := u.audio.packets.end
		u.audio.receive(now, bytes, h, keep, false)
		if u.audio.packets.end == newest {
			return // A plain resend may repeat its first send time.
		}
	case u.video != nil && h.SSRC == tracks.VideoRTX && h.PayloadType == wire.PayloadTypeRTX:
		if original, h, ok := wire.UnwrapRTX(bytes, h, tracks.Video); ok {
			u.video.receive(now, original, h, keep, true)
		}
	default:
		u.core.count(DroppedUnknownStream)
		return
	}
	if extensions.HasAbsSendTime {
		u.steering.onPacket(now, extensions.AbsSendTime, size)
	}
}

func (u *uplink) upkeep(now time.Duration) {
	for _, s := range u.streams {
		s.upkeep(now)
	}
	u.loss.roll()
	u.steering.update(now, u.loss.recent)
}
