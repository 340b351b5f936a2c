package member

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/platform/gctune"
)

func TestOnlyARushBuysMoreHeadroom(t *testing.T) {
	for allocated, want := range map[uint64]int{0: 100, 20 << 20: 100, 150 << 20: 200, 2 << 30: 400} {
		if got := gcPercent(gctune.Heap{Allocated: allocated, Scanned: 400 << 20, Live: 500 << 20}); got != want {
			t.Errorf("at %d bytes a second: %d%%, want %d%%", allocated, got, want)
		}
	}
}
