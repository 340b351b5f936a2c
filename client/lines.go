package client

import (
	"encoding/json"
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// linesOf reads either form of an offer, and returns the m-lines that carry something.
func linesOf(offer protocol.StandbySDP) (lines []protocol.Line) {
	for _, s := range offer.Streams {
		lines = append(lines,
			protocol.Line{Member: s.Member, Track: Microphone, Codec: Opus, Encoding: protocol.Encoding{Mid: s.AudioMid, SSRC: s.Audio}},
			protocol.Line{Member: s.Member, Track: Camera, Codec: VP8, Encoding: protocol.Encoding{Mid: s.VideoMid, SSRC: s.Video, RTX: s.VideoRTX}})
	}
	for _, t := range offer.Tracks {
		for rank, e := range t.Encodings {
			lines = append(lines, protocol.Line{Member: t.Member, Track: t.ID, Codec: t.Codec, Rank: rank, Encoding: e})
		}
	}
	return lines
}

// applyLines takes an offer that is given as its changes from the one before.
func (c *connection) applyLines(e protocol.Envelope) {
	var changed []protocol.Line
	if int(e.Number) == c.version+1 && json.Unmarshal(e.Body, &changed) == nil {
		kept := slices.DeleteFunc(c.lines, func(old protocol.Line) bool {
			return slices.ContainsFunc(changed, func(l protocol.Line) bool { return l.Mid == old.Mid })
		})
		c.setLines(c.version+1, append(kept, changed...))
	}
	c.sayApplied()
}

func (c *connection) sayApplied() {
	c.sendValue(protocol.Envelope{Kind: protocol.KindApplied, Number: uint32(c.version)}.Marshal())
}

// setLines subscribes to the tracks of an offer, and to no others.
func (c *connection) setLines(version int, lines []protocol.Line) {
	// An unknown source is a newer relay's.
	lines = slices.DeleteFunc(lines, func(l protocol.Line) bool { return l.SSRC == 0 || checkSource(l.Track) != nil })
	slices.SortStableFunc(lines, func(a, b protocol.Line) int { return a.Rank - b.Rank })
	var offered []offeredTrack
	for _, l := range lines {
		if l.Track.Video() && c.client.layout() == track.Plain {
			l.Track = Camera // its one video, whatever that shows
		}
		at := slices.IndexFunc(offered, func(t offeredTrack) bool { return t.member == l.Member && t.Source == l.Track })
		if at < 0 {
			at, offered = len(offered), append(offered, offeredTrack{l.Member, track.Track{Source: l.Track, Codec: l.Codec}})
		}
		offered[at].Encodings = append(offered[at].Encodings, track.Encoding{SSRC: l.SSRC, RTX: l.RTX})
	}
	for _, t := range c.offered {
		if !slices.ContainsFunc(offered, t.equal) {
			c.unsubscribe(t.Track)
		}
	}
	c.version, c.lines, c.offered = version, lines, offered
	c.subscribe()
}
