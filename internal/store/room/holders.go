package room

import (
	"cmp"
	"errors"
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
	// Cursor says that it has applied every job up to that number. If Seen is higher, it has applied those up to that too, but for the Failed.
	Cursor JobNumber `json:"cursor"`
	Seen   JobNumber `json:"seen,omitempty"`
	Failed JobRanges `json:"failed,omitempty"`
	// Turn is the last of those that it has tried again.
	Turn JobNumber `json:"turn,omitempty"`
	// Spooled says that a recorder's files do not reach the archive.
	Spooled bool `json:"spooled,omitempty"`
	// Failure is why it could not apply one.
	Failure string `json:"failure,omitempty"`
	// Generation rises on a disk that is in use, and then in the store. It is zero for an archive, and for a disk of release 0.7.
	Generation Millis `json:"generation,omitempty"`
}

// ErrClone is for a disk whose generation is below the store's. It is a clone or a snapshot, so another disk with its ID may have more.
var ErrClone = errors.New("this disk is an earlier copy of the holder whose ID it has")

// HasPassed reports whether a disk with some generation is such a copy.
func (h Holder) HasPassed(generation Millis) bool {
	return generation != 0 && generation < h.Generation
}

// SpoolMarker is an archive's evidence that a store has listed a spool.
type SpoolMarker struct {
	ID         string `json:"id"`
	Generation Millis `json:"generation"`
}

// Validate is for one from a recorder.
func (m SpoolMarker) Validate() error { return ValidateID("id", m.ID) }

// Holder stands for the spool in a store that has lost its record.
func (m SpoolMarker) Holder() Holder {
	return Holder{ID: m.ID, Kind: RecorderSpool, Place: "a spool that has served this archive, and that the store had no record of", Generation: m.Generation}
}

// UnknownHolders stands for the disks that began to keep files after a restored backup or snapshot was made. Only the operator forgets it.
var UnknownHolders = Holder{
	ID: "unknown-holders", Kind: RelayDisk,
	Place: "any disk that the restored store may not list: once every disk of a recorder or a relay is in use again or wiped, run `brightrelay holders forget unknown-holders`",
}

// Owes reports whether a job waits for the holder.
func (h Holder) Owes(j Job) bool {
	return (max(h.Cursor, h.Seen) < j.Number || h.Failed.has(j.Number)) && (!j.Reports || h.Kind.Archive() == ReportsArchive)
}

// Progress has no Revision.
func (h Holder) Progress() Progress {
	return Progress{Cursor: h.Cursor, Seen: h.Seen, Failed: h.Failed, Turn: h.Turn, Failure: h.Failure}
}

// With returns the holder with other progress.
func (h Holder) With(p Progress) Holder {
	h.Cursor, h.Seen, h.Failed, h.Turn, h.Failure = p.Cursor, p.Seen, p.Failed, p.Turn, p.Failure
	return h
}

// Owing returns the holder as owing all that some other progress leaves, too.
func (h Holder) Owing(other Progress) Holder {
	p := h.Progress()
	p.Inherit(other)
	return h.With(p)
}

// SetBack returns the holder as owing every job after a number.
func (h Holder) SetBack(to JobNumber) Holder { return h.Owing(Progress{Cursor: to}) }

// Plain returns the holder as it is shown and backed up: owing every job after its cursor, and with no generation.
func (h Holder) Plain() Holder {
	h.Generation = 0
	return h.With(Progress{Cursor: h.Cursor, Failure: h.Failure})
}

// Inherits reports whether the holder may have got files from one that is forgotten, and which names an heir or none.
func (h Holder) Inherits(gone Holder, heir string) bool {
	return h.ID != gone.ID && gone.ID != UnknownHolders.ID && (h.ID == heir || h.Kind == gone.Kind.Archive() && gone.Kind != h.Kind)
}

// Copy says how far to trust a spool that has taken over another's folder. On another machine, a volume's image looks like the volume.
type Copy string

const (
	// OwnFolder is on the same machine.
	OwnFolder Copy = ""
	// MovedFolder has come from another, with files.
	MovedFolder Copy = "moved"
	// EmptyFolder has come with none, as an autoscaler's image does.
	EmptyFolder Copy = "empty"
)

// Validate is for one from a backup or a recorder.
func (h Holder) Validate() error {
	if !slices.Contains([]HolderKind{RelayDisk, RecorderSpool, ReportsArchive, RecordingsArchive}, h.Kind) {
		return &FieldError{"kind", `must be "relay", "recorder", "reports" or "recordings"`}
	} else if h.Place == "" || len(h.Place) > MaxLocation || len(h.Host) > MaxLocation {
		return &FieldError{"place", fmt.Sprintf("must have 1 to %d bytes, and host no more", MaxLocation)}
	}
	return cmp.Or(ValidateID("id", h.ID), h.Progress().Validate())
}

// Work is what one holder has yet to apply.
type Work struct {
	Cursor JobNumber `json:"cursor"`
	// Jobs are those after Cursor, in order. More says that others follow.
	Jobs    Jobs       `json:"jobs"`
	More    bool       `json:"more,omitempty"`
	Counter JobCounter `json:"counter"`
	// Revision is that of the holder's record, and Failure and Generation are in it.
	Revision   int64  `json:"revision"`
	Failure    string `json:"failure,omitempty"`
	Generation Millis `json:"generation,omitempty"`
	// Owed is nil from a node of release 0.7, which takes no Seen or Failed.
	Owed *Owed `json:"owed,omitempty"`
}

// Progress is the holder's, as the store has it.
func (w Work) Progress() Progress {
	p := Progress{Revision: w.Revision, Cursor: w.Cursor, Failure: w.Failure}
	if w.Owed != nil {
		p.Turn = w.Owed.Turn
		p.set(max(w.Cursor, w.Owed.Seen), w.Owed.Failed)
	}
	return p
}

// Next returns what the holder should try.
func (w Work) Next() Owed { return *cmp.Or(w.Owed, &Owed{Unseen: JobPage{w.Jobs, w.More}}) }
