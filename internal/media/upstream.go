package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// upstreamRepeat is how often a lossy publisher is asked again. A browser
	// resends once a round trip at most, so asking more often only makes up for
	// lost NACKs.
	upstreamRepeat = 10 * ms
	// repeatPerMissing slows that for a large gap, whose resends take time to leave the publisher.
	repeatPerMissing = 1 * ms
	// An uplink that loses over quietLoss is taken to be in a burst once it has been
	// quiet for longer than audio's interval, and to be muted or down after quietUntil.
	quietLoss  = 0.04
	quietAfter = 26 * ms
	quietUntil = 200 * ms
	// maxNACKed keeps one stream's NACK within half a packet.
	maxNACKed = 128
	// upstreamDoubt is the age at which a missing packet is less likely to come
	// than a keyframe is to be needed.
	upstreamDoubt = 300 * ms
)

// sendRequests asks the publisher for missing packets and for a keyframe.
func (u *uplink) sendRequests(now time.Duration) {
	u.dueAt = never
	packet := u.peer.beginRequests()
	empty := len(packet)
	for _, s := range u.streams {
		if seqs := u.dueNACKs(now, s); len(seqs) > 0 {
			u.core.Counters[UplinkNACKed] += uint64(len(seqs))
			packet = wire.AppendNACK(packet, wire.RelaySSRC, s.ssrc, seqs)
		}
	}
	if seqs := u.overdueTail(now); len(seqs) > 0 {
		u.core.Counters[UplinkNACKed] += uint64(len(seqs))
		packet = wire.AppendNACK(packet, wire.RelaySSRC, u.video.ssrc, seqs)
	}
	if u.video != nil && u.keyframes.due(now, requestEchoes(u.peer.down.loss.expected()), u.video.sending, u.core) {
		packet = wire.AppendPLI(packet, wire.RelaySSRC, u.video.ssrc)
	}
	u.dueAt = min(u.dueAt, u.keyframes.dueAt())
	if len(packet) > empty {
		u.peer.sendRTCP(now, packet)
	}
}

func (u *uplink) bursty() bool { return u.loss.expected() >= quietLoss }

// overdueTail returns the video numbers that would have come by now, when a lossy
// uplink has gone quiet. Waiting for the gap would add the burst's length to the repair.
func (u *uplink) overdueTail(now time.Duration) []uint16 {
	seqs, s, quiet := u.core.seqs, u.video, now-u.heardAt
	if s == nil || s.withheld || !u.bursty() || quiet > quietUntil || u.steering.congested() {
		return seqs
	}
	if quiet < quietAfter {
		u.dueAt = min(u.dueAt, u.heardAt+quietAfter)
		return seqs
	}
	const usualPacket = 1100
	for i := range min(int64(s.meter.rate.bytesIn(quiet)/usualPacket), maxNACKed) {
		seqs = append(seqs, uint16(s.packets.end+i))
		s.askedAhead = max(s.askedAhead, s.packets.end+i+1)
	}
	u.dueAt = min(u.dueAt, now+upstreamRepeat)
	return seqs
}

// dueNACKs returns the numbers to ask for now, and gives up those past the age limit.
func (u *uplink) dueNACKs(now time.Duration, s *stream) []uint16 {
	seqs := u.core.seqs
	if s.missing == 0 {
		return seqs
	}
	maxAge, rtt := u.peer.room.budget.MaxAge, u.peer.down.ledger.rtt
	repeat := rtt + upstreamRepeat
	if max(u.peer.down.loss.expected(), u.loss.share) > lossyAbove {
		repeat = min(repeat, upstreamRepeat+time.Duration(s.missing)*repeatPerMissing)
	}
	if !u.peer.reports.echoed { // It would answer every repeat, and hold up its keyframe with the copies.
		repeat = max(repeat, blindSpacing)
	}
	if u.steering.congested() {
		repeat = maxAge // More resends would only lengthen the queue that lost them.
	}
	from := max(s.firstMissing, s.packets.first)
	s.missing = 0
	for seq := from; seq < s.packets.end; seq++ {
		p := s.packets.at(seq)
		if p.state != missing {
			continue
		}
		age := now - p.born
		if age > maxAge+rtt {
			u.core.count(UplinkUnrepaired)
			s.abandon(now, seq)
			continue
		}
		if s.missing++; s.missing == 1 {
			s.firstMissing = seq
		}
		if age >= time.Duration(p.askedAge)*ms && age < maxAge && len(seqs) < maxNACKed {
			seqs = append(seqs, uint16(seq))
			p.askedAge = uint16((age + repeat) / ms)
		}
		if s.video && age > min(upstreamDoubt, maxAge) && seq > s.keyframe && len(s.subscriptions) > 0 {
			u.wantKeyframe(now)
		}
		u.dueAt = min(u.dueAt, p.born+time.Duration(p.askedAge)*ms, now+upkeepInterval/2)
	}
	return seqs
}

func (u *uplink) wantKeyframe(now time.Duration) {
	u.keyframes.want(now)
	u.dueAt = min(u.dueAt, u.keyframes.dueAt())
}
