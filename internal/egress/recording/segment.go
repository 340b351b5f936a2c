// Package recording writes a lesson's tracks to an archive without decoding them, and makes one playable file of them.
//
// One recorder's stay in a lesson is a session, with a folder of its own. It holds each track as short WebM segments, and
// notes of who was sending what. A segment's name says where it lies on the clock, so the Manifest is
// worked out from a listing and the notes, and cannot disagree with what is there. See journal/recording.md.
package recording

import (
	"fmt"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Format is what a decoder is set up for. Audio has no size.
type Format struct {
	Codec  track.Codec `json:"codec"`
	Width  int         `json:"width,omitempty"`
	Height int         `json:"height,omitempty"`
}

// Span is a stretch of time in milliseconds: in a Recording from its Start, and elsewhere from 1970.
type Span struct {
	From  int64 `json:"from_ms"`
	Until int64 `json:"until_ms"`
}

// Segment is one file of one track. The times inside it count from its From.
type Segment struct {
	File string `json:"file"`
	Span
	Format
	// Key says that it can be decoded without the segment before it.
	Key bool `json:"key"`
	// Follows says that no frame is missing between that segment and this one.
	Follows bool `json:"follows"`

	number int // within its session and track
}

// trackID names a track across sessions.
type trackID struct {
	member string
	source track.Source
}

// segmentLayout is the number, the start, the length, the codec and size, and Key and Follows as 0 or 1.
const segmentLayout = "%06d_%d_%dms_%s_%dx%d_k%df%d.webm"

func (s *Segment) name(session string, id trackID) string {
	bit := map[bool]int{true: 1}
	return session + archive.Escape(id.member) + "/" + string(id.source) + "/" +
		fmt.Sprintf(segmentLayout, s.number, s.From, s.Until-s.From, s.Codec, s.Width, s.Height, bit[s.Key], bit[s.Follows])
}

// parseSegment reads a name in a session's folder.
func parseSegment(session, name string) (id trackID, s Segment, ok bool) {
	parts := strings.Split(strings.TrimPrefix(name, session), "/")
	if len(parts) != 3 {
		return id, s, false
	}
	var key, follows int
	spaced := strings.NewReplacer("_", " ", "%06d", "%d")
	_, err := fmt.Sscanf(strings.ReplaceAll(parts[2], "_", " "), spaced.Replace(segmentLayout),
		&s.number, &s.From, &s.Until, &s.Codec, &s.Width, &s.Height, &key, &follows)
	s.File, s.Until, s.Key, s.Follows = name, s.From+s.Until, key == 1, follows == 1
	id = trackID{archive.Unescape(parts[0]), track.Source(parts[1])}
	return id, s, err == nil && id.source.Known() && s.name(session, id) == name
}

// notesVersion rises if an older reader would misread a session.
const notesVersion = 1

// notes is a numbered JSON file in a session's folder.
type notes struct {
	Version     int               `json:"version"`
	States      []state           `json:"states"`
	Corrections []trackCorrection `json:"corrections,omitempty"`
	// Provisional corrections hold only in a session's last notes.
	Provisional []trackCorrection `json:"provisional,omitempty"`
	LostScreens []lostScreen      `json:"lost_screens,omitempty"`
}

// Correction says that the frames within a Span belong later than they are stored, though not past its end.
type Correction struct {
	Span
	LaterMS int64 `json:"later_ms"`
}

func (c Correction) apply(at int64) int64 {
	if c.From < at && at < c.Until {
		return min(at+c.LaterMS, c.Until)
	}
	return at
}

type trackCorrection struct {
	Member string       `json:"member"`
	Source track.Source `json:"source"`
	Correction
	Origin int64 `json:"origin_ms,omitempty"` // see successor.go
}

// state is what the recorder knew from one moment on. A session's last one marks its end.
type state struct {
	At        int64    `json:"at_ms"`
	Connected bool     `json:"connected"`
	People    []person `json:"people"`
	Paused    bool     `json:"paused,omitempty"` // the recorder's process did not run

	// unsure says that the archive lacks the notes that came next, if there were any.
	unsure bool
}

type person struct {
	Member  string         `json:"member"`
	Name    string         `json:"name"`
	Role    room.Role      `json:"role,omitempty"` // version 0.6 noted none
	Sending []track.Source `json:"sending"`
	// Unheard, unless zero, is when the relay had its last packet of one who may have gone.
	Unheard int64 `json:"unheard_since_ms,omitempty"`
	// Since, unless zero, is from when the states before left out one who has proved to be there: see session.vouch.
	Since int64 `json:"since_ms,omitempty"`
}

func (s *state) find(member string) (person, bool) {
	if i := slices.IndexFunc(s.People, func(p person) bool { return p.Member == member }); i >= 0 {
		return s.People[i], true
	}
	return person{}, false
}

func (s *state) sends(id trackID) bool {
	p, _ := s.find(id.member)
	return slices.Contains(p.Sending, id.source)
}
