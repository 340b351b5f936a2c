package whip

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	ownsrtp "github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// MostBps is the rate of a source's payloads, after a burst of burstBytes. It leaves room over OBS's default of 2.5 Mbit/s.
	MostBps, burstBytes = 4_000_000, 2 << 20
	// leastPacketCost bounds the packets a second as well.
	leastPacketCost = 200
	// usualBps is what relays are sized for. A source that reads the answer keeps to it.
	usualBps = 1_500_000

	// silentFor ends a session.
	silentFor = 10 * time.Second
	// tickEvery spaces requests. ffmpeg reads one datagram for each frame that it writes, so more would queue up.
	tickEvery = 25 * time.Millisecond
	// promptEvery is longer than most sources take to connect.
	promptEvery = 300 * time.Millisecond
	// A picture waits long, since a source may send keyframes only by its clock. Sound that cannot be resent waits for what was overtaken.
	videoPatience, audioPatience, reorderPatience = 700 * time.Millisecond, 250 * time.Millisecond, 20 * time.Millisecond
	keyframeRequestEvery, reportEvery             = 300 * time.Millisecond, time.Second
	// keyframeWithin leaves a failover a second of its three.
	keyframeWithin = 2*time.Second + 100*time.Millisecond

	mostEarly = 512
	ownSSRC   = wire.RelaySSRC
)

// How a session ends.
var (
	ErrClosed   = errors.New("the source has closed the connection")
	ErrSilent   = errors.New("nothing has come from the source for 10 s: it must reach the gateway's UDP port")
	ErrTooFast  = errors.New("a source may send 4 Mbit/s: lower its rate, and give ffmpeg -re for a file")
	ErrBadMedia = errors.New("bad media")
)

// Sink takes a session's media, on the goroutine of Run.
type Sink interface {
	// Sound and Picture get a frame that is valid during the call, and how many packets were lost for good since the last.
	// After a loss, the next picture is a keyframe.
	Sound(timestamp uint32, captured time.Time, opus []byte, lost int)
	Picture(timestamp uint32, captured time.Time, frame []byte, lost int)
	// KeyframeOverdue says that the source has let viewers wait for one.
	KeyframeOverdue()
}

// Session is one source's connection.
type Session struct {
	port      *Port
	offer     *Offer
	ice       transport.Credentials
	inbound   chan []byte
	remote    atomic.Pointer[netip.AddrPort]
	keyWanted atomic.Bool

	// These are under the port's lock.
	addresses []netip.AddrPort // that are proved
	nominated bool

	// The rest belongs to Run.
	sink                     Sink
	err                      error
	handshake                *transport.Handshake
	secured                  chan handshaken
	early                    [][]byte // media that has overtaken the keys
	opener                   *srtp.Context
	sealer                   *ownsrtp.Sender
	allowance                *rate.Limiter
	streams                  []*stream
	soundClock, pictureClock clock
	heardAt                  time.Time
	reportedAt, promptedAt   time.Time

	framer                  framer
	lostPictures            int // packets, since the last frame
	keyWantedAt, keyAskedAt time.Time
}

type handshaken struct {
	keys transport.Keys
	err  error
}

type stream struct {
	*line
	queue
	clock, otherClock *clock
	ssrc, rtxSSRC     uint32 // the first that came under each payload type
	arrived, givenUp  int64  // since the last report
}

// Open returns a session, which the caller must Run, and the answer that names an address of the port.
func (p *Port) Open(offer *Offer, at netip.AddrPort) (s *Session, answer string) {
	const queued = 1024
	s = &Session{
		port: p, offer: offer, ice: transport.NewCredentials(), inbound: make(chan []byte, queued),
		secured: make(chan handshaken, 1), allowance: rate.NewLimiter(MostBps/8, burstBytes),
	}
	for i := range offer.lines {
		s.streams = append(s.streams, s.newStream(&offer.lines[i]))
	}
	p.add(s)
	return s, offer.answer(s.ice, p.identity.Fingerprint, at)
}

func (s *Session) newStream(l *line) *stream {
	st, take := &stream{line: l}, func(p packet, lost int) { s.sink.Sound(p.timestamp, p.captured, p.payload, lost) }
	st.clock, st.otherClock = &s.soundClock, &s.pictureClock
	if st.patience = audioPatience; l.kind == "video" {
		st.clock, st.otherClock = st.otherClock, st.clock
		st.patience, take, s.framer.codec = videoPatience, s.takeVideo, codec.Named(l.codec)
	}
	if st.clock.rate = codec.Named(l.codec).ClockRate; !l.takesNACKs {
		st.patience = reorderPatience
	}
	st.deliver = func(p packet, lost int) {
		st.arrived, st.givenUp = st.arrived+1, st.givenUp+int64(lost)
		take(p, lost)
	}
	return st
}

// RequestKeyframe may be called at any time. The request is repeated until one comes.
func (s *Session) RequestKeyframe() { s.keyWanted.Store(true) }

// Run returns why the session has ended, and then answers no more checks.
func (s *Session) Run(ctx context.Context, sink Sink) error {
	defer s.port.remove(s)
	s.sink, s.heardAt = sink, time.Now()
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for s.err == nil {
		select {
		case <-ctx.Done():
			s.err = context.Cause(ctx)
		case datagram := <-s.inbound:
			s.receive(time.Now(), datagram)
		case result := <-s.secured:
			s.err = s.secure(result)
		case <-ticker.C:
			s.tick(time.Now())
		}
	}
	// ffmpeg, which alone insists on a role, would hang at the notice. Without it, it stops when its consent expires.
	if s.handshake != nil && s.offer.EitherRole {
		s.handshake.CloseAndNotify()
	} else if s.handshake != nil {
		s.handshake.Close()
	}
	cause := s.err
	for slices.ContainsFunc(s.streams, (*stream).holds) { // an encoder's last frames come all at once
		now := <-ticker.C
		for _, st := range s.streams {
			st.release(now)
		}
	}
	return cause
}

func (s *Session) send(datagram []byte) { s.port.send(datagram, *s.remote.Load()) }

func (s *Session) receive(now time.Time, datagram []byte) {
	switch kind := transport.Classify(datagram); {
	case kind == transport.STUN && s.handshake == nil:
		s.heardAt, s.handshake = now, transport.StartHandshake(transport.HandshakeConfig{
			Identity: s.port.identity, Peer: s.offer.Fingerprint, Relay: !s.offer.StartsDTLS, AllowsCM: true, Stays: true, Workers: s.port.workers,
			Send: s.send, Done: func(keys transport.Keys, err error) { s.secured <- handshaken{keys, err} },
		})
	case kind == transport.STUN:
		s.heardAt = now
	case kind == transport.DTLS && s.handshake != nil:
		s.handshake.Receive(datagram)
	case kind == transport.RTP && s.opener != nil:
		s.receiveRTP(now, datagram)
	case kind == transport.RTCP && s.opener != nil:
		s.receiveRTCP(datagram)
	case kind == transport.RTP && s.handshake != nil && len(s.early) < mostEarly:
		s.handshake.PeerSends()
		s.early = append(s.early, datagram)
	}
}

func (s *Session) secure(result handshaken) (err error) {
	if result.err != nil {
		return fmt.Errorf("%w: %w", ErrBadMedia, result.err)
	}
	key := result.keys.Receive
	profile, salt := srtp.ProtectionProfileAeadAes128Gcm, key.Salt[:]
	if key.CM {
		profile, salt = srtp.ProtectionProfileAes128CmHmacSha1_80, append(salt, key.MoreSalt[:]...)
	}
	// Unlike the relay's, this receiver need not be told the SSRCs, which GStreamer's offers may lack.
	s.opener, err = srtp.CreateContext(key.Key[:], salt, profile, srtp.SRTPReplayProtection(mostAhead), srtp.SRTCPReplayProtection(mostEarly))
	if err != nil {
		return err
	}
	s.sealer = ownsrtp.NewSender(result.keys.Send)
	for _, datagram := range s.early {
		s.receiveRTP(time.Now(), datagram)
	}
	s.early = nil
	return s.err
}

func (s *Session) receiveRTP(now time.Time, datagram []byte) {
	st, resent := s.streamOf(datagram)
	if st == nil {
		return
	}
	plain, err := s.opener.DecryptRTP(nil, datagram, nil)
	h, ok := wire.ParseRTP(plain)
	if err != nil || !ok {
		return
	}
	if s.heardAt = now; !resent {
		st.ssrc = h.SSRC
	} else if st.rtxSSRC = h.SSRC; st.ssrc == 0 {
		return
	} else if plain, h, ok = wire.UnwrapRTX(plain, h, st.format.PayloadType, st.ssrc); !ok {
		return // padding
	}
	p := packet{timestamp: h.Timestamp, marker: h.Marker, payload: h.Payload(plain)}
	if len(p.payload) > 0 {
		p.captured = st.clock.date(now, p.timestamp, st.otherClock)
	}
	if st.add(now, h.Seq, p, resent) && !s.allowance.AllowN(now, max(len(p.payload), leastPacketCost)) {
		s.err = ErrTooFast
	}
}

func (s *Session) receiveRTCP(datagram []byte) {
	plain, _ := s.opener.DecryptRTCP(nil, datagram, nil) // a forged one is empty
	for p, rest, ok := wire.NextRTCP(plain); ok; p, rest, ok = wire.NextRTCP(rest) {
		if p.Kind == wire.KindSenderReport {
			s.onReport(p.SenderReport())
		}
	}
}

// onReport counts any report as a sign that more will come. ffmpeg's first precedes its stream, and its next waits for 5,600 bytes of it.
func (s *Session) onReport(report wire.SenderReport) {
	for _, st := range s.streams {
		if st.clock.sourceReports = true; report.SSRC == st.ssrc {
			st.clock.onReport(report)
		}
	}
}

// streamOf goes by a packet's header, which is in the clear. Each payload type keeps its first SSRC.
func (s *Session) streamOf(datagram []byte) (_ *stream, resent bool) {
	if len(datagram) < wire.FixedHeaderSize {
		return nil, false
	}
	payloadType, ssrc := wire.PayloadType(datagram), binary.BigEndian.Uint32(datagram[8:])
	for _, st := range s.streams {
		known := st.ssrc
		if resent = payloadType != st.format.PayloadType; resent {
			known = st.rtxSSRC
		}
		if st.carries(payloadType) && (known == 0 || known == ssrc) {
			return st, resent
		}
	}
	return nil, false
}

func (s *Session) takeVideo(p packet, lost int) {
	if s.lostPictures += lost; lost > 0 {
		s.framer.breakChain()
	}
	frame, err := s.framer.add(p)
	switch {
	case err != nil:
		s.err = fmt.Errorf("%w: %w", ErrBadMedia, err)
	case frame != nil:
		if s.framer.key {
			s.keyWanted.Store(false)
			s.keyWantedAt = time.Time{}
		}
		s.sink.Picture(s.framer.timestamp, p.captured, frame, s.lostPictures)
		s.lostPictures = 0
	case p.marker && !s.framer.decodable:
		s.lostPictures = max(s.lostPictures, 1)
		s.RequestKeyframe()
	}
}

func (s *Session) tick(now time.Time) {
	switch {
	case now.Sub(s.heardAt) > silentFor:
		s.err = ErrSilent
	case s.sealer == nil:
		s.prompt(now)
	case s.handshake.PeerClosed():
		s.err = ErrClosed
	default:
		reports := now.Sub(s.reportedAt) >= reportEvery
		if reports {
			s.reportedAt = now
		}
		for _, st := range s.streams {
			if st.release(now); st.started {
				s.giveFeedback(now, st, reports)
			}
		}
	}
}

// prompt checks a source that has yet to connect, which makes it check again (RFC 8445, 7.3.1.4).
// By itself, GStreamer gives up for good after three tries. ffmpeg, which insists on a role, needs no help.
func (s *Session) prompt(now time.Time) {
	switch {
	case s.remote.Load() == nil || !s.offer.EitherRole:
	case s.promptedAt.IsZero():
		s.promptedAt = now
	case now.Sub(s.promptedAt) >= promptEvery:
		s.promptedAt = now
		s.send(transport.Lite.NewProbe(s.ice, s.offer.ICE, stun.NewTransactionID()))
	}
}

// giveFeedback sends each message in a datagram of its own, since ffmpeg reads no compound one.
func (s *Session) giveFeedback(now time.Time, st *stream, reports bool) {
	send := func(message []byte) { s.send(s.sealer.SealRTCP(nil, message)) }
	if seqs := st.due(now); len(seqs) > 0 && st.takesNACKs {
		send(wire.AppendNACK(nil, ownSSRC, st.ssrc, seqs))
	}
	if st.kind != "video" {
		return
	}
	if reports { // A browser raises its rate only on these. Loss that was repaired is no reason to lower it.
		lost := wire.FractionLost(st.givenUp, st.arrived+st.givenUp)
		send(wire.AppendReceiverReport(nil, ownSSRC, []wire.Reception{{SSRC: st.ssrc, FractionLost: lost, HighestSeq: uint32(st.highest() - 1<<16)}}))
		st.arrived, st.givenUp = 0, 0
	}
	if !s.keyWanted.Load() {
		return
	}
	if s.keyWantedAt.IsZero() {
		s.keyWantedAt = now
	} else if now.Sub(s.keyWantedAt) > keyframeWithin {
		s.keyWantedAt = now
		s.sink.KeyframeOverdue()
	}
	if now.Sub(s.keyAskedAt) >= keyframeRequestEvery {
		s.keyAskedAt = now
		send(wire.AppendPLI(nil, ownSSRC, st.ssrc))
	}
}
