// Package compat numbers what all the relays of a cluster can do. See docs/upgrading.md.
//
// A feature that an older relay would ignore or misread is refused until the cluster's version has it.
// If a room's record shows the feature, add it to the list in room/features.go. Otherwise call Store.Require before using it.
package compat

import "fmt"

// Version is that of a cluster. It is also the "v" of the stored records that an older program must not read.
type Version int

const (
	// Oldest is that of the releases before cluster versions. Their records are still read, and a plain room is still written in it.
	Oldest Version = 1
	// Floor is the lowest in which this program serves, so no Feature up to it needs a check. A node raises an older store to it.
	Floor Version = 3
	// Newest is the highest that this program has. It rises by one in each release that adds a Feature.
	Newest Version = 4
)

// Feature needs every relay to have a version.
type Feature struct {
	Name  string // as the subject of a sentence, such as "recording"
	Since Version
}

// Error refuses a feature, or a change of the version.
type Error string

func (e Error) Error() string { return string(e) }

// Check returns an Error unless a cluster of that version has the feature.
func (f Feature) Check(cluster Version) error {
	if cluster >= f.Since {
		return nil
	}
	return Error(fmt.Sprintf("%s needs cluster version %[2]d, and this cluster has %[3]d: "+
		"upgrade every node, and then run `brightrelay relays raise-version %[2]d`", f.Name, f.Since, cluster))
}
