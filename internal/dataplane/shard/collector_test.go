package shard

import "testing"

func TestOnlyAHeapThatIsSmallOrCostlyToCollectGetsMoreHeadroom(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		perSecond, scanned, history, live uint64
		want                              int
	}{
		"before the first collection": {0, 0, 0, 0, mostPercent},
		"a small relay in a rush":     {100 * mb, 4 * mb, 8 * mb, 15 * mb, mostPercent},
		"a small relay, at rest":      {mb, 12 * mb, 15 * mb, 32 * mb, 200},
		"a full relay":                {10 * mb, 80 * mb, 100 * mb, 310 * mb, leanPercent},
		"a relay in a rush of joins":  {150 * mb, 80 * mb, 65 * mb, 280 * mb, leanPercent},
		"a large, quiet store":        {2 * mb, 600 * mb, 0, 900 * mb, leanPercent},
		"a busy store beside a relay": {150 * mb, 180 * mb, 50 * mb, 530 * mb, amplePercent},
	} {
		if got := gcPercent(c.perSecond, c.scanned, c.history, c.live); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
