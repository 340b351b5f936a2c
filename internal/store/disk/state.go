package disk

import (
	"cmp"
)

// Position is the end of a raft log. Term is zero on an empty or damaged disk.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs as raft does, by how up to date they are.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// State is what decides which disk to start from.
type State struct {
	Store   Identity `json:"store"`
	Last    Position `json:"last"`
	Term    uint64   `json:"term"` // the highest in which the member took part
	Damaged bool     `json:"damaged,omitempty"`
	// NoAccess says that it counts as damaged only because the member may not read it.
	NoAccess bool `json:"no_access,omitempty"`
	// Committed is on a quorum of its store's disks.
	Committed Position `json:"committed,omitzero"`
	// Unused says that its log is whole, and holds no call.
	Unused bool `json:"unused,omitempty"`
	// Misfit says that it lists other members than are configured.
	Misfit bool `json:"misfit,omitempty"`
	// Members is how many it lists.
	Members int `json:"-"`
}

// IsBlank reports whether the disk is empty, or counts as that.
func (d State) IsBlank() bool { return d.Last.Term == 0 }
