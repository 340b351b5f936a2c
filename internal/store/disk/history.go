package disk

import (
	"hash/maphash"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// history finds a changed key in a deletion, which has no value to hold a checksum. A true deletion
// ends a record that exists, comes with the write that layout names, and shares its key with no other of its transaction.
type history struct {
	seed maphash.Seed
	live map[uint64]struct{} // by the key's hash, to save memory

	revision int64          // of the transaction that is being read
	written  map[string]int // by it
	deleted  []string
	faults   []fault
}

// fault is a deletion that cannot be true, unless compaction has taken what would bear it out.
type fault struct {
	key      string
	revision int64
	certain  bool
}

func newHistory() *history {
	return &history{seed: maphash.MakeSeed(), live: map[uint64]struct{}{}, written: map[string]int{}}
}

// note takes the records in the order of their revisions.
func (h *history) note(revision int64, key string, isDeletion bool) {
	if revision != h.revision {
		h.endTransaction()
		h.revision = revision
	}
	h.written[key]++
	hash := maphash.String(h.seed, key)
	if !isDeletion {
		h.live[hash] = struct{}{}
		return
	}
	if _, exists := h.live[hash]; !exists {
		h.faults = append(h.faults, fault{key, revision, false})
	}
	delete(h.live, hash)
	h.deleted = append(h.deleted, key)
}

func (h *history) endTransaction() {
	for _, key := range h.deleted {
		if with := layout.WrittenWithDeletionOf(key); with != "" && h.written[with] == 0 {
			// A fence is written after its deletion, and compaction goes in order.
			h.faults = append(h.faults, fault{key, h.revision, layout.IsMark(with)})
		} else if h.written[key] > 1 {
			h.faults = append(h.faults, fault{key, h.revision, true})
		}
	}
	h.deleted = h.deleted[:0]
	clear(h.written)
}

// falseDeletions returns their keys, once all records are noted.
func (h *history) falseDeletions(compacted int64) (keys []string) {
	h.endTransaction()
	for _, f := range h.faults {
		if f.certain || f.revision > compacted {
			keys = append(keys, f.key)
		}
	}
	return slices.Compact(keys)
}
