package shard

import (
	"errors"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// maxWait is how long a packet may have waited in the socket. One that waited
	// longer sat out a pause: it is too late to play, and its room may have moved.
	maxWait = 300 * time.Millisecond
	// maxReceive keeps a flood from stopping the rooms' sends. With maxUnread, it gives receiving three quarters of an
	// overloaded shard's time. It needs half, and with less than it needs the socket overflows: journal/short-of-cpu.md.
	maxReceive = 3 * maxUnread
	// maxUnread is how long a tick may leave the socket alone: under half of what its buffer holds.
	// Sends can wait, but the repair of an overflow costs more than the packets would have.
	maxUnread = 4 * media.TickInterval
	// addrHold is how long a session keeps an address that it no longer uses.
	// Until then no other session's check, which could be spoofed, can take it.
	addrHold = time.Second
)

// receive takes what waits in the socket, and then in TURN's inlet.
func (s *shard) receive() {
	readUntil := s.receiveSocket()
	if s.receiveInlet() {
		s.core.ReadUntil(readUntil)
	}
}

// receiveSocket empties it, but stops after maxReceive. It returns the time up to which it has read.
func (s *shard) receiveSocket() (readUntil time.Duration) {
	for start := udp.Now(); ; {
		in := s.freeInbox()
		batch := s.conn.Receive(in.Inbox)
		s.receivedAt = udp.Now()
		if readUntil = s.receivedAt; !udp.Drained(batch) {
			readUntil = batch[len(batch)-1].Arrival
		}
		if len(batch) == 0 {
			return readUntil
		}
		drops, now := s.conn.KernelDrops(), s.receivedAt
		if drops != s.stats.Counters[KernelDrops] {
			s.stats.Counters[KernelDrops] = drops
			s.core.Overflowed(now)
		}
		for i := range batch {
			s.handle(&batch[i], &in.arrivals[i], now)
		}
		if udp.Drained(batch) || now-start > maxReceive {
			return readUntil
		}
	}
}

// handle puts media in line for its room's turn, in the given place, and deals with all else at once.
func (s *shard) handle(p *udp.Packet, place *arrival, now time.Duration) {
	s.count(PacketsIn)
	entered, viaTURN := s.unstamp(p)
	s.stats.Counters[BytesIn] += uint64(len(p.Data))
	switch kind := transport.Classify(p.Data); {
	case now-p.Arrival > maxWait:
		s.count(DroppedStale)
		s.core.Overflowed(p.Arrival)
		s.countLateNACKs(p, kind)
	case now-entered.At > maxWait: // it waited in its sender's own connection to TURN
		s.count(DroppedStale)
		if session := s.byAddr[p.From].session; session != nil {
			session.noteDropped(p.Arrival)
		}
		s.countLateNACKs(p, kind)
	case len(p.Data) > udp.MaxDatagram:
		s.count(DroppedOversized)
	case kind == transport.Unknown:
		s.count(DroppedMalformed)
	case kind == transport.STUN && viaTURN:
		if leg := s.engine.tunnels.Leg(p.From); leg != nil {
			s.handleCheck(p, leg.Relayed) // Firefox refuses a reply that names a loopback address
		} else {
			s.count(DroppedUnknownSender) // its allocation has ended, so it must prove no address
		}
	case kind == transport.STUN:
		s.handleCheck(p, p.From)
	default:
		from := s.byAddr[p.From]
		switch session := from.session; {
		case session == nil && kind == transport.DTLS && s.endPathTest(p):
		case session == nil:
			s.count(DroppedUnknownSender)
			s.followStray(p, kind)
			s.repeatFarewell(p)
		case kind == transport.DTLS:
			session.handleDTLS(p)
		default:
			if t := s.turnOf(p.From, from); t != nil {
				place.session, place.packet, place.kind, place.entered = session, *p, kind, entered
				t.arrivals = append(t.arrivals, place)
			} else {
				session.handleMedia(p, kind, entered)
			}
		}
	}
}

// countLateNACKs takes a packet that is too old to act on.
func (s *shard) countLateNACKs(p *udp.Packet, kind transport.Kind) {
	if kind != transport.RTCP || len(p.Data) > udp.MaxDatagram {
		return
	}
	if session := s.byAddr[p.From].session; session != nil && session.peer != nil {
		session.room.deliver() // or earlier packets could pass for replays
		if compound, err := session.unprotect(p, kind); err == nil {
			s.core.RefuseLate(compound)
		}
	}
}

// handleCheck answers a check with `mapped` as the address that it came from.
func (s *shard) handleCheck(p *udp.Packet, mapped netip.AddrPort) {
	ufrag, ok := s.responder.Parse(p.Data)
	if !ok {
		if id, isReply := transport.ReplyID(p.Data); isReply {
			s.handleReply(p, id)
		} else if !transport.IsKeepalive(p.Data) {
			s.count(DroppedMalformed)
		}
		return
	}
	if string(ufrag) == s.engine.knock.Ufrag {
		s.answerKnock(p, s.engine.knock, mapped)
		return
	}
	if string(ufrag) == transport.PathTest.Ufrag {
		s.answerPathTest(p, mapped)
		return
	}
	session := s.byUfrag[string(ufrag)]
	if session == nil {
		s.count(DroppedUnknownSender)
		s.repeatFarewell(p)
		return
	}
	role := s.responder.Role()
	if role != transport.Lite && s.engine.tunnels.Leg(p.From) == nil { // only TURN steers a client
		role = transport.Lite
	}
	reply, verdict := s.responder.ReplyAs(role, session.ice, mapped)
	switch verdict {
	case transport.Unsigned:
		s.count(DroppedUnauthenticated)
		return
	case transport.Refused:
		s.count(DroppedMalformed)
		s.send(reply, p.Local, p.From, 0)
		return
	case transport.Accepted, transport.Nominated:
		session.role = role
	}
	if s.prove(session, p, verdict == transport.Nominated) {
		if s.engine.rationed.Load() && p.From == session.path.Current() && !session.ration.allowsReply(p.Arrival) {
			s.count(SendsRationed)
		} else {
			s.send(reply, p.Local, p.From, 0)
		}
		session.connect()
		if session.phase == connected && p.From != session.path.Current() && session.lacksMedia(p.Arrival) {
			session.challengeAt(p)
		}
	}
}

// prove takes a signed STUN message as the client's consent to its address.
func (s *shard) prove(session *Session, p *udp.Packet, nominated bool) bool {
	session.room.deliver()
	if !s.claim(p.From, session, p.Arrival) {
		s.count(DroppedAddressInUse)
		return false
	}
	delete(s.byAddr, session.path.Checked(p.Arrival, p.From, nominated))
	if p.From == session.path.Current() && (nominated || !session.local.IsValid()) {
		session.local = p.Local
	}
	session.noteAddress()
	session.noteHeard()
	return true
}

// claim gives an address to a session, unless another is still using it.
func (s *shard) claim(addr netip.AddrPort, session *Session, now time.Duration) bool {
	if holder := s.byAddr[addr].session; holder != nil {
		holder.dropClosedLeg()
	}
	if holder := s.byAddr[addr].session; holder != nil && holder != session {
		holder.room.deliver()
		hold := addrHold
		if holder.peer == nil {
			hold = transport.ConsentTimeout / 3 // it sends only checks, seconds apart
		}
		if holder.path.Current() == addr && now-holder.path.Heard() < hold {
			return false
		}
		holder.path.Forget(addr)
	}
	s.byAddr[addr] = holder{session: session, room: session.room}
	return true
}

func (s *Session) handleDTLS(p *udp.Packet) {
	s.room.deliver()
	s.path.Confirm()
	if taken := s.handshake != nil && s.handshake.Receive(p.Data); s.channel != nil {
		s.receiveOnChannel(p, taken)
	} else if !taken {
		s.shard.count(DroppedDTLS)
	}
}

// handleMedia counts a packet's age from when it entered the node.
func (s *Session) handleMedia(p *udp.Packet, kind transport.Kind, entered tunnel.Arrival) {
	if s.receiver == nil {
		s.shard.count(DroppedInactive)
		return
	}
	packet, err := s.unprotect(p, kind)
	if err != nil {
		switch s.shard.count(dropReason(err)); {
		case errors.Is(err, srtp.ErrReplayed):
			s.takeCopy(p)
		case errors.Is(err, srtp.ErrRestarted) && s.peer != nil:
			s.peer.Renumbered()
		}
		return
	}
	if s.receiver.Newest() {
		s.takeNewest(p)
	}
	if kind == transport.RTCP {
		s.noteReporter(p.Data)
	}
	advance(&s.mediaAt, p.Arrival)
	s.noteHeard()
	s.freeHandshake()
	switch {
	case s.peer == nil:
		s.shard.count(DroppedInactive)
	case len(packet) > wire.MaxPacket:
		s.shard.count(DroppedOversized)
		s.noteDropped(p.Arrival)
	case kind == transport.RTP:
		if s.leg != nil {
			s.peer.SetBackdating(p.Arrival - entered.At)
			if until := s.leg.TakeDropped(); until != 0 {
				s.noteDropped(until)
			}
		}
		s.peer.ReceiveHeldRTP(entered.At, entered.Held, packet)
	default:
		s.peer.ReceiveRTCP(p.Arrival, packet)
		s.noteFeedback(p.Arrival)
	}
}

// follow takes a packet that no recording can be as the sign of where the client is.
func (s *Session) follow(p *udp.Packet) {
	if s.path.Follow(p.Arrival, p.From) {
		s.moved.Store(int64(p.Arrival))
		s.shard.count(AddressChanges)
		s.noteDropped(p.Arrival) // what came before the check
	}
	s.local = p.Local
	s.noteAddress()
}

// noteDropped says that the relay dropped packets of this session alone, so their repairs are older than they seem.
func (s *Session) noteDropped(until time.Duration) {
	if s.peer != nil {
		s.peer.Overflowed(until)
	}
}

// unprotect decrypts RTP straight into its room's history, if it can.
func (s *Session) unprotect(p *udp.Packet, kind transport.Kind) ([]byte, error) {
	buffer := s.shard.plain[:]
	if kind != transport.RTP {
		return s.receiver.OpenRTCP(buffer, p.Data)
	}
	if s.peer != nil {
		if kept := s.peer.Buffer(len(p.Data)); kept != nil {
			buffer = kept
		}
	}
	return s.receiver.OpenRTP(buffer, p.Data)
}

func dropReason(err error) Counter {
	switch {
	case errors.Is(err, srtp.ErrReplayed), errors.Is(err, srtp.ErrRestarted):
		return DroppedReplayed
	case errors.Is(err, srtp.ErrUnknownSSRC):
		return DroppedUnknownSSRC
	case errors.Is(err, srtp.ErrUnauthenticated):
		return DroppedUnauthenticated
	}
	return DroppedMalformed
}
