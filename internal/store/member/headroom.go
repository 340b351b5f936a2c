package member

import "github.com/brightbay/brightrelay/internal/platform/gctune"

const (
	// scanBudget, in bytes a second, is about a tenth of a core.
	scanBudget = 50 << 20
	// usualPercent is Go's default. At mostPercent, a store of 300,000 rooms takes 2 GB.
	usualPercent, mostPercent = 100, 400
)

// gcPercent makes collections rare during a rush. etcd's index is all pointers, and
// the one goroutine that applies every write is made to help with scanning it.
func gcPercent(heap gctune.Heap) int {
	return max(heap.Percent(heap.Needs(scanBudget), mostPercent)/usualPercent, 1) * usualPercent
}
