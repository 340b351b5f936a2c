package member

import (
	"errors"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

// bootstrapTerm is the term of a cluster that has never had a leader.
const bootstrapTerm = 1

// decision says how a member starts.
type decision struct {
	// donor is the member to copy, which may be this one. Empty means a new cluster.
	donor string
	// live says that the donor is in a quorum, and must prove it with a write.
	live bool
	// term is the least in which the member may take part.
	term uint64
}

var errElecting = errors.New("waiting for the other members to elect a leader")

func quorumOf(members int) int { return members/2 + 1 }

// decide picks a state that holds every acknowledged write, even if one disk is old, empty or
// of another store, or says why there is none yet. answers includes this member's own.
func decide(self string, members []string, answers map[string]status) (decision, error) {
	running := map[uint64]int{} // by cluster
	for _, name := range members {
		switch s := answers[name]; {
		case s.Serving:
			return decision{donor: name, live: true}, nil
		case s.Running:
			running[s.Store.Cluster]++
		}
	}
	for _, count := range running {
		if count >= quorumOf(len(members)) {
			return decision{}, errElecting
		}
	}
	return decideByDisks(self, members, answers)
}

// decideByDisks is for when no member that answers has a leader. Every member must answer: an absent one
// may hold all that was acknowledged, or be a paused leader that counts on what a disk here has forgotten.
func decideByDisks(self string, members []string, answers map[string]status) (decision, error) {
	absent := slices.DeleteFunc(slices.Clone(members), func(name string) bool { _, answered := answers[name]; return answered })
	if len(absent) > 0 {
		return decision{}, fmt.Errorf("waiting for %v, to compare disks, since no member has a leader: if that machine is lost, start an empty one in its place", absent)
	}
	if !slices.ContainsFunc(members, func(name string) bool { return answers[name].Term > bootstrapTerm || answers[name].Damaged }) {
		return found(self, members, answers)
	}
	d, err := compareDisks(self, members, answers, quorumOf(len(members)))
	if i := slices.IndexFunc(members, func(name string) bool { return answers[name].NoAccess }); err != nil && i >= 0 {
		err = fmt.Errorf("waiting for %s: %w", members[i], disk.ErrNoAccess)
	}
	return d, err
}

// found has one member found the store and the others copy it, so that all have the same identity.
// That is the first whose disk takes writes. As that can change, each yields to one that has said that it will.
func found(self string, members []string, answers map[string]status) (decision, error) {
	if begun := slices.IndexFunc(members, func(name string) bool { return !answers[name].IsBlank() }); begun >= 0 {
		return decision{donor: members[begun], term: bootstrapTerm}, nil
	}
	founder := slices.IndexFunc(members, func(name string) bool { return name != self && answers[name].Founding })
	if founder < 0 {
		founder = slices.IndexFunc(members, func(name string) bool { return name == self || !answers[name].Unwritable })
	}
	if members[founder] != self {
		return decision{}, fmt.Errorf("waiting for %s to found the store", members[founder])
	}
	return decision{}, nil
}

// compareDisks picks the most complete disk of the store that a quorum of the disks belongs to.
func compareDisks(self string, members []string, answers map[string]status, quorum int) (decision, error) {
	var d decision
	var blank, fitting int
	for _, s := range answers {
		if !s.IsBlank() && !s.Misfit {
			fitting++
		}
	}
	for _, name := range members {
		found := answers[name].State
		if found.IsBlank() {
			blank++
			continue
		}
		if found.Misfit && fitting >= quorum { // its list of members is damaged, or of another store
			continue
		}
		var covered int
		var term uint64
		for _, other := range answers {
			if !other.IsBlank() && other.Store.MayPrecede(found.Store) && other.Last.Compare(found.Last) <= 0 {
				covered, term = covered+1, max(term, other.Term)
			}
		}
		if order := found.Last.Compare(answers[d.donor].Last); covered >= quorum && (order > 0 || order == 0 && name == self) {
			d = decision{donor: name, term: term + 1}
		}
	}
	if d.donor == "" {
		return d, fmt.Errorf("%d of %d disks are empty or damaged, and no %d are of one store, so acknowledged changes may be lost: "+
			"restore from a backup, or from a surviving disk", blank, len(members), quorum)
	}
	for _, name := range members {
		if answers[name].Store.IsLaterThan(answers[d.donor].Store) {
			return decision{}, fmt.Errorf("most disks are of an earlier store than the disk of %[1]s: restore from that disk, "+
				"or empty it to go on with the earlier store", name)
		}
	}
	if !isBorneOut(d.donor, answers, quorum) {
		return decision{}, fmt.Errorf("the disk of %s has changes that the others lack, and nothing shows that they are of one store: "+
			"empty that disk if it is from before a rebuild, or else restore from it", d.donor)
	}
	return d, nil
}

// isBorneOut keeps the disk of another store from winning where no disk has a label. It must share a mark with enough
// others, or they must hold what it has committed. If neither, it is as likely a stranger as that another disk is old.
func isBorneOut(donor string, answers map[string]status, quorum int) bool {
	found := answers[donor]
	if found.Store.Label.ID != "" {
		return true
	}
	witnesses := 0
	for _, other := range answers {
		if !other.IsBlank() && (other.Unused || other.Store.SharesMark(found.Store) || other.Last.Compare(found.Committed) >= 0) {
			witnesses++
		}
	}
	return witnesses >= quorum
}
