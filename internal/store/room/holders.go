package room

import (
	"cmp"
	"fmt"
	"slices"
)

// HolderKind says what a Holder is.
type HolderKind string

// An archive that has both reports and recordings is two holders, since nodes and recorders may have different keys.
const (
	RelayDisk         HolderKind = "relay"
	RecorderSpool     HolderKind = "recorder"
	ReportsArchive    HolderKind = "reports"
	RecordingsArchive HolderKind = "recordings"
)

// Archive returns the kind of archive to which a holder's files go.
func (k HolderKind) Archive() HolderKind {
	if k == RecorderSpool || k == RecordingsArchive {
		return RecordingsArchive
	}
	return ReportsArchive
}

// Holder is a disk or an archive that may have any room's files. It registers before it keeps one, and no timer removes it.
type Holder struct {
	ID   string     `json:"id"`
	Kind HolderKind `json:"kind"`
	// Host and Place tell an operator where it is. An archive has no Host.
	Host  string `json:"host,omitempty"`
	Place string `json:"place"`
	// Cursor says that it has applied every job up to that number.
	Cursor JobNumber `json:"cursor"`
	// Spooled says that a recorder's files do not reach the archive.
	Spooled bool `json:"spooled,omitempty"`
	// Failure is why it could not apply the next.
	Failure string `json:"failure,omitempty"`
}

// Owes reports whether a job waits for the holder.
func (h Holder) Owes(j Job) bool {
	return h.Cursor < j.Number && (!j.Reports || h.Kind.Archive() == ReportsArchive)
}

// Validate is for one from a backup or a recorder.
func (h Holder) Validate() error {
	if !slices.Contains([]HolderKind{RelayDisk, RecorderSpool, ReportsArchive, RecordingsArchive}, h.Kind) {
		return &FieldError{"kind", `must be "relay", "recorder", "reports" or "recordings"`}
	} else if h.Place == "" || len(h.Place) > MaxLocation || len(h.Host) > MaxLocation {
		return &FieldError{"place", fmt.Sprintf("must have 1 to %d bytes, and host no more", MaxLocation)}
	}
	return cmp.Or(ValidateID("id", h.ID), Progress{Cursor: h.Cursor, Failure: h.Failure}.Validate())
}

// Work is what one holder has yet to apply.
type Work struct {
	Cursor JobNumber `json:"cursor"`
	// Jobs are those after Cursor, in order. More says that others follow.
	Jobs    Jobs       `json:"jobs"`
	More    bool       `json:"more,omitempty"`
	Counter JobCounter `json:"counter"`
	// Revision is that of the holder's record, and Failure is in it.
	Revision int64  `json:"revision"`
	Failure  string `json:"failure,omitempty"`
}

// Progress answers Work. It counts only if the record still has that Revision, since the cursor may have been set back meanwhile.
type Progress struct {
	Revision int64     `json:"revision"`
	Cursor   JobNumber `json:"cursor"`
	Failure  string    `json:"failure,omitempty"`
}

// MaxFailure bounds a holder's, in bytes.
const MaxFailure = 1000

// Validate is for one from a recorder.
func (p Progress) Validate() error {
	if p.Cursor < 0 || p.Cursor > MaxJobNumber {
		return &FieldError{"cursor", "must be 0, or the number of an erasure"}
	} else if len(p.Failure) > MaxFailure {
		return &FieldError{"failure", fmt.Sprintf("must have up to %d bytes", MaxFailure)}
	}
	return nil
}
