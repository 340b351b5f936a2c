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
			s.send(transport.NewProbe(s.ice, s.answer.ICE, s.probeID(0)), 0)
		}
	})
}

// probeID ends in the given bit, so that a challenge never shares its id with a probe of the present address.
func (s *Session) probeID(bit uint32) (id transport.CheckID) {
	binary.BigEndian.PutUint32(id[copy(id[:], s.probeKey[:]):], uint32(udp.Now().Milliseconds()-1)&^1|bit)
	return id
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
		session.takeAnswer(p, id)
	}
}
