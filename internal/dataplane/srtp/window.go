package srtp

import "github.com/brightbay/brightrelay/internal/dataplane/wire"

// windowSize is how far behind a packet may be, as in Chromium.
const windowSize = 1024

// window remembers which recent indexes have been seen.
type window struct {
	started bool
	highest uint64
	seen    [windowSize / 64]uint64
}

// nearestIndex extends a sequence number to the index closest to the highest.
func (w *window) nearestIndex(seq uint16) uint64 {
	index := wire.Extend(int64(w.highest), seq)
	if !w.started || index < 0 {
		return uint64(seq)
	}
	return uint64(index)
}

// add records an index, and reports whether it was new and inside the window.
func (w *window) add(index uint64) bool {
	word, bit := w.slot(index)
	switch {
	case !w.started || index >= w.highest+windowSize:
		*w = window{started: true, highest: index}
	case index > w.highest:
		for skipped := w.highest + 1; skipped < index; skipped++ {
			word, bit := w.slot(skipped)
			*word &^= bit
		}
		w.highest = index
	case w.highest-index >= windowSize || *word&bit != 0:
		return false
	}
	*word |= bit
	return true
}

func (w *window) slot(index uint64) (word *uint64, bit uint64) {
	return &w.seen[index%windowSize/64], 1 << (index % 64)
}
