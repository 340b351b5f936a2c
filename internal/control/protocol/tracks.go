package protocol

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/track"
)

// Publication says where in an offer the client sends one of its own tracks.
type Publication struct {
	Source    track.Source `json:"source"`
	Codec     track.Codec  `json:"codec"`
	Encodings []Encoding   `json:"encodings"` // the largest first, with only Mid set
	// OnDemand says that the relay tells when each of the encodings is needed.
	OnDemand bool `json:"on_demand,omitempty"`
}

// Need names an encoding of the client's own that someone needs.
type Need struct {
	Source   track.Source `json:"source"`
	Encoding int          `json:"encoding"` // its place among the track's, from 0
	// CoverOnly says that nobody watches it but in a stall of the large one.
	CoverOnly bool `json:"cover_only,omitempty"`
	// HalfSize says that every viewer of a large camera has said so in their View.
	HalfSize bool `json:"half_size,omitempty"`
}

// ListNeeds returns the members of a set.
func ListNeeds(needs track.Needs) (list []Need) {
	for _, source := range track.Publishable {
		for rank := range track.MaxEncodings {
			if needs.Has(source, rank) {
				list = append(list, Need{Source: source, Encoding: rank, CoverOnly: source == track.Camera && rank > 0 && needs&track.CoverOnly != 0})
			}
		}
	}
	return list
}

// SetOfNeeds undoes ListNeeds. It leaves out what only a newer relay knows.
func SetOfNeeds(list []Need) (needs track.Needs) {
	for _, need := range list {
		if need.Source.Known() && need.Encoding >= 0 && need.Encoding < track.MaxEncodings {
			needs = needs.With(need.Source, need.Encoding)
		}
		if need.CoverOnly {
			needs |= track.CoverOnly
		}
	}
	return needs
}

// Track says where an offer carries one of another member's tracks.
type Track struct {
	Member    string       `json:"member"`
	ID        track.Source `json:"id"` // the source under which it is published
	Codec     track.Codec  `json:"codec"`
	Encodings []Encoding   `json:"encodings"` // the largest first
}

// Encoding is one m-line.
type Encoding struct {
	Mid  string `json:"mid"`
	SSRC uint32 `json:"ssrc,omitempty"`
	RTX  uint32 `json:"rtx_ssrc,omitempty"`
}

// View says how large a client shows a track.
type View struct {
	Member string       `json:"member"`
	Track  track.Source `json:"track"`
	Size   track.Size   `json:"size"`
	// Cover asks for the small encoding beside a large one. Only an adaptive client gets it.
	Cover bool `json:"cover,omitempty"`
	// HalfSize says that a large camera is shown at 640 by 360 pixels or less.
	HalfSize bool `json:"half_size,omitempty"`
	// BufferMS is how long a client with Features.PlayoutDelay wants a video's frames held.
	BufferMS uint16 `json:"buffer_ms,omitempty"`
}

// MaxViews is many times the tracks of a full room, since a list may still name members who have left.
const MaxViews = 256

func checkViews(views []View) error {
	if len(views) > MaxViews {
		return fmt.Errorf("a view message has at most %d views", MaxViews)
	}
	for _, v := range views {
		if v.Member == "" || v.Track == "" {
			return fmt.Errorf("a view needs the fields %q and %q", "member", "track")
		} else if v.Size != track.Off && v.Size != track.Small && v.Size != track.Large {
			return fmt.Errorf("a view's size is off, small or large, not %.20q", v.Size)
		}
	}
	return nil
}

// TrackStatus is one of a person's tracks in a roster.
type TrackStatus struct {
	ID      track.Source `json:"id"`
	Source  track.Source `json:"source"` // what it shows now
	Sending bool         `json:"sending"`
}

// TrackStatuses is a list of them. It is no slice, so that a Person can be compared with ==.
type TrackStatuses struct {
	list  [len(track.Publishable)]TrackStatus
	count int
}

// NewTrackStatuses returns the list of these.
func NewTrackStatuses(statuses ...TrackStatus) (t TrackStatuses) {
	t.count = copy(t.list[:], statuses)
	return t
}

// All returns the list's items.
func (t TrackStatuses) All() []TrackStatus { return t.list[:t.count] }

// MarshalJSON writes an array.
func (t TrackStatuses) MarshalJSON() ([]byte, error) { return json.Marshal(t.All()) }

// UnmarshalJSON reads an array, less the tracks that only a newer relay knows.
func (t *TrackStatuses) UnmarshalJSON(data []byte) error {
	var all []TrackStatus
	err := json.Unmarshal(data, &all)
	*t = NewTrackStatuses(slices.DeleteFunc(all, func(s TrackStatus) bool { return !s.ID.Known() })...)
	return err
}
