package disk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// A sound disk that counted as damaged could stop the store, so the check must take any tree that bbolt builds.
func TestEverySoundFileIsReadWhole(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(1, 2))
	want := map[string]string{}
	for round := range 60 {
		db := must(bolt.Open(path, 0o600, &bolt.Options{NoSync: true, NoFreelistSync: round%2 == 0}))
		tx := must(db.Begin(true))
		bucket := must(tx.CreateBucketIfNotExists([]byte("b")))
		from, count, deleting := random.IntN(2000), 1<<random.IntN(12), random.IntN(2) == 0
		if round%20 == 19 {
			from, count, deleting = 0, 1<<12, true
		}
		for i := from; i < from+count; i++ {
			key := fmt.Sprintf("%0100d", i)
			if deleting {
				delete(want, key)
				must(0, bucket.Delete([]byte(key)))
			} else {
				want[key] = strings.Repeat("x", random.IntN(1<<random.IntN(14)))
				must(0, bucket.Put([]byte(key), []byte(want[key])))
			}
		}
		must(0, tx.Commit())
		must(0, db.Close())

		got := map[string]string{}
		err := walkDatabase(path, func(_, key, value []byte) error {
			got[string(key)] = string(value)
			return nil
		})
		if err != nil || !maps.Equal(got, want) {
			t.Fatalf("round %d: %d of %d records, %v", round, len(got), len(want), err)
		}
	}
}
