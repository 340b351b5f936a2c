package shard

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// connectTimeout leaves time for ICE to fall back to TURN, and then for DTLS.
	connectTimeout = 30 * time.Second
	// heardResolution spares most packets an atomic write.
	heardResolution = 20 * time.Millisecond
)

// Session is one member's connection.
type Session struct {
	// Any goroutine may read these, which share one cache line.
	heard, fedBack, replied, moved atomic.Int64  // times
	replies                        atomic.Uint64 // to probes
	roundTripMS                    atomic.Uint32
	ended, tunnelled, provenWide   atomic.Bool
	hasChannel, losing             atomic.Bool
	queue                          atomic.Int64

	// These belong to the shard's thread. Every packet needs those before srtp.
	shard     *shard
	room      *Room       // any goroutine may read it
	peer      *media.Peer // nil until connected in an active room
	sender    *srtp.Sender
	receiver  *srtp.Receiver
	path      transport.Path
	local     netip.Addr  // the relay's end of the path; see udp.Packet
	leg       *tunnel.Leg // nil unless the path is through TURN
	route     udp.Route
	legAt     netip.AddrPort
	mediaAt   atomic.Int64 // its last authentic SRTP or SRTCP
	handshake *transport.Handshake
	lulled    bool // it owes no report, and fedBack has a whole lull added

	reportedAt         time.Duration   // when fedBack has none
	srtp               srtpState       // the memory of sender and receiver
	legs               []*tunnel.Leg   // all that it has had
	channel            *controlChannel // nil unless it is connected, and has asked for one
	heldValues         []earlyValue    // from the client
	earlyValues        []earlyValue
	phase              phase
	role               transport.Role
	keys               transport.Keys
	ration             ration
	clientHellos       int  // sent, less those that checks have paid for
	inLine             bool // its handshake waits among the standbys'
	challenge          challenge
	race               race
	width              width
	strayProbed        time.Duration
	views              []track.View
	off                []track.Source
	access             media.Access
	uplinkBps          int
	downlink           media.Downlink
	numbering          media.Numbering   // of the epochs that it has served
	epoch              uint64            // to announce, or zero
	answer             *transport.Answer // nil until Connect
	published, offered []track.Track
	ssrcs              []uint32 // of published, and then any others of its RTCP

	config   SessionConfig
	ice      transport.Credentials
	probeKey probeKey
	opened   time.Duration

	watcher, weightless bool // under the room's mu
}

type srtpState struct {
	sender   srtp.Sender
	receiver srtp.Receiver
}

type phase uint8

const (
	checking phase = iota // until there is both an answer and a proved address
	handshaking
	secured // it has keys, and lacks the answer that says whose they are
	connected
	closed
)

// ID is the SessionConfig's.
func (s *Session) ID() string { return s.config.ID }

// Transport returns the part of each offer that says how to reach the session.
func (s *Session) Transport() transport.Offer {
	return transport.Offer{ICE: s.ice, Fingerprint: s.shard.engine.identity.Fingerprint, Candidates: *s.shard.candidates.Load()}
}

// Connect takes the client's first answer, what it publishes, and how others' offers name that.
// The SSRCs must be as media.Room.Join needs them.
func (s *Session) Connect(answer *transport.Answer, published, offered []track.Track) error {
	if s.ended.Load() {
		return ErrClosed
	}
	s.weigh()
	s.shard.call(func() {
		s.answer, s.published, s.offered, s.ssrcs = answer, published, offered, track.SSRCs(published)
		s.connect()
	})
	return nil
}

// Stats returns the peer's state, or false if it carries no media.
func (s *Session) Stats() (stats media.PeerStats, ok bool) {
	s.shard.call(func() {
		if ok = s.peer != nil; ok {
			stats = s.peer.Stats()
			s.doubtWidth(stats.Down.Lost + stats.Up.Lost)
		}
	})
	return stats, ok
}

// SetTutor changes the SessionConfig's before it returns.
func (s *Session) SetTutor(tutor bool) {
	s.shard.call(func() {
		if s.config.Tutor = tutor; s.peer != nil {
			s.peer.SetTutor(tutor)
		}
	})
}

// SetLinks gives the media.PeerConfig's UplinkBps and Downlink, for when the session's media starts.
func (s *Session) SetLinks(uplinkBps int, downlink media.Downlink) {
	s.shard.commands.Defer(func() { s.uplinkBps, s.downlink = uplinkBps, downlink })
}

// Announce has the client told of an epoch when the session's media starts. It does not wait.
func (s *Session) Announce(epoch uint64) { s.shard.commands.Defer(func() { s.epoch = epoch }) }

// Downlink is the peer's, and is not known while it carries no media.
func (s *Session) Downlink() (link media.Downlink, known bool) {
	s.shard.call(func() {
		if s.peer != nil {
			link, known = s.peer.Downlink()
		}
	})
	return link, known
}

// Silence is the time since the client's last authenticated packet, or since the
// session was opened. It never waits for the shard.
func (s *Session) Silence() time.Duration {
	return max(0, udp.Now()-max(s.opened, time.Duration(s.heard.Load())))
}

// Close ends the session. No packet leaves for it afterwards.
func (s *Session) Close() {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	s.ended.Store(true)
	r.sessions = remove(r.sessions, s)
	r.reweigh()
	s.shard.call(func() {
		s.sendLastValues()
		s.close()
		s.shard.flush() // a handshake's datagram may be waiting
	})
}

// The methods below run on the shard's thread.

func (s *Session) open() {
	s.shard.byUfrag[s.ice.Ufrag], s.shard.byProbe[s.probeKey] = s, s
	s.room.open = append(s.room.open, s)
	s.shard.shared.sessions.Add(1)
}

func (s *Session) noteHeard() { advance(&s.heard, s.path.Heard()) }

func advance(shared *atomic.Int64, to time.Duration) {
	if to-time.Duration(shared.Load()) > heardResolution {
		shared.Store(int64(to))
	}
}

// listen lets a session's packets be authenticated, which on a standby only serves to follow its address.
func (s *Session) listen() {
	s.receiver = s.srtp.receiver.Init(s.keys.Receive)
	s.receiver.TryNextRollover, s.receiver.NoticeRestarts = true, true
	for _, ssrc := range s.ssrcs {
		s.receiver.Expect(ssrc)
		s.claimSSRC(ssrc)
	}
}

// join starts a connected session's media, if its room is active.
func (s *Session) join() {
	if s.phase != connected || s.room.media == nil {
		return
	}
	s.reportedAt, s.lulled = udp.Now(), false
	s.fedBack.Store(int64(s.reportedAt))
	peer := s.room.media.Join(udp.Now(), media.PeerConfig{
		ID: s.config.ID, Tutor: s.config.Tutor, Records: s.config.Records, Tracks: s.published, Offered: s.offered, UplinkBps: s.uplinkBps, Downlink: s.downlink,
		Numbering: s.numbering, Epoch: s.epoch,
		Output: output{s}, UnreportedAudio: s.answer.UnreportedAudio, CompoundRTCP: s.answer.CompoundRTCP,
		ReportsOnRequest: s.answer.ReportsOnRequest, PlaysAV1: s.answer.AV1, LacksRED: s.answer.LacksRED,
	})
	if s.keys.Send.CM {
		peer.UseCM()
	}
	peer.SetOrdered(s.leg != nil)
	peer.SetOff(udp.Now(), s.off)
	peer.SetAccess(udp.Now(), s.access)
	if s.peer = peer; s.sender == nil {
		s.sender = s.srtp.sender.Init(s.keys.Send) // once for the key, whatever the epochs
	}
	s.room.addPeers(1)
	for _, other := range s.room.open {
		other.view(s)
	}
	for _, other := range s.room.open {
		s.view(other)
	}
}

func (s *Session) checkTimeouts(now time.Duration) {
	if s.phase < secured || s.phase == secured && !s.config.Prepared {
		if now-s.opened > connectTimeout {
			s.shard.count(ConnectTimeouts)
			s.fail(ErrConnectTimeout)
		}
		return
	}
	if s.handshake != nil && s.handshake.Ended() {
		s.freeHandshake()
	}
	if s.path.Expire(now) {
		s.shard.count(ConsentExpiries)
		s.fail(ErrConsentExpired)
	}
}

func (s *Session) fail(reason error) {
	if s.phase != closed {
		s.close()
		s.emit(Event{Kind: Failed, Err: reason})
	}
}

func (s *Session) close() {
	if s.phase == closed {
		return
	}
	s.phase = closed
	s.ended.Store(true)
	s.freeHandshake()
	s.cutLegs()
	if s.peer != nil {
		s.peer.Leave()
		s.room.recall(s.offered...)
		s.room.addPeers(-1)
	}
	for _, ssrc := range s.ssrcs {
		if s.shard.bySSRC[ssrc] == s {
			delete(s.shard.bySSRC, ssrc)
		}
	}
	for addr := range s.path.Proved {
		delete(s.shard.byAddr, addr)
	}
	delete(s.shard.byUfrag, s.ice.Ufrag)
	delete(s.shard.byProbe, s.probeKey)
	s.room.open = remove(s.room.open, s)
	s.shard.shared.sessions.Add(-1)
	s.peer, s.sender, s.receiver, s.views, s.channel = nil, nil, nil, nil, nil
	s.path, s.keys, s.srtp = transport.Path{}, transport.Keys{}, srtpState{}
}

func (s *Session) emit(event Event) {
	if s.config.OnEvent != nil {
		s.room.events.Post(func() { s.config.OnEvent(event) })
	}
}
