package member

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// lessons has transactions of each kind that deletes, among live keys that are one bit away.
var lessons = [][]string{
	{layout.Relays + "r0", layout.Relays + "r1", layout.Sweep, layout.Receipts + "0/a"},
	{layout.Rooms + "l0", layout.Assigned + "r0/l0", layout.Assigned + "r1/l0", layout.Handovers + "l0"},
	{layout.Rooms + "l1", layout.Assigned + "r0/l1", layout.Assigned + "r1/l1", layout.Handovers + "l1"},
	{layout.Rooms + "l3", layout.Assigned + "r0/l3", layout.Assigned + "r1/l3"},
	{
		"-" + layout.Assigned + "r1/l1", layout.Rooms + "l1", "-" + layout.Handovers + "l1", layout.Assigned + "r0/l1",
		layout.Rooms + "l3", layout.Assigned + "r0/l3", layout.Assigned + "r1/l3",
	},
	{"-" + layout.Assigned + "r0/l1", "-" + layout.Rooms + "l1", layout.FenceOf(layout.Rooms + "l1")},
	{"-" + layout.Relays + "r1", layout.FenceOf(layout.Relays + "r1")},
	{"-" + layout.Receipts + "0/a"},
}

// replay reads lessons with keys changed. One that is changed to nothing is left out.
func replay(change func(transaction, op int, key string) string) *history {
	h := newHistory()
	for i, keys := range lessons {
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
	for i, keys := range lessons {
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
		if bad := h.falseDeletions(int64(len(lessons))); bad != nil {
			t.Errorf("without the first %d records, %v count as damaged", cut, bad)
		}
	}
}

func TestDamageThatNoChecksumCoversIsFound(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	etcd := startBare(dir, new(guard).stand)
	for _, keys := range lessons {
		write(t.Context(), etcd, keys...)
	}
	must(etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: 2, Physical: true}))
	etcd.Stop()
	sound := datadir.ToBackendFileName(dataDir(dir))
	must(readDatabase(sound))
	const metaCount = -5*16 - 6 // from the first of its bucket's five keys
	for name, c := range map[string]struct {
		text   string
		offset int
		bits   []int
	}{
		"a deletion's key":        {"t\x0a\x14" + layout.Rooms + "l1", 22, []int{0}},
		"the sweep's key":         {layout.Sweep, len(layout.Sweep) - 1, []int{0}},
		"the compaction's number": {"scheduledCompactRev", len("scheduledCompactRev") + 6, []int{0}},
		"a member's ID":           {`"voters":[`, len(`"voters":[`) + 3, []int{0}},
		"the last entry's number": {"consistent_index", len("consistent_index") + 7, []int{0}},
		"etcd's own count":        {"confState", metaCount, []int{0, 2}},
	} {
		path := filepath.Join(t.TempDir(), "db")
		must(0, os.WriteFile(path, must(os.ReadFile(sound)), 0o600))
		for _, bit := range c.bits {
			flipAt(path, placesOf(path, c.text), c.offset, bit)
		}
		if _, err := readDatabase(path); err == nil || errors.Is(err, errNotChecked) {
			t.Errorf("damage to %s: %v", name, err)
		} else {
			t.Log(name, err)
		}
	}
}
