package negotiate

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// seat is the m-lines that are taken and freed together: one for an encoding or, for a
// plain viewer, a pair for a publisher's microphone and video.
type seat struct {
	holder holder // zero if it is free
	lines  [2]line
	spent  bool // it is free for good
}

// mostSeats keeps the offers of three relays within one message. A full room needs two thirds of them.
const mostSeats = 60

// holder tells apart those who take seats. A member who connects again is another.
type holder struct {
	member string
	ssrc   uint32
}

type line struct {
	transport.Slot
	id   track.Source
	rank int // among its track's encodings
}

func (s seat) used() []line {
	if s.lines[1].Codec == "" {
		return s.lines[:1]
	}
	return s.lines[:]
}

func (s seat) emptied() (free seat) {
	for i, l := range s.lines {
		free.lines[i].Codec, free.lines[i].ClientSends = l.Codec, l.ClientSends
	}
	return free
}

func emptySeat(sources ...track.Source) (s seat) {
	for i, source := range sources {
		s.lines[i].Codec = codec.For(source).Name
	}
	return s
}

// firstSeats are there so that even a lone client's answer shows how it subscribes.
func firstSeats(layout track.Layout) []seat {
	if layout == track.Plain {
		return []seat{emptySeat(track.Microphone, track.Camera)}
	}
	return []seat{emptySeat(track.Microphone), emptySeat(track.Camera)}
}

// reseat keeps each holder in its seat. A freed seat stays empty for one offer, so that the client
// sees the old tracks end before new ones start. With FreshLines it stays so for good.
func (p *Party) reseat(members []string) []seat {
	seats, wanted := slices.Clone(p.seats), p.wantedSeats(members)
	for _, next := range wanted {
		at := slices.IndexFunc(seats, func(s seat) bool { return s.holder == next.holder })
		if at < 0 {
			at = slices.Index(seats, next.emptied())
		}
		if at < 0 {
			seats = append(seats, next)
		} else {
			seats[at] = next
		}
	}
	for i, s := range seats {
		if !slices.Contains(wanted, s) {
			seats[i] = s.emptied()
			seats[i].spent = s.spent || p.config.Features.FreshLines && s.holder != holder{}
		}
	}
	return seats
}

// Outgrown reports whether an offer with these members would be too long, for its spent seats. Only a new connection sheds those.
func (p *Party) Outgrown(members []string) bool {
	return slices.ContainsFunc(p.seats, func(s seat) bool { return s.spent }) && len(p.reseat(members)) > mostSeats
}

// wantedSeats returns what the party should be offered.
func (p *Party) wantedSeats(members []string) (seats []seat) {
	for _, member := range members {
		var from publisher
		if member == p.config.Member {
			continue
		} else if other := p.room.partyOf(member); other != nil && len(other.offered) > 0 {
			from = publisher{member, other.offeredLines, other.screen, p.takesAsOpus(other)}
		}
		if p.config.Layout == track.Plain {
			seats = append(seats, from.pair()...)
		} else {
			seats = from.appendEncodings(seats, p)
		}
	}
	return p.appendHeld(p.appendOwn(seats))
}

// appendHeld adds the seats that are taken already, for as long as their publishers' connections last. Chromium plays nothing
// of an SSRC that returns to an m-line which was emptied. So only the packet path withholds a track that may come back.
func (p *Party) appendHeld(seats []seat) []seat {
	for _, s := range p.seats {
		if s.holder == (holder{}) || slices.ContainsFunc(seats, func(wanted seat) bool { return wanted.holder == s.holder }) {
			continue
		}
		if from := p.room.partyOf(s.holder.member); from != nil && slices.ContainsFunc(from.offeredLines, func(l line) bool { return l.SSRC == s.holder.ssrc }) {
			seats = append(seats, s)
		}
	}
	return seats
}

// publisher is a member as others' offers see them.
type publisher struct {
	member    string
	lines     []line
	screen    Screen
	redAsOpus bool
}

// appendEncodings gives a seat to each one that the viewer knows.
func (p publisher) appendEncodings(seats []seat, viewer *Party) []seat {
	for _, l := range p.lines {
		if viewer.knows(l.id) && (l.id != track.Screen || p.screen != NeverSent) {
			l.REDAsOpus = p.redAsOpus && !l.id.Video()
			seats = append(seats, seat{holder: holder{p.member, l.SSRC}, lines: [2]line{l}})
		}
	}
	return seats
}

// pair gives the one seat of a plain viewer, if there is anything to put in it. The video
// changes in place, so the sound goes on, and a browser plays the new one on the same track.
func (p publisher) pair() []seat {
	video := track.Camera
	if p.screen == Sending && slices.ContainsFunc(p.lines, func(l line) bool { return l.id == track.Screen }) {
		video = track.Screen
	}
	pair := emptySeat(track.Microphone, video)
	for _, l := range p.lines {
		if i := slices.Index([]track.Source{track.Microphone, video}, l.id); i >= 0 && l.rank == 0 {
			l.StreamID, l.REDAsOpus = streamID(p.member), p.redAsOpus && !l.id.Video()
			pair.holder, pair.lines[i] = holder{p.member, p.lines[0].SSRC}, l
		}
	}
	if pair.holder == (holder{}) {
		return nil
	}
	return []seat{pair}
}

// linesOf names a member's encodings for the others' offers.
func linesOf(member string, tracks []track.Track) (lines []line) {
	for _, t := range tracks {
		for rank, e := range t.Encodings {
			stream, of := member, t.Source
			if of == track.ScreenAudio {
				of = track.Screen
			}
			if of != track.Microphone && of != track.Camera || rank > 0 {
				// A browser syncs only one video of a media stream with its audio. A screen shares one with its sound.
				stream = fmt.Sprint(member, "/", of, rank)
			}
			slot := transport.Slot{Codec: t.Codec, StreamID: streamID(stream), CNAME: wire.NameOf(tracks).String(), Encoding: e}
			lines = append(lines, line{slot, t.Source, rank})
		}
	}
	return lines
}

var sdpToken = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

func streamID(id string) string {
	if sdpToken.MatchString(id) && id != "-" { // a lone dash means no stream
		return id
	}
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:16])
}
