package negotiate

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// Few lessons use a further source, so its m-line is added to a running connection. It follows those that the relay sends on, as a seat that the client holds.

// Further returns the sources that have been added to the party's layout.
func (p *Party) Further() track.SourceSet { return p.further }

// KnowsFurther adds that feature, for the offers to come.
func (p *Party) KnowsFurther() { p.config.Features.MoreSources = true }

// AddSources offers an m-line for each of some further sources that has none.
func (p *Party) AddSources(sources track.SourceSet) {
	if sources &^= p.further; sources != 0 && p.config.Features.MoreSources {
		p.further |= sources &^ track.SetOf(p.config.Layout.Sources()...)
	}
}

// FurtherOn returns the further sources that a state has on.
func FurtherOn(said protocol.State) (on track.SourceSet) {
	for _, source := range track.Publishable {
		if source.Further() && said.Sends(source) {
			on |= track.SetOf(source)
		}
	}
	return on
}

// Shown leaves out of a roster's tracks those that the party would not understand.
func (p *Party) Shown(tracks protocol.TrackStatuses) protocol.TrackStatuses {
	return protocol.NewTrackStatuses(slices.DeleteFunc(tracks.All(), func(t protocol.TrackStatus) bool { return !p.knows(t.ID) })...)
}

func (p *Party) knows(source track.Source) bool {
	return p.config.Features.MoreSources || !source.Further()
}

func (p *Party) appendOwn(seats []seat) []seat {
	for i, source := range track.Publishable {
		if p.further != 0 && p.further.Has(source) {
			own := seat{holder: holder{p.config.Member, uint32(i)}}
			own.lines[0].id, own.lines[0].Codec, own.lines[0].ClientSends = source, codec.For(source).Name, true
			seats = append(seats, own)
		}
	}
	return seats
}

// ownLines returns the sources that the last offer has added, and their mids.
func (p *Party) ownLines() (sources []track.Source, mids []int) {
	mid := len(p.last.Publish)
	for _, s := range p.seats {
		if s.lines[0].ClientSends {
			sources, mids = append(sources, s.lines[0].id), append(mids, mid)
		}
		mid += len(s.used())
	}
	return sources, mids
}

// furtherDue reports whether the last offer lacks one of them.
func (p *Party) furtherDue() bool {
	offered, _ := p.ownLines()
	return track.SetOf(offered...) != p.further
}

// claimFurther takes what an answer sends on those m-lines. Like any track, each keeps the SSRCs that it first has.
func (p *Party) claimFurther(sent []track.Encoding) error {
	sources, _ := p.ownLines()
	for i, source := range sources {
		switch known, isKnown := track.Find(p.published, source); {
		case sent[i].SSRC == 0:
		case !isKnown:
			if err := p.room.claim(p, []track.Track{{Source: source, Codec: codec.For(source).Name, Encodings: sent[i : i+1]}}); err != nil {
				return err
			}
		case known.Encodings[0].SSRC != sent[i].SSRC:
			return ErrAnswerChanged
		}
	}
	return nil
}
