package disk

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
)

// replay reads lessons with keys changed. One that is changed to nothing is left out.
func replay(change func(transaction, op int, key string) string) *history {
	h := newHistory()
	for i, keys := range disktest.Lessons {
		for j, key := range keys {
			key, deletes := strings.CutPrefix(key, "-")
			if key = change(i, j, key); key != "" {
				h.note(int64(i+1), key, deletes)
			}
		}
	}
	return h
}

func TestEveryFlippedBitInTheKeyOfADeletionIsFound(t *testing.T) {
	if bad := replay(func(_, _ int, key string) string { return key }).falseDeletions(0); bad != nil {
		t.Fatalf("%v count as damaged", bad)
	}
	for i, keys := range disktest.Lessons {
		for j, deleted := range keys {
			for bit := 0; deleted[0] == '-' && bit < 8*len(deleted[1:]); bit++ {
				flipped := []byte(deleted[1:])
				flipped[bit/8] ^= 1 << (bit % 8)
				h := replay(func(transaction, op int, key string) string {
					if transaction == i && op == j {
						return string(flipped)
					}
					return key
				})
				if h.falseDeletions(0) == nil {
					t.Errorf("%s passes as %q", deleted, flipped)
				}
			}
		}
	}
}

func TestACompactionThatWasCutShortIsNoDamage(t *testing.T) {
	for cut := range 30 {
		var seen int
		h := replay(func(_, _ int, key string) string {
			if seen++; seen <= cut {
				return ""
			}
			return key
		})
		if bad := h.falseDeletions(int64(len(disktest.Lessons))); bad != nil {
			t.Errorf("without the first %d records, %v count as damaged", cut, bad)
		}
	}
}
