package shard

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/transport"
)

// A probe's id is the session's random key, and then the time of sending in milliseconds.
// So a reply finds its session from any address, and a recorded one soon proves nothing.
type probeKey [8]byte

const (
	// replyWithin is longer than the round trip of any link that carries a call.
	replyWithin = 2 * time.Second
)

// Contact says when a session's path last worked both ways. Reading it never waits for the shard.
type Contact struct {
	// SinceFeedback is the time since the client reported a packet as received, or since its media began. It leaves out a lull: see media.Peer.SilentFrom.
	SinceFeedback time.Duration
	// SinceAny also counts the replies to probes.
	SinceAny time.Duration
	// SinceMove is the time since its address last changed.
	SinceMove time.Duration
	Replies   uint64
	// RoundTrip is the least of a probe, or zero before the first reply.
	RoundTrip time.Duration
	// Tunnelled says that the path is through TURN, where an outage delays packets and loses none.
	Tunnelled bool
	// Queue is how much later the client's last report came than its path's round trip explains, or zero unless that is much.
	Queue time.Duration
	// Losing says that it has reported a lost packet in the last 2 s.
	Losing bool
}

// Contact describes the session's path, and says whether it has carried media.
func (s *Session) Contact() (Contact, bool) {
	now := udp.Now()
	fedBack, replied := min(now, time.Duration(s.fedBack.Load())), time.Duration(s.replied.Load())
	return Contact{
		SinceFeedback: now - fedBack, SinceAny: now - max(fedBack, replied), SinceMove: now - time.Duration(s.moved.Load()),
		Replies: s.replies.Load(), RoundTrip: time.Duration(s.roundTripMS.Load()) * time.Millisecond, Tunnelled: s.tunnelled.Load(),
		Queue: time.Duration(s.queue.Load()), Losing: s.losing.Load(),
	}, fedBack != 0
}

// noteFeedback follows the client's RTCP.
func (s *Session) noteFeedback(arrival time.Duration) {
	at := s.peer.LastFeedback()
	if at <= s.reportedAt {
		return
	}
	s.reportedAt = at
	s.noteSilentFrom()
	if queue := int64(s.peer.Queue()); queue != s.queue.Load() {
		s.queue.Store(queue)
	}
	if losing := s.peer.Losing(arrival); losing != s.losing.Load() {
		s.losing.Store(losing)
	}
}

// noteSilentFrom follows a report, and the first packet that the client is sent in a lull.
func (s *Session) noteSilentFrom() {
	from, lulled := s.peer.SilentFrom()
	s.fedBack.Store(int64(from))
	s.lulled = lulled
}

// SinceMedia is the time since the client's last SRTP or SRTCP, or since the session was opened. A firewall may pass checks alone.
func (s *Session) SinceMedia() time.Duration {
	return udp.Now() - max(s.opened, time.Duration(s.mediaAt.Load()))
}

// Unreached reports whether a session that is at least so old has its client's answer, and still no path that works both ways.
func (s *Session) Unreached(age time.Duration) (unreached bool) {
	if udp.Now()-s.opened >= age {
		s.shard.call(func() { unreached = s.answer != nil && s.phase < connected && !s.path.Confirmed() })
	}
	return unreached
}

// Delivery calls take on the shard's thread, with the client's address, if the session carries media. It does not wait.
func (s *Session) Delivery(take func(media.Delivery, netip.Addr)) {
	s.shard.chores.after(0, func() {
		if s.peer != nil {
			take(s.peer.Delivery(), s.path.Current().Addr())
		}
	})
}

// Probe sends a connected client an ICE check, without waiting.
func (s *Session) Probe() { s.shard.commands.Defer(s.probe) }

// ProbeAfter is Probe in the first tick after a delay.
func (s *Session) ProbeAfter(delay time.Duration) { s.shard.chores.after(delay, s.probe) }

func (s *Session) probe() {
	if s.phase == connected {
		s.send(s.role.NewProbe(s.ice, s.answer.ICE, s.probeID(contactProbe)))
	}
}

// probeKind takes the place of the time's last bits, so that a reply says what it answers.
type probeKind uint32

const (
	contactProbe probeKind = iota
	challengeProbe
	smallProbe
	largeProbe
	probeKinds
)

func (s *Session) probeID(kind probeKind) (id transport.CheckID) {
	at := uint32(udp.Now().Milliseconds())/uint32(probeKinds) - 1 // rounded so that it is never in the future
	binary.BigEndian.PutUint32(id[copy(id[:], s.probeKey[:]):], at*uint32(probeKinds)+uint32(kind))
	return id
}

func sentAt(id transport.CheckID) uint32 { return binary.BigEndian.Uint32(id[len(probeKey{}):]) }

func (s *shard) handleReply(p *udp.Packet, id transport.CheckID) {
	session := s.byProbe[probeKey(id[:])]
	age := uint32(udp.Now().Milliseconds()) - sentAt(id)
	switch {
	case session == nil || session.phase != connected:
		s.count(DroppedUnknownSender)
	case time.Duration(age)*time.Millisecond > replyWithin || !transport.IsReply(p.Data, session.answer.ICE):
		s.count(DroppedUnauthenticated)
	case s.prove(session, p, false):
		session.replied.Store(int64(p.Arrival))
		session.replies.Add(1)
		session.roundTripMS.Store(min(age, cmp.Or(session.roundTripMS.Load(), age)))
		switch probeKind(sentAt(id)) % probeKinds {
		case challengeProbe:
			session.takeAnswer(p, id)
		case smallProbe:
			session.width.smallReplies++
		case largeProbe:
			session.width.wide = true
		default:
		}
	}
}
