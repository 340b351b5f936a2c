package shard

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
)

// unheardAfter is twice the silence at which a client is sent checks, which it would have answered.
const unheardAfter = 500 * time.Millisecond

// SetCutOff says whether the other zones are out of reach. They take a room only when its clients miss it, so a client
// that the relay cannot hear either is then sent no signs of life.
func (e *Engine) SetCutOff(cutOff bool) { e.cutOff.Store(cutOff) }

func (s *Session) isOutOfReach() bool {
	return s.shard.engine.cutOff.Load() && s.peer != nil && udp.Now()-time.Duration(max(s.mediaAt.Load(), s.replied.Load())) >= unheardAfter
}

// send is for all but RTP, which has limits.
func (s *Session) send(datagram []byte) {
	if s.isOutOfReach() {
		s.shard.count(SendsWhileCutOff)
		return
	}
	if s.dropClosedLeg(); s.leg != nil {
		datagram = s.leg.Address(datagram)
	}
	s.sendOnPath(datagram, 0)
}

func (s *Session) sendOnPath(datagram []byte, expires time.Duration) {
	if to := s.path.Current(); to.IsValid() {
		if s.shard.outbox.AddOn(&s.route, datagram, s.local, to, expires); s.shard.outbox.Full() {
			s.shard.flush()
		}
		return
	}
	s.shard.count(SendsWithoutConsent)
	if expires == 0 {
		s.unsent(len(datagram))
	}
}

// unsent keeps a packet that never left from earning tokens. Treating every
// packet but a resend as media errs on the safe side.
func (s *Session) unsent(size int) {
	if s != nil && s.peer != nil {
		s.peer.Unsent(size)
	}
}

// output is a Session as the media core sees it.
type output struct{ *Session }

func (o output) SendRTP(header, payload []byte, index uint64, expires time.Duration) {
	if o.lulled {
		o.noteSilentFrom()
	}
	packet := o.sender.SealRTP(o.shard.outbox.Buffer(), header, payload, index)
	if o.dropClosedLeg(); o.leg != nil {
		if packet = o.stamp(packet, expires); packet == nil {
			return
		}
	}
	o.sendOnPath(packet, expires)
}

func (o output) SendRTCP(packet []byte) {
	if sealed := o.sender.SealRTCP(o.shard.outbox.Buffer(), packet); len(sealed) > 0 {
		o.send(sealed)
	} else {
		o.Desynced() // the key is spent
	}
}

func (o output) VideoPaused(from *media.Peer, id track.Source, paused bool) {
	kind := VideoResumed
	if paused {
		kind = VideoPaused
	}
	o.emit(Event{Kind: kind, From: from.ID(), Track: id})
}

func (o output) NeedsChanged(needs track.Needs) { o.emit(Event{Kind: NeedsChanged, Needs: needs}) }

func (o output) SmallOffsetChanged(offset uint32) {
	o.emit(Event{Kind: SmallOffsetChanged, SmallOffset: offset})
}

// Desynced leaves the closing until the core has returned.
func (o output) Desynced() { o.shard.commands.Post(func() { o.fail(ErrDesynced) }) }
