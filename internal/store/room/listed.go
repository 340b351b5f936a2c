package room

import (
	"cmp"
	"errors"
	"strings"
	"time"
)

// Erasure says that a room's reports up to a time must go. It is kept for the relays that were away.
type Erasure struct {
	Room string    `json:"room"`
	At   time.Time `json:"at"`
}

// Validate is for one from a backup.
func (e Erasure) Validate() error {
	if e.Room == "" || e.At.UnixMilli() <= 0 {
		return errors.New("it needs a room and a time")
	}
	return nil
}

// MaxLocation bounds an archive's, in bytes.
const MaxLocation = 4096

// Archive is one use of a location, as version 0.6 listed it.
type Archive struct {
	Location string `json:"location"`
	// Server is a bucket's.
	Server string `json:"server,omitempty"`
	// ID is that of the marker that was there, if it is known.
	ID string `json:"id,omitempty"`
	// Reports says that the user was a node.
	Reports bool `json:"reports,omitempty"`
	// Only nodes of that version read these.
	Stamp    string `json:"stamp,omitempty"`
	Heir     string `json:"heir,omitempty"`
	Restored bool   `json:"restored,omitempty"`
}

// Kind is that of its holder.
func (a Archive) Kind() HolderKind {
	if a.Reports {
		return ReportsArchive
	}
	return RecordingsArchive
}

// VolumeID is empty for a bucket, of which a location has only one.
func (a Archive) VolumeID() string {
	if strings.Contains(a.Location, "://") {
		return ""
	}
	return a.ID
}

// Place adds a bucket's server to the location.
func (a Archive) Place() string {
	if a.Server == "" {
		return a.Location
	}
	return a.Location + " at " + a.Server
}

// IsAt takes a holder's place, which names no server if that is Amazon's.
func (a Archive) IsAt(place string) bool {
	return place == a.Place() || place == a.Location && a.Server == "https://s3.amazonaws.com"
}

// Validate is for one from a backup or a recorder.
func (a Archive) Validate() error {
	if a.Location == "" || len(a.Location) > MaxLocation || len(a.Server) > MaxLocation || len(a.Heir) > MaxLocation || !IsArchiveID(cmp.Or(a.ID, "0")) || !IsArchiveID(cmp.Or(a.Stamp, "0")) {
		return errors.New("it needs a location, and any ID or stamp must be hexadecimal")
	}
	return nil
}
