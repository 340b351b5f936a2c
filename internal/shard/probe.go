package shard

import (
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/udp"
)

// A probe's id is the session's random key, and then the time of sending in milliseconds.
// So a reply finds its session from any address, and a recorded one soon proves nothing.
type probeKey [8]byte

const (
	// replyWithin is longer than the round trip of any link that carries a call.
	replyWithin = 2 * time.Second
	// strayAfter is the silence on a session's path from which its packets are looked for elsewhere.
	strayAfter = 100 * time.Millisecond
	// strayProbeEvery bounds what a recording of the client's packets can have sent to another address.
	strayProbeEvery = 40 * time.Millisecond
)

// Contact says when a session's path last worked both ways. Reading it never waits for the shard.
type Contact struct {
	// SinceFeedback is the time since the client reported a packet as received, or since its media began.
	SinceFeedback time.Duration
	// SinceAny also counts the replies to probes.
	SinceAny time.Duration
	Replies  uint64
}

// Contact describes the session's path, and says whether it has carried media.
func (s *Session) Contact() (Contact, bool) {
	fedBack, replied := time.Duration(s.fedBack.Load()), time.Duration(s.replied.Load())
	now := udp.Now()
	return Contact{SinceFeedback: now - fedBack, SinceAny: now - max(fedBack, replied), Replies: s.replies.Load()}, fedBack != 0
}

// Probe sends a connected client an ICE check, without waiting.
func (s *Session) Probe() {
	s.shard.commands.Post(func() {
		if s.phase == connected {
			s.send(s.newProbe(), 0)
		}
	})
}

func (s *Session) newProbe() []byte {
	var id transport.CheckID
	binary.BigEndian.PutUint32(id[copy(id[:], s.probeKey[:]):], uint32(udp.Now().Milliseconds()))
	return transport.NewProbe(s.ice, s.answer.ICE, id)
}

func (s *shard) handleReply(p *udp.Packet, id transport.CheckID) {
	session := s.byProbe[probeKey(id[:])]
	age := uint32(udp.Now().Milliseconds()) - binary.BigEndian.Uint32(id[len(probeKey{}):])
	switch {
	case session == nil || session.phase != connected:
		s.count(DroppedUnknownSender)
	case time.Duration(age)*time.Millisecond > replyWithin || !transport.IsReply(p.Data, session.answer.ICE):
		s.count(DroppedUnauthenticated)
	case s.prove(session, p, false):
		session.replied.Store(int64(p.Arrival))
		session.replies.Add(1)
	}
}

// followStray probes the unknown address of an authentic packet, as after the client's NAT has
// changed. The reply is its consent, seconds before a browser's own next check. The packet is dropped.
func (s *shard) followStray(p *udp.Packet, kind transport.Kind) {
	const rtcpSender, rtpSource = 4, 8 // where the SSRC stands
	if len(p.Data) < rtpSource+4 {
		return
	}
	at := rtpSource
	if kind == transport.RTCP {
		at = rtcpSender
	}
	session := s.bySSRC[binary.BigEndian.Uint32(p.Data[at:])]
	if session == nil || p.Arrival-session.path.Heard() < strayAfter || p.Arrival-session.strayProbed < strayProbeEvery {
		return
	}
	if _, err := session.unprotect(p, kind); err == nil && session.receiver.Newest() {
		session.strayProbed = p.Arrival
		s.send(session.newProbe(), p.Local, p.From, 0)
	}
}
