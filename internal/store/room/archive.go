package room

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// ArchiveMoves is the feature of changing an ArchiveName. An older node or recorder would go on writing to the former archive.
var ArchiveMoves = compat.Feature{Name: "a move of the archive", Since: 4}

// ArchiveKinds each have one archive, usually the same.
var ArchiveKinds = []HolderKind{ReportsArchive, RecordingsArchive}

// MaxCopied bounds ArchiveName.Copied.
const MaxCopied = 64

// ArchiveName says which archive is the cluster's: the one that has a marker with this ID. See journal/one-archive.md.
type ArchiveName struct {
	Kind HolderKind `json:"kind"`
	ID   string     `json:"id"`
	// Location is where it was when it was named. It gives no process the right to use that, since a store may be a trial's copy.
	Location string `json:"location"`
	// Moving says that the former archive may still have files that this one lacks.
	Moving bool `json:"moving,omitempty"`
	// Copied has the IDs of the places whose files a move has brought here.
	Copied []string `json:"copied,omitempty"`
}

var archiveID = regexp.MustCompile(`^[0-9a-f]{1,64}$`)

// IsArchiveID reports whether a marker or a place could have an ID.
func IsArchiveID(id string) bool { return archiveID.MatchString(id) }

// Validate is for one from a backup, a recorder or a move.
func (n ArchiveName) Validate() error {
	if !IsArchiveID(n.ID) {
		return &FieldError{"id", "must have 1 to 64 hexadecimal digits"}
	}
	return n.ValidateOffer()
}

// ValidateOffer lets the ID be empty.
func (n ArchiveName) ValidateOffer() error {
	switch {
	case !slices.Contains(ArchiveKinds, n.Kind):
		return &FieldError{"kind", `must be "reports" or "recordings"`}
	case n.ID != "" && !IsArchiveID(n.ID):
		return &FieldError{"id", "must have up to 64 hexadecimal digits"}
	case n.Location == "" || len(n.Location) > MaxLocation:
		return &FieldError{"location", fmt.Sprintf("must have 1 to %d bytes", MaxLocation)}
	case len(n.Copied) > MaxCopied || slices.ContainsFunc(n.Copied, func(id string) bool { return !IsArchiveID(id) }):
		return &FieldError{"copied", fmt.Sprintf("must have up to %d IDs", MaxCopied)}
	}
	return nil
}

// ArchiveAnswer is the store's, to a process that has offered its archive.
type ArchiveAnswer struct {
	// Name is zero if there is none yet, and the offer had no ID.
	Name ArchiveName `json:"name,omitzero"`
	// Used then says that the location has had an archive, so an unmarked directory there is a mount point.
	Used bool `json:"used,omitempty"`
}

// HolderID is that of a place of this kind.
func (k HolderKind) HolderID(place string) string { return string(k) + "-" + place }

// PlaceID undoes HolderID, for a holder that is an archive.
func (h Holder) PlaceID() (id string, ok bool) {
	id, ok = strings.CutPrefix(h.ID, h.Kind.HolderID(""))
	return id, ok && h.Kind == h.Kind.Archive() && IsArchiveID(id)
}

// HasCopied reports whether a holder is one of the places in Copied.
func (n ArchiveName) HasCopied(h Holder) bool {
	return slices.ContainsFunc(n.Copied, func(place string) bool { return h.Kind.HolderID(place) == h.ID })
}
