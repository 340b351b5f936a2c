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
	slots   []*Session        // the last offer's publishers; nil marks a free slot
	answer  *transport.Answer // the first one
	tracks  wire.Tracks       // the answer's, with an RTX SSRC for video in any case
}

// Offer makes the next offer, with the tracks of those of publishers that have
// answered and are open. It skips s itself. Wait for the answer before the next.
func (s *Session) Offer(publishers []*Session) Offer {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.assignSlots(slices.DeleteFunc(slices.Clone(publishers), func(p *Session) bool {
		return p == s || p == nil || p.room != s.room || p.ended.Load() || p.tracks == wire.Tracks{}
	}))
	s.version++
	s.waiting = true

	description := transport.Offer{
		Version:     s.version,
		ICE:         s.ice,
		Fingerprint: s.shard.engine.identity.Fingerprint,
		Candidates:  s.shard.candidates,
		Slots:       make([]transport.Slot, len(s.slots)),
	}
	var streams []Stream
	for i, p := range s.slots {
		if p != nil {
			description.Slots[i] = transport.Slot{StreamID: streamID(p.config.ID), Tracks: p.tracks}
			audio, video := transport.SlotMids(i)
			streams = append(streams, Stream{ID: p.config.ID, AudioMid: audio, VideoMid: video, Tracks: p.tracks})
		}
	}
	return Offer{SDP: description.Marshal(), Streams: streams}
}

// assignSlots keeps each publisher in its slot. A freed slot stays empty for one
// offer, so that the client sees the old tracks end before new ones start.
func (n *negotiation) assignSlots(publishers []*Session) {
	if n.slots == nil {
		n.slots = []*Session{nil} // so that even a lone client's answer shows how it subscribes
	}
	for _, p := range publishers {
		if slices.Contains(n.slots, p) {
			continue
		}
		if free := slices.Index(n.slots, nil); free >= 0 {
			n.slots[free] = p
		} else {
			n.slots = append(n.slots, p)
		}
	}
	for i, p := range n.slots {
		if !slices.Contains(publishers, p) {
			n.slots[i] = nil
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
		if s.tracks, err = s.room.ssrcs.claim(s, answer.Tracks); err != nil {
			return err
		}
		s.answer = answer
	} else if !continues(s.answer, answer) {
		return ErrAnswerChanged
	}
	s.waiting = false
	s.shard.call(func() {
		s.answered = true
		s.wanted = s.accepted(answer)
		s.connect()
		s.subscribe()
	})
	return nil
}

// track is one of a publisher's streams.
type track struct {
	publisher *Session
	ssrc      uint32
}

// accepted returns the last offer's tracks, but for those that the answer declines.
func (n *negotiation) accepted(answer *transport.Answer) (tracks []track) {
	for i, p := range n.slots {
		audio, video := transport.SlotMids(i)
		if p != nil && !slices.Contains(answer.Declined, audio) {
			tracks = append(tracks, track{p, p.tracks.Audio})
		}
		if p != nil && !slices.Contains(answer.Declined, video) {
			tracks = append(tracks, track{p, p.tracks.Video})
		}
	}
	return tracks
}

// continues reports whether a later answer is of the same connection. It may
// leave a track out, as a muted client does.
func continues(first, later *transport.Answer) bool {
	same := func(was, is uint32) bool { return is == 0 || is == was }
	return first.ICE == later.ICE && first.Fingerprint == later.Fingerprint &&
		same(first.Tracks.Audio, later.Tracks.Audio) && same(first.Tracks.Video, later.Tracks.Video)
}

// Tracks returns what the session publishes, once it has answered.
func (s *Session) Tracks() (tracks wire.Tracks, answered bool) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.tracks, s.answer != nil
}
