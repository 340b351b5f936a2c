package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// sendRequests asks the publisher for missing packets and for keyframes.
func (u *uplink) sendRequests(now time.Duration) {
	u.dueAt = unit.Never
	u.detectFall(now)
	packet := u.peer.beginRequests()
	empty, drowning := len(packet), u.core.drowning(now)
	publisher := repair.Publisher{
		RTT: u.link.RTT(), Loss: max(u.link.Down.Expected(), u.link.Up.Share()),
		Queue: u.estimator.Queue(), LastWait: u.estimator.LastWait(), Rate: u.estimator.Link(),
		KnowsRTT: u.peer.reports.echoed, Overloaded: u.peer.down.estimator.HeldBack(),
	}
	for _, s := range u.streams {
		publisher.MaxAge, publisher.Video = s.askFor(), s.video
		publisher.Unwelcome = drowning || s.floods(now) || s.queues() || s.jams(now)
		publisher.Vital = s.small && u.estimator.Motion() == bwe.Restless
		brokenAt := s.brokenAt
		s.dropOpeningBacklog(now)
		s.dropFallenBacklog(now)
		requests := s.gaps.Due(now, &s.packets, publisher, u.core.seqs, s.giveUp)
		if s.brokenAt > brokenAt && s.costly() {
			s.dropSpoiled(now)
		}
		packet = u.appendNACK(now, packet, s, requests)
	}
	for _, s := range u.videos {
		hasRoom := !u.estimator.Overflows() && !publisher.Overloaded || s.small && u.estimator.Fallen(now)
		if repair.Bursty(u.link.Up.Expected()) && hasRoom && !s.source.Withheld() && !drowning {
			packet = u.appendNACK(now, packet, s, s.tail(u.core.listenedUntil(now)))
		}
		packet = u.appendPLI(now, packet, s)
	}
	if len(packet) == empty {
		return
	}
	if u.estimator.Flooded(now) { // The way down has probably fallen too, and drops most reports.
		packet = u.appendLimit(u.peer.makeRoom(now, packet, limitSize), u.peer.reports.limit)
	}
	u.peer.sendRTCP(now, packet)
}

// tail is the packets that should have come by now, though no gap shows them missing.
func (s *stream) tail(now time.Duration) repair.Requests {
	if s.small {
		return s.gaps.Tail(now, s.packets.AdvancedAt(), s.packets.End(), repair.SmallCadence, s.up.core.seqs)
	}
	if !s.midFrame && !s.up.speaking() {
		return repair.Requests{NextAt: unit.Never}
	}
	return s.gaps.Tail(now, s.up.heardAt, s.packets.End(), repair.CadenceAt(s.source.Rate()), s.up.core.seqs)
}

// speaking reports whether audio was coming when the publisher was last heard. Without it, quiet between two frames is no sign of loss.
func (u *uplink) speaking() bool {
	return slices.ContainsFunc(u.streams, func(s *stream) bool {
		return !s.video && !s.voice.paused && u.heardAt-s.packets.AdvancedAt() < unit.Upkeep
	})
}

func (u *uplink) appendNACK(now time.Duration, packet []byte, s *stream, requests repair.Requests) []byte {
	if u.dueAt = min(u.dueAt, requests.NextAt); len(requests.Seqs) == 0 {
		return packet
	}
	u.core.Counters[counter.UplinkNACKed] += uint64(len(requests.Seqs))
	packet = u.peer.makeRoom(now, packet, wire.LargestNACK(len(requests.Seqs)))
	return wire.AppendNACK(packet, wire.RelaySSRC, s.ssrc, requests.Seqs)
}

func (u *uplink) appendPLI(now time.Duration, packet []byte, s *stream) []byte {
	if s.keyframeUnderWay(now) || s.awaitsDrain(now) || s.queues() {
		u.dueAt = min(u.dueAt, now+unit.Upkeep/2)
		return packet
	}
	due, fresh := s.requests.Due(now, u.link.Down.Expected(), s.source.Sending())
	if u.dueAt = min(u.dueAt, s.requests.DueAt()); !due {
		return packet
	}
	if fresh {
		u.core.count(counter.KeyframesRequested)
	}
	packet = u.peer.makeRoom(now, packet, limitSize+wire.PLISize)
	if r := &u.peer.reports; r.urgent > 0 && r.limit > 0 { // The keyframe must be made for a new limit, whose report may have been lost.
		packet = u.appendLimit(packet, r.limit)
	}
	return wire.AppendPLI(packet, wire.RelaySSRC, s.ssrc)
}

// limitSize is the most that appendLimit adds.
const limitSize = 20 + 4*track.MaxStreams

// appendLimit tells the publisher the most that all its videos may send.
func (u *uplink) appendLimit(packet []byte, limit unit.Rate) []byte {
	ssrcs := make([]uint32, 0, track.MaxStreams)
	for _, s := range u.videos {
		ssrcs = append(ssrcs, s.ssrc)
	}
	return wire.AppendREMB(packet, wire.RelaySSRC, int64(limit), ssrcs...)
}
