package negotiate

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Config describes one member's connection.
type Config struct {
	// Member is also the media stream's id in others' offers, if it is an SDP token.
	Member   string
	Layout   track.Layout // that has passed its Check
	Features protocol.Features
	// Transport has the relay's ICE credentials, fingerprint and candidates.
	Transport transport.Offer
}

// Party is one connection's side of offer and answer.
type Party struct {
	room    *Room
	config  Config
	ice     transport.Credentials // the client's
	restart restart

	// As a publisher. The tracks of its layout are set by the first answer.
	first        *transport.Answer
	published    []track.Track
	offered      []track.Track // as others' offers name them
	offeredLines []line        // made once, since every review of an offer reads them
	screen       Screen
	further      track.SourceSet // see further.go
	asked        SentFormats     // by the last offer
	sends        SentFormats     // or may, since an offer that asks for them is the last to be answered, or to be made

	// As a viewer.
	last     transport.Offer
	waiting  bool // for its answer
	asLines  bool // the client was sent only what has changed
	seats    []seat
	seen     map[uint32]bool // the SSRCs of any offer so far
	assumed  bool            // see AssumeAccepted
	accepted []uint32        // of the last offer
}

// Join adds a connection. The member's old one must have left.
func (r *Room) Join(config Config) *Party {
	p := &Party{room: r, config: config, last: config.Transport, seats: firstSeats(config.Layout), seen: map[uint32]bool{}}
	p.last.ReportRequests, p.last.Channel = config.Features.Reports, config.Features.Channel
	p.last.PlayoutDelay = config.Features.PlayoutDelay && !config.Features.Reports // a packet has no room for both
	for _, source := range config.Layout.Sources() {
		p.last.Publish = append(p.last.Publish, codec.For(source).Name)
	}
	r.parties = append(r.parties, p)
	return p
}

// Leave removes a party.
func (p *Party) Leave() {
	p.room.parties = slices.DeleteFunc(p.room.parties, func(other *Party) bool { return other == p })
}

// OfferDue reports whether the last offer is unanswered, or one with these members would differ.
func (p *Party) OfferDue(members []string) bool {
	return p.last.Version == 0 || p.waiting || p.restart == restartDue || p.formatsDue() ||
		!slices.Equal(p.seats, p.reseat(members))
}

// Offer makes the next offer, with the tracks of the other members. Only the last one can be answered.
func (p *Party) Offer(members []string) protocol.Message {
	p.advance(members)
	p.asLines = false
	return p.message()
}

func (p *Party) advance(members []string) {
	p.seats = p.reseat(members)
	p.last.Version, p.last.Slots, p.waiting = p.last.Version+1, nil, true
	p.offerFormats()
	if p.restart == restartDue {
		p.restart = restartOffered
	}
	for _, s := range p.seats {
		for _, l := range s.used() {
			p.last.Slots = append(p.last.Slots, l.Slot)
			p.seen[l.SSRC], p.seen[l.RTX] = true, true
		}
	}
	// The client no longer expects what this offer withdraws.
	named := p.named()
	p.accepted = slices.DeleteFunc(p.accepted, func(ssrc uint32) bool { return !slices.Contains(named, ssrc) })
}

// named lists the SSRCs of the last offer's encodings.
func (p *Party) named() (ssrcs []uint32) {
	for _, slot := range p.last.Slots {
		if slot.SSRC != 0 {
			ssrcs = append(ssrcs, slot.SSRC)
		}
	}
	return ssrcs
}

// Answer takes the answer to the last offer. It returns it if it is the first, which fixes those of the party's Tracks that its layout has.
func (p *Party) Answer(sdp string) (first *transport.Answer, err error) {
	if !p.waiting {
		return nil, ErrNoOffer
	}
	answer, err := transport.ParseAnswer(sdp, &p.last)
	switch {
	case err != nil:
		return nil, err
	case p.first == nil:
		if err := p.room.claim(p, p.config.Layout.Tracks(answer.Sent, p.last.Publish)); err != nil {
			return nil, err
		}
		answer.LacksRED = !p.config.Features.TakesRED()
		p.first, first = answer, answer
	case !continues(p.first, answer), answer.ICE != p.ice && p.restart != restartOffered:
		return nil, ErrAnswerChanged
	}
	if err := p.claimFurther(answer.Further); err != nil {
		return nil, err
	}
	if p.ice = answer.ICE; p.restart == restartOffered {
		p.restart = noRestart
	}
	p.accept(answer.Declined)
	return first, nil
}

// Answered reports whether the party has answered an offer, and so is trying to connect or has done so.
func (p *Party) Answered() bool { return p.first != nil }

// continues reports whether a later answer is of the same connection. It may
// leave a track out, as a muted client does.
func continues(first, later *transport.Answer) bool {
	return first.Fingerprint == later.Fingerprint &&
		slices.EqualFunc(first.Sent, later.Sent, func(a, b track.Encoding) bool { return b.SSRC == 0 || b.SSRC == a.SSRC })
}

// Tracks returns what the party publishes, and how others' offers name that: with an RTX SSRC for each video.
func (p *Party) Tracks() (published, offered []track.Track) { return p.published, p.offered }

// Views returns each encoding that the client has accepted. Of a track's encodings, all
// are Off but the one that suits the size that the client has asked for.
func (p *Party) Views(asked []protocol.View) (views []track.View) {
	for _, offered := range p.offeredTracks() {
		size, delay := p.asks(offered, asked)
		size = p.playable(offered, size)
		var accepted track.Track
		for _, e := range offered.Encodings {
			if slices.Contains(p.accepted, e.SSRC) {
				accepted.Encodings = append(accepted.Encodings, track.Encoding{SSRC: e.SSRC})
			}
		}
		for _, v := range accepted.Views(size) {
			v.Adaptive, v.Early = p.config.Features.Adaptive && size != track.Off, p.assumed
			v.PlayoutDelay = delay
			views = append(views, v)
		}
	}
	return views
}

func (p *Party) asks(offered protocol.Track, asked []protocol.View) (size track.Size, delay time.Duration) {
	size = track.Large
	for _, v := range asked {
		if v.Member != offered.Member || v.Track != offered.ID {
			continue
		}
		if size = v.Size; size == track.Large && v.Cover && p.config.Features.Adaptive {
			size = track.Covered
		}
		if p.last.PlayoutDelay && offered.ID.Video() {
			delay = time.Duration(v.BufferMS) * time.Millisecond
		}
	}
	return size, delay
}
