package shard

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/wire"
)

// negotiation is a session's side of offer and answer. Its room's mu guards it.
type negotiation struct {
	version int
	waiting bool              // for the answer to the last offer
	slots   []source          // of the last offer; the zero value marks a free slot
	offered []wire.Tracks     // in any offer so far
	answer  *transport.Answer // the first one
	tracks  wire.Tracks       // the answer's
	source  source            // how others' offers name them; zero if it publishes nothing
}

// OfferDue reports whether the last offer is unanswered, or one with these members would differ.
func (s *Session) OfferDue(members []string) bool {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	sources := s.sources(members)
	isNew := func(next source) bool { return !slices.Contains(s.slots, next) }
	isGone := func(last source) bool { return last != source{} && !slices.Contains(sources, last) }
	return s.version == 0 || s.waiting || slices.ContainsFunc(sources, isNew) || slices.ContainsFunc(s.slots, isGone)
}

// Offer makes the next offer, with the tracks of the other members. Only the last one can be answered.
func (s *Session) Offer(members []string) Offer {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.room.keepPresetsOf(members)
	s.assignSlots(s.sources(members))
	s.version++
	s.waiting = true
	// An unused preset may come back before the answer, when the client no longer expects it.
	named := s.offeredSSRCs(nil)
	// A standby cannot wait for an answer that comes by way of the owner, which may die first.
	assumed := s.room.standby && s.config.Mirrored
	s.shard.commands.Post(func() {
		if assumed {
			s.wanted = named
		}
		s.wanted = slices.DeleteFunc(s.wanted, func(ssrc uint32) bool { return !slices.Contains(named, ssrc) })
	})

	description := transport.Offer{
		Version:     s.version,
		ICE:         s.ice,
		Fingerprint: s.shard.engine.identity.Fingerprint,
		Candidates:  s.shard.candidates,
		Slots:       make([]transport.Slot, len(s.slots)),
	}
	var offer Offer
	for i, slot := range s.slots {
		if slot != (source{}) {
			description.Slots[i] = transport.Slot{StreamID: streamID(slot.ID), Tracks: slot.Tracks}
			audio, video := transport.SlotMids(i)
			offer.Streams = append(offer.Streams, Stream{source: slot, AudioMid: audio, VideoMid: video})
		}
	}
	if s.config.Presets && s.answer == nil {
		offer.Preset = s.room.presetOf(s.config.ID).tracks
	}
	offer.SDP = description.Marshal()
	return offer
}

// sources returns what the session should be offered.
func (s *Session) sources(members []string) (sources []source) {
	for _, member := range members {
		switch publisher := s.room.sessionOf(member); {
		case member == s.config.ID:
		case publisher != nil && publisher.source != source{}:
			sources = append(sources, publisher.source)
		case s.config.Presets:
			sources = append(sources, source{ID: member, Tracks: s.room.presetOf(member).tracks})
		}
	}
	return sources
}

// assignSlots keeps each source in its slot. A freed slot stays empty for one
// offer, so that the client sees the old tracks end before new ones start.
func (n *negotiation) assignSlots(sources []source) {
	if n.slots == nil {
		n.slots = []source{{}} // so that even a lone client's answer shows how it subscribes
	}
	for _, next := range sources {
		if slices.Contains(n.slots, next) {
			continue
		}
		n.offered = append(n.offered, next.Tracks)
		if free := slices.Index(n.slots, source{}); free >= 0 {
			n.slots[free] = next
		} else {
			n.slots = append(n.slots, next)
		}
	}
	for i, slot := range n.slots {
		if !slices.Contains(sources, slot) {
			n.slots[i] = source{}
		}
	}
}

var sdpToken = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

func streamID(id string) string {
	if sdpToken.MatchString(id) && id != "-" { // a lone dash means no stream
		return id
	}
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:16])
}

// Answer takes the answer to the last offer and subscribes to its streams.
func (s *Session) Answer(sdp string) error {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.ended.Load() {
		return ErrClosed
	} else if !s.waiting {
		return ErrNoOffer
	}
	answer, err := transport.ParseAnswer(sdp, len(s.slots))
	if err != nil {
		return err
	}
	if s.answer == nil {
		if err := s.room.claim(s, answer.Tracks); err != nil {
			return err
		}
		s.answer = answer
	} else if !continues(s.answer, answer) {
		return ErrAnswerChanged
	}
	s.waiting = false
	s.shard.call(func() {
		s.answered = true
		s.wanted = s.offeredSSRCs(answer.Declined)
		s.connect()
		s.subscribe()
	})
	return nil
}

// offeredSSRCs returns those of the last offer, but for the mids that are declined.
func (n *negotiation) offeredSSRCs(declined []string) (ssrcs []uint32) {
	for i, slot := range n.slots {
		audio, video := transport.SlotMids(i)
		if slot.Tracks.Audio != 0 && !slices.Contains(declined, audio) {
			ssrcs = append(ssrcs, slot.Tracks.Audio)
		}
		if slot.Tracks.Video != 0 && !slices.Contains(declined, video) {
			ssrcs = append(ssrcs, slot.Tracks.Video)
		}
	}
	return ssrcs
}

// continues reports whether a later answer is of the same connection. It may
// leave a track out, as a muted client does.
func continues(first, later *transport.Answer) bool {
	return first.ICE == later.ICE && first.Fingerprint == later.Fingerprint &&
		sameOrAbsent(first.Tracks.Audio, later.Tracks.Audio) && sameOrAbsent(first.Tracks.Video, later.Tracks.Video)
}

// Tracks returns what the session publishes, which is nothing until it has answered.
func (s *Session) Tracks() wire.Tracks {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.tracks
}
