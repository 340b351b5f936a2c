package protocol

import "github.com/brightbay/brightrelay/internal/track"

// Line is one m-line on which a relay sends, as a client needs it to write the next offer from its last. An idle one has only Mid and Codec.
type Line struct {
	Encoding
	Codec  track.Codec  `json:"codec"`
	Member string       `json:"member,omitempty"`
	Track  track.Source `json:"track,omitempty"`
	Rank   int          `json:"rank,omitempty"`   // among the track's encodings
	Stream string       `json:"stream,omitempty"` // the media stream's id, unless that is Member
	CNAME  string       `json:"cname,omitempty"`
	// PayloadType is that of Opus, also on an idle line. It is RED's for a client that StripsRED.
	PayloadType uint8 `json:"payload_type,omitempty"`
}
