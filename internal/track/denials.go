package track

import "time"

// Denials counts, in the order of Sources, how often a member has lost or regained the permission for each. The source must be off
// at both. Unlike the permission itself, a count still shows a mute to a client that was away until after it was lifted.
type Denials [3]uint32

// DenialsAt is the least that a count is after a loss at that time. So a count dates the last loss, and passes those that a store has lost.
func DenialsAt(at time.Time) Denials {
	seconds := uint32(at.Unix())
	return Denials{seconds, seconds, seconds}
}

// Plus counts one more for each source of a set.
func (d Denials) Plus(denied SourceSet) Denials {
	for i, source := range Sources {
		if denied.Has(source) {
			d[i]++
		}
	}
	return d
}

// Above returns the sources whose counts are higher than the other's.
func (d Denials) Above(other Denials) (set SourceSet) {
	for i, source := range Sources {
		if d[i] > other[i] {
			set |= SetOf(source)
		}
	}
	return set
}

// RaisedTo takes the other's counts of some sources, where they are higher.
func (d Denials) RaisedTo(other Denials, of SourceSet) Denials {
	for i, source := range Sources {
		if of.Has(source) {
			d[i] = max(d[i], other[i])
		}
	}
	return d
}

// Unlocks has, in the order of Sources, when a member last regained the permission for each, in Unix milliseconds.
type Unlocks [3]int64

// With dates some sources anew. No date goes back.
func (u Unlocks) With(regained SourceSet, at time.Time) Unlocks {
	for i, source := range Sources {
		if regained.Has(source) {
			u[i] = max(u[i], at.UnixMilli())
		}
	}
	return u
}

// After returns the sources that were regained after a time.
func (u Unlocks) After(at time.Time) (set SourceSet) {
	for i, source := range Sources {
		if u[i] > at.UnixMilli() {
			set |= SetOf(source)
		}
	}
	return set
}
